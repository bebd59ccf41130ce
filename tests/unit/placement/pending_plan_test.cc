// A plan that was computed on a copy meets a state that has changed since.

#include "core/placement/pending_plan.h"

#include "unit/placement/random_operations.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

PendingPlan start_plan(ClusterModel& cluster) {
  return {cluster.get_state(), cluster.get_health(), cluster.compute_plan()};
}

// Returns the appended commands.
std::vector<cluster_pb::Command> append_plan(ClusterModel& cluster, PendingPlan& pending,
                                             std::size_t max_count = SIZE_MAX) {
  cluster_pb::Entry entry;
  const std::vector<cluster_pb::Command> commands = pending.take_commands(
      {cluster.get_state(), cluster.get_health(), cluster.get_time_ms()}, max_count);
  entry.mutable_commands()->Assign(commands.begin(), commands.end());
  cluster.apply_entry(entry);
  pending.set_base_state(cluster.get_state());
  return commands;
}

// Two hosts of 8 GiB.
class PendingPlanTest : public ClusterFixture {
 protected:
  PendingPlanTest() : ClusterFixture(2, 1) {}
};

TEST_F(PendingPlanTest, NewVmThatFitsBesideThePlanRemovesNothing) {
  add_vm("low", {8192, 1}, 100);
  PendingPlan pending = start_plan(*this);
  add_vm("high", {8192, 1}, 900);
  append_plan(*this, pending);
  EXPECT_FALSE(pending.has_lost_action());
  EXPECT_EQ(locate_vm("low"), "starting");
}

TEST_F(PendingPlanTest, OnlyLowerPrioritiesYieldToANewVm) {
  add_vm("low", {8192, 1}, 100);
  add_vm("top", {8192, 1}, 1000);
  PendingPlan pending = start_plan(*this);
  add_vm("high", {8192, 1}, 900);
  append_plan(*this, pending);
  EXPECT_TRUE(pending.has_lost_action());
  EXPECT_EQ(locate_vm("top"), "starting");
  settle();
  EXPECT_NE(locate_vm("high"), "queued");
  EXPECT_EQ(locate_vm("low"), "queued");
}

TEST_F(PendingPlanTest, LowerPriorityYieldsToTheVmsOfAHostThatHasFallenSilent) {
  start_vm("high", "r1-h1", 8192, "priority: 900");
  add_vm("low", {8192, 1}, 100);
  PendingPlan pending = start_plan(*this);
  mark_host_unreachable("r1-h1");
  EXPECT_TRUE(append_plan(*this, pending).empty());
}

TEST_F(PendingPlanTest, LowerPriorityYieldsCapacityThatAStopHasCompleted) {
  start_vm("full", "r1-h1", 8192);
  start_vm("half", "r2-h1", 4096);
  add_vm("high", {8192, 1}, 900);
  add_vm("low", {4096, 1}, 100);
  PendingPlan pending = start_plan(*this);
  execute("disable_vm { vm: 'half' }");
  run_agents();
  append_plan(*this, pending);
  settle();
  EXPECT_EQ(locate_vm("high"), "r2-h1");
}

TEST_F(PendingPlanTest, LowerPriorityYieldsToAVmWhoseDestinationHasFailed) {
  add_vm("high", {8192, 1}, 900, "r1-h1");
  add_vm("low", {8192, 1}, 100, "r2-h1");
  PendingPlan pending = start_plan(*this);
  mark_host_unreachable("r1-h1");
  EXPECT_TRUE(append_plan(*this, pending).empty());
}

TEST_F(PendingPlanTest, LaterChunkIsValidatedAgain) {
  add_vm("low", {8192, 1}, 100);
  add_vm("top", {8192, 1}, 1000);
  PendingPlan pending = start_plan(*this);
  append_plan(*this, pending, 1);
  EXPECT_EQ(locate_vm("top"), "starting");
  add_vm("high", {8192, 1}, 900);
  EXPECT_TRUE(append_plan(*this, pending, 1).empty());
  EXPECT_TRUE(pending.is_complete());
}

TEST_F(PendingPlanTest, EvacuationLastsExactlyAsLongAsItsDrain) {
  start_vm("guest", "r1-h1");
  execute("drain_host { host: 'r1-h1' }");
  PendingPlan pending = start_plan(*this);
  PendingPlan obsolete = pending;
  ClusterModel undrained = *static_cast<ClusterModel*>(this);
  undrained.execute("undrain_host { host: 'r1-h1' }");
  EXPECT_TRUE(append_plan(undrained, obsolete).empty());
  add_vm("unrelated", {1024, 1});
  append_plan(*this, pending);
  EXPECT_EQ(locate_vm("guest"), "stopping");
}

TEST_F(PendingPlanTest, PreemptionEndsWithItsCause) {
  update_settings("preemption: true");
  start_vm("victim", "r1-h1", 8192, "priority: 100");
  start_vm("top", "r2-h1", 8192, "priority: 1000");
  add_vm("high", {8192, 1}, 900);
  for (const auto& [request, expected_count] :
       {std::pair("disable_vm { vm: 'high' }", 0U), std::pair("disable_vm { vm: 'top' }", 0U),
        std::pair("update_settings { settings { preemption: false } }", 0U),
        std::pair("enable_vm { vm: 'top' }", 1U)}) {
    ClusterModel cluster = *static_cast<ClusterModel*>(this);
    PendingPlan pending = start_plan(cluster);
    cluster.execute(request);
    cluster.run_agents();
    EXPECT_EQ(append_plan(cluster, pending).size(), expected_count) << request;
  }
}

TEST_F(PendingPlanTest, AffinityGroupMovesWholeOrNotAtAll) {
  start_vm("first", "r1-h1");
  start_vm("second", "r1-h1");
  set_rule("name: 'pair' kind: AFFINITY vms: 'first' vms: 'second'");
  execute("drain_host { host: 'r1-h1' }");
  PendingPlan pending = start_plan(*this);
  ClusterModel unchanged = *static_cast<ClusterModel*>(this);
  PendingPlan valid = pending;
  EXPECT_EQ(append_plan(unchanged, valid, 1).size(), 2U);
  report_instance("r1-h1", "second", InstancePhase::kStopped, StopCause::kCrashed);
  EXPECT_TRUE(append_plan(*this, pending).empty());
}

// The highest priority among `ids` that a new plan leaves queued; 0 if there is none.
std::uint32_t find_queued_priority(ClusterModel cluster, const std::set<VmId>& ids) {
  cluster.run_planner();
  std::uint32_t priority = 0;
  for (const VmId id : ids) {
    if (const Vm& vm = *cluster.get_state().find_vm(id); vm.state == VmState::kQueued) {
      priority = std::max(priority, vm.spec->priority());
    }
  }
  return priority;
}

// The VMs without rules that a new plan would give a host.
std::set<VmId> list_placeable_vms(const ClusterModel& cluster) {
  std::set<VmId> ids;
  for (const cluster_pb::Command& command : cluster.compute_plan().commands) {
    const Vm* vm = cluster.get_state().find_vm(VmId(command.plan_action().vm()));
    if (vm != nullptr && vm->state == VmState::kQueued &&
        !cluster.get_state().get_rule_set().has_rules(vm->id)) {
      ids.insert(vm->id);
    }
  }
  return ids;
}

// A stale plan may pack differently. But it must not displace a VM by lower priorities alone.
TEST(PendingPlanPropertyTest, StalePlanKeepsCapacityAndPriorities) {
  std::size_t stale_command_count = 0;
  std::size_t lost_count = 0;
  for (std::uint64_t seed = 1; seed <= 150; ++seed) {
    RandomOperations operations(seed);
    ClusterModel& cluster = operations.get_cluster();
    for (int round = 0; round < 60; ++round) {
      PendingPlan pending = start_plan(cluster);
      for (int step = 0; step <= round % 5; ++step) {
        operations.apply_external_event();
      }
      const ClusterState before = cluster.get_state();
      const std::set<VmId> placeable_vms = list_placeable_vms(cluster);
      std::uint32_t highest_priority = 0;
      for (const cluster_pb::Command& command : append_plan(cluster, pending)) {
        const Vm* vm = before.find_vm(VmId(command.plan_action().vm()));
        if (vm != nullptr) {
          highest_priority =
              std::max(highest_priority, before.get_rule_set().get_effective_priority(*vm));
          ++stale_command_count;
        }
      }
      lost_count += pending.has_lost_action() ? 1 : 0;
      ASSERT_TRUE(cluster.get_state().check_invariants()) << "seed=" << seed;
      ASSERT_LE(find_queued_priority(cluster, placeable_vms), highest_priority)
          << "seed=" << seed << " round=" << round;
    }
  }
  EXPECT_GT(stale_command_count, 1000U);
  EXPECT_GT(lost_count, 100U);
}

}  // namespace
}  // namespace qfence

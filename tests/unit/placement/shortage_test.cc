#include "cluster_model/fleet.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

using ShortageTest = ClusterFixture;

TEST_F(ShortageTest, InitialHostsAreFilledRoundRobinAndOverflow) {
  for (const char* name : {"a", "b", "c", "d", "e"}) {
    add_vm(name, {4096, 1}, 500, "r2");
  }
  settle();
  EXPECT_THAT(
      (std::vector{locate_vm("a"), locate_vm("b"), locate_vm("c"), locate_vm("d"), locate_vm("e")}),
      testing::ElementsAre("r2-h1", "r2-h2", "r2-h1", "r2-h2", StartsWith("r1")));
}

TEST_F(ShortageTest, PlanCountsTheVmsThatFitNoHost) {
  add_vm("small", {1024, 1});
  add_vm("huge", {9000, 1});
  EXPECT_EQ(
      qfence::compute_plan(get_state(), {}, get_state().get_cluster_time_ms()).oversized_vm_count,
      1U);
}

TEST_F(ShortageTest, InitialHostsDoNotOutrankPriority) {
  fence_rack("r2");
  fence_host("r1-h2");
  add_vm("dev", {8192, 1}, 100, "r1-h1");
  add_vm("db", {8192, 1}, 900);
  settle();
  EXPECT_EQ(locate_vm("db"), "r1-h1");
}

TEST_F(ShortageTest, KeepsCapacityForHigherPriorityOnAHostThatIsFencedLater) {
  start_vm("dev", "r1-h1", 8192, "priority: 100");
  start_vm("db", "r1-h2", 8192, "priority: 900");
  start_vm("resident", "r2-h1", 8192);
  mark_host_unreachable("r1-h2");
  fence_host("r1-h1");
  settle();
  advance_time(7000);
  settle();
  EXPECT_THAT(explain_vm("dev"), HasSubstr("kept for"));
  fence_host("r1-h2");
  settle();
  EXPECT_EQ(locate_vm("db"), "r2-h2");
  EXPECT_THAT(explain_vm("dev"), HasSubstr("memory_mib=8192"));
}

TEST_F(ShortageTest, ReleasesReservedCapacityWhenTheSilentHostReturns) {
  start_vm("dev", "r1-h1", 8192, "priority: 100");
  start_vm("db", "r1-h2", 8192, "priority: 900");
  start_vm("resident", "r2-h1", 8192);
  mark_host_unreachable("r1-h2");
  fence_host("r1-h1");
  settle();
  get_health() = {};
  settle();
  EXPECT_EQ(locate_vm("dev"), "r2-h2");
  EXPECT_EQ(locate_vm("db"), "r1-h2");
}

TEST_F(ShortageTest, HigherPriorityDoesNotWaitForFurtherFences) {
  start_vm("db", "r1-h1", 8192, "priority: 900");
  start_vm("dev", "r1-h2", 8192, "priority: 100");
  start_vm("resident", "r2-h1", 8192);
  mark_host_unreachable("r1-h2");
  fence_host("r1-h1");
  settle();
  EXPECT_EQ(locate_vm("db"), "r2-h2");
}

TEST_F(ShortageTest, LowerPriorityDoesNotPrecedeAVmThatWaitsForReservedCapacity) {
  start_vm("dev", "r1-h1", 1024, "priority: 100");
  start_vm("app", "r1-h1", 4096, "priority: 500");
  start_vm("db", "r1-h2", 6144, "priority: 900");
  start_vm("resident", "r2-h1", 8192);
  mark_host_unreachable("r1-h2");
  fence_host("r1-h1");
  advance_time(3000);
  EXPECT_TRUE(run_planner().commands.empty());
  fence_host("r1-h2");
  settle();
  EXPECT_THAT(list_queue(get_state()), testing::ElementsAre(get_vm("app").id));
}

TEST_F(ShortageTest, RelocationWithoutDestinationDoesNotBypassTheQueue) {
  const ClusterState initial_state = get_state();
  for (const Host& host : initial_state.get_hosts()) {
    start_vm("on-" + host.get_name(), host.get_name(), 8192);
  }
  add_vm("high", {8192, 1}, 900);
  add_vm("low", {8192, 1}, 100);
  execute("disable_vm { vm: 'on-r1-h1' }");
  run_agents();
  execute("relocate_vm { vm: 'low' }");
  settle();
  EXPECT_EQ(locate_vm("high"), "r1-h1");
  EXPECT_EQ(locate_vm("low"), "queued");
}

TEST_F(ShortageTest, NeverChoosesASilentOrLaggingHost) {
  mark_host_unreachable("r1-h1");
  mark_host_unreachable("r1-h2");
  get_health().lagging_hosts = {get_host("r2-h1").id};
  add_vm("a", {8192, 1});
  add_vm("b", {8192, 1});
  settle();
  EXPECT_EQ(locate_vm("a"), "r2-h2");
  EXPECT_EQ(locate_vm("b"), "queued");
}

TEST_F(ShortageTest, SpreadingKeepsCapacityForTheLargestVm) {
  start_vm("large", "r1-h1", 8192);
  for (const char* name : {"a", "b", "c", "d"}) {
    add_vm(name, {1024, 1});
  }
  settle();
  fence_host("r1-h1");
  settle();
  EXPECT_EQ(get_vm("large").state, VmState::kRunning);
}

// No VM starts in capacity that a queued VM of higher priority fits, also not while capacity is
// kept for the second batch.
TEST(BatchTest, FirstBatchStartsInPriorityOrder) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    ClusterModel cluster =
        start_fleet(generate_fleet({.seed = seed, .utilization_after_loss = 1.15}));
    const ClusterState initial_state = cluster.get_state();
    std::vector<std::string> first_batch;
    for (const Host& host : initial_state.get_hosts()) {
      if (host.spec->rack() == "r1") {
        cluster.mark_host_unreachable(host.get_name());
        if (host.id.get_value() % 2 == 0) {
          first_batch.push_back(host.get_name());
        }
      }
    }
    for (const std::string& name : first_batch) {
      cluster.fence_host(name);
    }
    cluster.run_planner();
    const ClusterState& state = cluster.get_state();
    ASSERT_GT(state.count_vms(VmState::kQueued), 0U);
    std::size_t inversion_count = 0;
    for (const VmId started_id : state.list_vm_ids(VmState::kStarting)) {
      const Vm& started = *state.find_vm(started_id);
      const Resources free =
          state.find_host(started.host)->get_free_resources() + started.get_size();
      inversion_count += std::ranges::count_if(state.list_vm_ids(VmState::kQueued), [&](VmId id) {
        const Vm& queued = *state.find_vm(id);
        return queued.spec->priority() > started.spec->priority() &&
               queued.get_size().fits_in(free);
      });
    }
    EXPECT_EQ(inversion_count, 0U) << "seed=" << seed;
  }
}

TEST(SpreadingTest, FirstPlacementLeavesUsableCapacityOnMixedHosts) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    ClusterModel cluster = start_fleet(generate_fleet({.seed = seed,
                                                       .utilization_after_loss = 0.97,
                                                       .has_irregular_sizes = true,
                                                       .are_both_resources_scarce = true}));
    cluster.fence_rack("r1");
    cluster.settle();
    EXPECT_LE(cluster.get_state().count_vms(VmState::kQueued),
              cluster.get_state().get_vms().size() / 100)
        << "seed=" << seed;
  }
}

TEST_F(ShortageTest, FindsAnExactFitThatGreedyPackingMisses) {
  fence_rack("r1");
  for (const int memory_mib : {4000, 3900, 2300, 2200, 1992, 1992 - 1, 1}) {
    add_vm(fmt::format("vm-{}", memory_mib), {memory_mib, 1});
  }
  settle();
  EXPECT_EQ(get_state().count_vms(VmState::kRunning), 7U);
}

class SingleHostTest : public ClusterFixture {
 protected:
  SingleHostTest() : ClusterFixture(1, 1) {}
};

TEST_F(SingleHostTest, FreedCapacityGoesToTheHighestPriorityThatFitsOldestFirst) {
  start_vm("resident", "r1-h1", 4096);
  start_vm("leaving", "r1-h1", 4096);
  add_vm("low", {1024, 1}, 100);
  add_vm("older", {4096, 1}, 500);
  advance_time(1);
  add_vm("newer", {1024, 1}, 500);
  add_vm("oversized", {8192, 1}, 900);
  EXPECT_THAT(list_queue(get_state()),
              testing::ElementsAre(get_vm("oversized").id, get_vm("older").id, get_vm("newer").id,
                                   get_vm("low").id));
  execute("disable_vm { vm: 'leaving' }");
  settle();
  EXPECT_EQ(locate_vm("older"), "r1-h1");
  EXPECT_EQ(locate_vm("resident"), "r1-h1");
  EXPECT_EQ(get_state().count_vms(VmState::kQueued), 3U);
}

TEST_F(SingleHostTest, QueueReasonNamesTheMissingResource) {
  add_vm("wide", {1024, 9});
  settle();
  EXPECT_THAT(explain_vm("wide"), HasSubstr("vcpus=9, and no usable host has more than 8 free"));
}

TEST_F(ShortageTest, QueueReasonAlsoNamesARuleOrDependencyThatCapacityWouldNotSatisfy) {
  start_vm("resident", "r1-h1", 1024);
  start_vm("other", "r1-h2", 1024);
  fence_rack("r2");
  for (const char* name : {"separate", "dependent"}) {
    add_vm(name, {8192, 1});
  }
  execute(
      "set_rule { rule { name: 'apart' kind: RACK_ANTI_AFFINITY vms: ['resident', 'separate'] } }");
  execute(
      "set_rule { rule { name: 'order' kind: START_AFTER vms: 'dependent' after: 'separate' } }");
  settle();
  EXPECT_THAT(explain_vm("separate"),
              HasSubstr("also, each usable host is excluded by rule apart"));
  EXPECT_THAT(explain_vm("dependent"), HasSubstr("also, it starts after VM separate"));
}

TEST_F(SingleHostTest, PreemptionStopsOnlyAsManyLowestPriorityVmsAsNeeded) {
  update_settings("preemption: true");
  start_vm("lowest", "r1-h1", 2048, "priority: 100");
  start_vm("low", "r1-h1", 2048, "priority: 200");
  start_vm("medium", "r1-h1", 4096, "priority: 500");
  add_vm("db", {4096, 1}, 900);
  run_planner();
  report_instance("r1-h1", "low", InstancePhase::kStopped, StopCause::kRequested);
  EXPECT_TRUE(run_planner().commands.empty()) << "a victim must not take back the freed capacity";
  settle();
  EXPECT_EQ(locate_vm("db"), "r1-h1");
  EXPECT_EQ(get_vm("medium").epoch, Epoch(1));
  EXPECT_EQ(get_state().count_vms(VmState::kQueued), 2U);
}

TEST_F(SingleHostTest, PreemptionStopsNothingIfThatWouldNotSuffice) {
  update_settings("preemption: true");
  start_vm("low", "r1-h1", 4096, "priority: 100");
  start_vm("equal", "r1-h1", 4096, "priority: 900");
  add_vm("db", {8192, 1}, 900);
  EXPECT_TRUE(run_planner().commands.empty());
}

TEST_F(SingleHostTest, HostThrottleStartsInPriorityOrder) {
  update_settings("max_starts_per_host: 1 boot_window_ms: 5000");
  add_vm("dev", {1024, 1}, 100);
  add_vm("db", {1024, 1}, 900);
  settle();
  EXPECT_EQ(locate_vm("db"), "r1-h1");
  EXPECT_THAT(explain_vm("dev"), HasSubstr("throttle"));
  EXPECT_EQ(run_planner().replan_time_ms, get_time_ms() + 5000);
  advance_time(5000);
  settle();
  EXPECT_EQ(locate_vm("dev"), "r1-h1");
}

TEST_F(ShortageTest, ClusterThrottleLiftsBeforeTheRecoveryDeadline) {
  update_settings("max_starts_per_cluster: 2 boot_window_ms: 600000");
  for (const char* name : {"a", "b", "c", "d"}) {
    add_vm(name, {1024, 1});
  }
  settle();
  EXPECT_EQ(get_state().count_vms(VmState::kRunning), 2U);
  for (const std::size_t expected_count : {3U, 4U}) {
    advance_time(*run_planner().replan_time_ms - get_time_ms());
    settle();
    EXPECT_EQ(get_state().count_vms(VmState::kRunning), expected_count);
  }
  EXPECT_LT(get_time_ms() + 8500, 120'000);
}

}  // namespace
}  // namespace qfence

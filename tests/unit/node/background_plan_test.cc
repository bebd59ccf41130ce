#include "core/log/entry_codec.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

// No plan fits in a step, but a request for one VM does.
SimulationOptions make_slow_plans(Duration task_time) {
  return {.daemon = {
              .max_step_work_bytes = 4096, .min_task_time = task_time, .max_task_time = task_time}};
}

cluster_pb::Command make_addition(const std::string& name, std::int64_t memory_mib,
                                  std::uint32_t priority) {
  cluster_pb::Command command;
  cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
      make_vm_spec(name, memory_mib);
  spec.set_priority(priority);
  return command;
}

TEST(BackgroundPlanTest, StartsOfASmallClusterAreAppendedInTheStepOfTheirFence) {
  RunningCluster cluster({.daemon = {.min_task_time = 1s, .max_task_time = 1s}});
  const RaftNode& raft =
      cluster.get_host(cluster.find_leader()).get_daemon().find_node()->get_raft();
  const HostId victim = cluster.find_follower();
  cluster.get_host(victim).cut_power();
  cluster.advance_time(20s);
  const LogIndex index = cluster.get_host_record(victim).fences->back().fenced_revision;
  const cluster_pb::Entry next_entry = decode_entry(raft.get_entry(index.get_next()));
  EXPECT_TRUE(next_entry.commands(0).has_plan_action());
  EXPECT_EQ(next_entry.cluster_time_ms(), decode_entry(raft.get_entry(index)).cluster_time_ms());
}

// The requests keep a plan in progress at all times.
TEST(BackgroundPlanTest, FenceWaitsForNoPlanThatPrecedesIt) {
  RunningCluster cluster(make_slow_plans(3s));
  const HostId leader = cluster.find_leader();
  const HostId victim = cluster.find_follower();
  const VmId vm = cluster.get_state().get_vm_ids(victim).front();
  cluster.get_host(victim).cut_power();
  for (std::uint32_t index = 0; index < 100; ++index) {
    cluster_pb::Command command = make_addition("disabled", 1024, index);
    command.mutable_apply_vms()->mutable_vms(0)->set_enabled(false);
    cluster.submit_change(leader, command);
    cluster.advance_time(200ms);
  }
  const Vm& recovered = *cluster.get_state().find_vm(vm);
  ASSERT_EQ(recovered.state, VmState::kRunning);
  EXPECT_LT(recovered.state_since_ms - cluster.get_host_record(victim).state_since_ms, 3500);
}

TEST(BackgroundPlanTest, RequestsCommitWhileAPlanIsComputed) {
  RunningCluster cluster(make_slow_plans(500ms));
  const HostId leader = cluster.find_leader();
  cluster.commit_change(leader, make_addition("first", 1024, 500));
  cluster.commit_change(leader, make_addition("second", 1024, 500));
  EXPECT_EQ(cluster.get_state().find_vm("first")->state, VmState::kQueued);
  EXPECT_TRUE(cluster.run_until([&] { return find_unsettled_vm(cluster).empty(); }, 3s));
}

// Each of the five hosts has 14 GiB free.
TEST(BackgroundPlanTest, StalePlanLeavesTheLastCapacityToAHigherPriority) {
  RunningCluster cluster(make_slow_plans(500ms));
  const HostId leader = cluster.find_leader();
  for (int index = 0; index < 4; ++index) {
    cluster.commit_change(leader, make_addition(fmt::format("filler-{}", index), 14336, 500));
  }
  cluster.advance_time(5s);
  cluster.commit_change(leader, make_addition("low", 14336, 100));
  cluster.advance_time(100ms);
  cluster.commit_change(leader, make_addition("high", 14336, 900));
  cluster.advance_time(3s);
  EXPECT_EQ(cluster.get_state().find_vm("high")->state, VmState::kRunning);
  EXPECT_EQ(cluster.get_state().find_vm("low")->state, VmState::kQueued);
}

// Each request changes the queued VM, and so invalidates its start.
TEST(BackgroundPlanTest, StreamOfRequestsDelaysAStartByOnePlan) {
  RunningCluster cluster(make_slow_plans(500ms));
  const HostId leader = cluster.find_leader();
  cluster.advance_time(2s);
  for (std::uint32_t index = 0; index < 25; ++index) {
    cluster.submit_change(leader, make_addition("edited", 1024, 100 + index));
    cluster.advance_time(50ms);
  }
  EXPECT_NE(cluster.get_state().find_vm("edited")->state, VmState::kQueued);
  EXPECT_EQ(cluster.get_state().find_vm("edited")->spec->priority(), 124U);
}

}  // namespace
}  // namespace qfence

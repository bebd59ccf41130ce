// No event during the fence margin may commit Fenced before its end.

#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

// The fence margin, less the drift between two clocks during a lease of 8 s.
constexpr Duration kMinTrueMargin = 480ms;

// The step of SimulatedCluster::run_until is longer than the tolerance of kMinTrueMargin.
bool step_until(RunningCluster& cluster, const std::function<bool()>& condition) {
  const TrueTime end_time = cluster.get_time() + 20s;
  while (!condition() && cluster.get_time() < end_time) {
    cluster.advance_time(1ms);
  }
  return condition();
}

void expect_full_margin(const std::function<void(RunningCluster&, HostId leader)>& inject_event) {
  for (const Duration event_delay : {0ms, 2ms, 10ms, 40ms}) {
    RunningCluster cluster({.host_count = 7});
    const HostId leader = cluster.find_leader();
    const HostId victim = cluster.find_follower();
    const auto wait_for_state = [&](HostState state) {
      return step_until(cluster, [&] { return cluster.get_host_record(victim).state == state; });
    };
    cluster.get_host(victim).cut_power();
    ASSERT_TRUE(wait_for_state(HostState::kRevoked));
    const TrueTime deadline = cluster.get_environment().writes.get_deadline(victim, Incarnation(1));
    cluster.advance_time(deadline + 420ms + event_delay - cluster.get_time());
    ASSERT_EQ(cluster.get_host_record(victim).state, HostState::kRevoked);

    inject_event(cluster, leader);
    ASSERT_TRUE(wait_for_state(HostState::kFenced));
    EXPECT_GT(cluster.get_time() - deadline, kMinTrueMargin);
  }
}

TEST(FenceMarginTest, KeepsTheMarginWhenTheLeaderRestarts) {
  expect_full_margin([](RunningCluster& cluster, HostId leader) {
    cluster.get_host(leader).get_daemon().kill_process();
    cluster.get_host(leader).start_processes();
  });
}

TEST(FenceMarginTest, KeepsTheMarginWhenTheLeaderTransfersLeadership) {
  expect_full_margin([](RunningCluster& cluster, HostId leader) {
    cluster.get_host(leader).get_daemon().run_on_node(
        [](Node& node, MonotonicTime) { node.begin_host_shutdown(); });
  });
}

TEST(FenceMarginTest, KeepsTheMarginWhenAVoterIsAdded) {
  expect_full_margin([](RunningCluster& cluster, HostId leader) {
    cluster_pb::Command command;
    *command.mutable_add_host()->mutable_host() = make_host_spec(HostId(8));
    cluster.get_host(HostId(8)).start_processes();
    cluster.submit_change(leader, command);
  });
}

TEST(FenceMarginTest, KeepsTheMarginWhenARecoveryBarrierFollows) {
  expect_full_margin([](RunningCluster& cluster, HostId) {
    SimulatedHost& follower = cluster.get_host(cluster.find_follower(1));
    follower.cut_power();
    follower.start_processes();
  });
}

}  // namespace
}  // namespace qfence

// Fenced is in the log before the fence margin ends. No event in that interval may commit it early.

#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

// The fence margin, less the drift between two clocks during a lease of 8 s.
constexpr Duration kMinTrueMargin = 480ms;

// The step of SimulatedCluster::run_until is longer than the commit delay.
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
    const RaftNode& raft = cluster.get_host(leader).get_daemon().find_node()->get_raft();
    const LogIndex revoke_index = raft.get_last_index();
    ASSERT_TRUE(step_until(cluster, [&] { return raft.get_last_index() > revoke_index; }));
    cluster.advance_time(event_delay);
    ASSERT_EQ(cluster.get_host_record(victim).state, HostState::kRevoked);

    inject_event(cluster, leader);
    ASSERT_TRUE(wait_for_state(HostState::kFenced));
    const TrueTime deadline = cluster.get_environment().writes.get_deadline(victim, Incarnation(1));
    EXPECT_GT(cluster.get_time() - deadline, kMinTrueMargin);
  }
}

// The isolated hosts prepare entries that the next leader replaces.
TEST(DelayedFenceTest, DiscardsPreparedEntriesThatNeverCommit) {
  RunningCluster cluster({.host_count = 7});
  const HostId leader = cluster.find_leader();
  const HostId victim = cluster.find_follower();
  const HostId follower = cluster.find_follower(1);
  const Node& node = *cluster.get_host(follower).get_daemon().find_node();
  cluster.get_host(victim).cut_power();
  ASSERT_TRUE(step_until(
      cluster, [&] { return cluster.get_host_record(victim).state == HostState::kRevoked; }));
  const TrueTime deadline = cluster.get_environment().writes.get_deadline(victim, Incarnation(1));
  cluster.advance_time(deadline + 300ms - cluster.get_time());
  const HostSet isolated = make_host_set({leader, follower});
  cluster.get_environment().network.add_fault({.hosts = isolated, .peers = ~isolated});
  ASSERT_TRUE(step_until(cluster, [&] { return node.get_raft().is_commit_delayed(); }));
  const LogIndex index = node.get_raft().get_commit_index().get_next();
  const Term term = node.get_raft().get_term();

  cluster.advance_time(3s);
  EXPECT_EQ(node.get_state().find_host(victim)->state, HostState::kRevoked);
  cluster.get_environment().network.remove_faults();
  cluster.advance_time(5s);
  EXPECT_GT(node.get_raft().get_entry(index).term, term);
  EXPECT_EQ(node.get_state().find_host(victim)->state, HostState::kFenced);
  for (const std::size_t follower_index : {2, 3, 4}) {
    const Node& other =
        *cluster.get_host(cluster.find_follower(follower_index)).get_daemon().find_node();
    EXPECT_EQ(node.get_state().encode_snapshot(), other.get_state().encode_snapshot());
  }
}

TEST(DelayedFenceTest, KeepsTheMarginWhenTheLeaderRestarts) {
  expect_full_margin([](RunningCluster& cluster, HostId leader) {
    cluster.get_host(leader).get_daemon().kill_process();
    cluster.get_host(leader).start_processes();
  });
}

TEST(DelayedFenceTest, KeepsTheMarginWhenTheLeaderTransfersLeadership) {
  expect_full_margin([](RunningCluster& cluster, HostId leader) {
    cluster.get_host(leader).get_daemon().run_on_node(
        [](Node& node, MonotonicTime) { node.begin_host_shutdown(); });
  });
}

TEST(DelayedFenceTest, KeepsTheMarginWhenAVoterIsAdded) {
  expect_full_margin([](RunningCluster& cluster, HostId leader) {
    cluster_pb::Command command;
    *command.mutable_add_host()->mutable_host() = make_host_spec(HostId(8));
    cluster.get_host(HostId(8)).start_processes();
    cluster.submit_change(leader, command);
  });
}

// Raft itself appends the barrier, which therefore has no commit delay.
TEST(DelayedFenceTest, KeepsTheMarginWhenARecoveryBarrierFollows) {
  expect_full_margin([](RunningCluster& cluster, HostId) {
    SimulatedHost& follower = cluster.get_host(cluster.find_follower(1));
    follower.cut_power();
    follower.start_processes();
  });
}

}  // namespace
}  // namespace qfence

#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

cluster_pb::Command make_bulk_change() {
  cluster_pb::Command command;
  for (int index = 0; index < 1100; ++index) {
    cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
        make_vm_spec(fmt::format("guest-{}", index), 64);
    spec.set_enabled(false);
  }
  return command;
}

TEST(BulkChangeTest, StallDeposesNoLeaderAndTheElectionTimeoutReturnsAfterwards) {
  RunningCluster cluster;
  const HostId leader = cluster.find_leader();
  SimulatedDaemon& daemon = cluster.get_host(leader).get_daemon();
  const RaftNode& follower =
      cluster.get_host(cluster.find_follower()).get_daemon().find_node()->get_raft();
  const Term term = follower.get_term();
  bool has_stalled = false;
  cluster.get_environment().observe_message = [&](HostId from, const PeerMessage& message) {
    if (from == leader && message.bytes.size() > 500 && !std::exchange(has_stalled, true)) {
      daemon.pause_node_thread(4s);
    }
  };
  cluster.commit_change(leader, make_bulk_change());
  EXPECT_TRUE(has_stalled);
  EXPECT_EQ(follower.get_term(), term);

  cluster.advance_time(6s);
  daemon.kill_process();
  cluster.advance_time(1500ms);
  EXPECT_GT(follower.get_term(), term);
}

// That follower times out, but the others still expect their leader, and refuse its pre-vote.
TEST(BulkChangeTest, RelayedFollowerWithoutStallHeartbeatsDeposesNoLeader) {
  RunningCluster cluster({.lease = 45s});
  const HostId leader = cluster.find_leader();
  SimulatedDaemon& daemon = cluster.get_host(leader).get_daemon();
  cluster.get_environment().network.add_fault(
      {.hosts = make_host_set({leader}), .peers = make_host_set({cluster.find_follower()})});
  cluster.advance_time(15s);
  const Term term = daemon.find_node()->get_raft().get_term();
  bool has_stalled = false;
  cluster.get_environment().observe_message = [&](HostId from, const PeerMessage& message) {
    if (from == leader && message.bytes.size() > 500 && !std::exchange(has_stalled, true)) {
      daemon.pause_node_thread(6s);
    }
  };
  cluster.commit_change(leader, make_bulk_change());
  cluster.advance_time(6s);
  EXPECT_TRUE(has_stalled);
  EXPECT_EQ(cluster.find_leader(), leader);
  EXPECT_EQ(daemon.find_node()->get_raft().get_term(), term);
}

TEST(BulkChangeTest, LeaderThatDiesDuringItsStallIsReplacedWithoutADelay) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    RunningCluster cluster({.seed = seed, .lease = 45s});
    const HostId leader = cluster.find_leader();
    SimulatedDaemon& daemon = cluster.get_host(leader).get_daemon();
    const RaftNode& follower =
        cluster.get_host(cluster.find_follower()).get_daemon().find_node()->get_raft();
    bool has_stalled = false;
    cluster.get_environment().observe_message = [&](HostId from, const PeerMessage& message) {
      if (from == leader && message.bytes.size() > 500 && !std::exchange(has_stalled, true)) {
        daemon.pause_node_thread(9s);
      }
    };
    cluster.submit_change(leader, make_bulk_change());
    ASSERT_TRUE(cluster.run_until([&] { return has_stalled; }, 1s));
    cluster.advance_time(seed * 730ms);
    ASSERT_EQ(follower.get_leader(), leader);
    daemon.kill_process();
    cluster.advance_time(1s);
    EXPECT_TRUE(follower.get_leader().is_set() && follower.get_leader() != leader)
        << "seed=" << seed;
  }
}

}  // namespace
}  // namespace qfence

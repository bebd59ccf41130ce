#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

Duration read_cluster_time(SimulatedCluster& cluster, HostId host) {
  Duration time{};
  cluster.get_host(host).get_daemon().run_on_node([&](Node& node, MonotonicTime now) {
    time = from_milliseconds(node.get_cluster_time_ms(now));
  });
  return time;
}

// With a downtime of zero, the restarted leader can win the election itself.
TEST(ClusterClockTest, ElectionNeitherErasesNorAddsTime) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    RunningCluster cluster({.seed = seed, .host_count = 3});
    const Duration initial_time = read_cluster_time(cluster, cluster.find_leader());
    cluster.advance_time(90s);
    SimulatedHost& leader = cluster.get_host(cluster.find_leader());
    const Duration downtime = seed % 2 == 0 ? 0s : 3s;
    leader.get_daemon().kill_process();
    cluster.advance_time(downtime);
    leader.start_processes();
    cluster.advance_time(10s - downtime);
    const Duration elapsed = read_cluster_time(cluster, cluster.find_leader()) - initial_time;
    EXPECT_GE(elapsed, 99'800ms) << "seed=" << seed;
    EXPECT_LE(elapsed, 100'101ms) << "seed=" << seed;
  }
}

TEST(ClusterClockTest, RestartOfEveryDaemonKeepsTheDowntimeOfAQueuedVm) {
  RunningCluster cluster({.host_count = 3});
  cluster_pb::Command command;
  for (const char* name : {"a", "b", "c"}) {
    *command.mutable_apply_vms()->add_vms() = make_vm_spec(name, 12288);
  }
  cluster.commit_change(HostId(1), command);
  cluster.advance_time(3s);
  cluster.get_host(HostId(3)).cut_power();
  cluster.advance_time(130s);
  ASSERT_EQ(cluster.get_state().count_vms(VmState::kQueued), 1U);
  const Duration initial_time = read_cluster_time(cluster, cluster.find_leader());
  for (const HostId host : make_host_range(1, 2)) {
    cluster.get_host(host).get_daemon().kill_process();
  }
  cluster.advance_time(1s);
  for (const HostId host : make_host_range(1, 2)) {
    cluster.get_host(host).start_processes();
  }
  cluster.advance_time(5s);
  EXPECT_GE(read_cluster_time(cluster, cluster.find_leader()), initial_time - 10s);
}

// A restored cluster waits for its hosts in cluster time, and none can join without a leader.
TEST(ClusterClockTest, StartsAtTheFirstElection) {
  SimulatedCluster cluster({.host_count = 3});
  cluster.get_host(HostId(3)).cut_power();
  cluster.advance_time(100s);
  ASSERT_FALSE(cluster.find_leader().is_set());
  cluster.get_host(HostId(3)).start_processes();
  cluster.advance_time(10s);
  ASSERT_TRUE(cluster.find_leader().is_set());
  EXPECT_LE(read_cluster_time(cluster, cluster.find_leader()), 10s);
}

TEST(ClusterClockTest, FollowerWithAFasterClockDoesNotRunAhead) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    RunningCluster cluster({.seed = seed});
    cluster.advance_time(100s);
    for (const HostId host : cluster.get_voters()) {
      EXPECT_LE(read_cluster_time(cluster, host),
                read_cluster_time(cluster, cluster.find_leader()));
    }
  }
}

TEST(ClusterClockTest, IgnoresTheClockOfALeaderThatMayHaveLackedTheLastEntries) {
  const MonotonicTime now(1h);
  ClusterClock clock;
  clock.observe_time(Term(6), 90'000, now);
  clock.start_term(Term(7), Term(5), 1000, now);
  EXPECT_EQ(clock.get_time_ms(now), 1000);
}

}  // namespace
}  // namespace qfence

// A frozen host that returns while it is being revoked either keeps its VMs, or gets no new lease.
// With one, it would resume them only until the Revoke commits, and be fenced a lease later.

#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

class RevocationRaceTest : public testing::TestWithParam<std::tuple<std::size_t, bool, int>> {
 protected:
  using FaultInjector = std::function<void(RunningCluster&, HostId leader, HostId host)>;

  // Cuts a host off, and calls `inject_faults` one renewal interval before it is suspected at the
  // latest.
  static void run_seeds(const FaultInjector& inject_faults) {
    const auto [host_count, uses_aggregated_rounds, lease_s] = GetParam();
    const LeaseTimers timers = derive_lease_timers(std::chrono::seconds(lease_s));
    std::vector<std::uint64_t> failed_seeds;
    std::size_t revocation_count = 0;
    for (std::uint64_t seed = 1; seed <= 40; ++seed) {
      RunningCluster cluster({.seed = seed,
                              .host_count = host_count,
                              .lease = timers.lease,
                              .pauses_on_lease_loss = true,
                              .uses_aggregated_rounds = uses_aggregated_rounds});
      Environment& environment = cluster.get_environment();
      environment.network.add_fault({.hosts = ~HostSet(), .loss_percent = 0, .delay = 50ms});
      cluster.advance_time(environment.random.draw_duration(3s, 4s));
      const HostId host = cluster.find_follower();
      const TrueTime fault_time = cluster.get_time();
      const TrueTime return_time =
          fault_time + timers.get_usable_lease() + environment.random.draw_duration(-1s, 1s);
      environment.network.add_fault({.hosts = make_host_set({host}), .end_time = return_time});
      cluster.advance_time(timers.get_usable_lease() - timers.renewal_interval);
      inject_faults(cluster, cluster.find_leader(), host);
      cluster.advance_time(40s);
      if (!cluster.get_host_record(host).fences->empty()) {
        ++revocation_count;
        if (environment.writes.get_deadline(host, Incarnation(1)) >
            fault_time + timers.lease + 1s) {
          failed_seeds.push_back(seed);
        }
      }
    }
    EXPECT_GT(revocation_count, 0U);
    EXPECT_EQ(failed_seeds, std::vector<std::uint64_t>());
  }

  // Returns false if `leader` appends no Revoke within two seconds.
  static bool wait_for_appended_revoke(RunningCluster& cluster, HostId leader, HostId host) {
    const Node& node = *cluster.get_host(leader).get_daemon().find_node();
    for (Duration elapsed{}; elapsed < 2s; elapsed += 10ms) {
      if (node.compute_uncommitted_state().state->find_host(host)->state != HostState::kOnline) {
        return true;
      }
      cluster.advance_time(10ms);
    }
    return false;
  }

  // Once the leader has appended the Revoke, its messages are lost.
  static void mute_leader(RunningCluster& cluster, HostId leader, HostId host) {
    cluster.get_environment().observe_message = [&cluster, leader, host](HostId from, const auto&) {
      const Node& node = *cluster.get_host(leader).get_daemon().find_node();
      if (from == leader &&
          node.compute_uncommitted_state().state->find_host(host)->state != HostState::kOnline) {
        cluster.get_environment().network.add_fault(
            {.hosts = ~HostSet(), .end_time = cluster.get_time() + 1ms});
      }
    };
  }
};

INSTANTIATE_TEST_SUITE_P(SizesModesAndLeases, RevocationRaceTest,
                         testing::Combine(testing::Values(3, 5), testing::Bool(),
                                          testing::Values(8, 45)));

TEST_P(RevocationRaceTest, NoFurtherFault) {
  run_seeds([](RunningCluster&, HostId, HostId) {});
}

// The delay grows too slowly for an election.
TEST_P(RevocationRaceTest, LeaderIsFartherAwayThanTheMajority) {
  run_seeds([](RunningCluster& cluster, HostId leader, HostId) {
    for (int step = 0; step < 6; ++step) {
      cluster.get_environment().network.add_fault(
          {.hosts = make_host_set({leader}), .loss_percent = 0, .delay = 250ms});
      cluster.advance_time(260ms);
    }
  });
}

// The sudden delay deposes the leader, whose late report can then complete its successor's
// majority.
TEST_P(RevocationRaceTest, LeaderIsSuddenlyDelayed) {
  for (const Duration max_start_delay : {0s, 1s, 2s}) {
    run_seeds([&](RunningCluster& cluster, HostId leader, HostId) {
      Environment& environment = cluster.get_environment();
      cluster.advance_time(environment.random.draw_duration(0s, max_start_delay));
      environment.network.add_fault({.hosts = make_host_set({leader}),
                                     .loss_percent = 0,
                                     .delay = environment.random.draw_duration(500ms, 1500ms)});
    });
  }
}

TEST_P(RevocationRaceTest, NetworkStallsWhileOnlyTheLeaderHasTheRevoke) {
  run_seeds([](RunningCluster& cluster, HostId leader, HostId host) {
    mute_leader(cluster, leader, host);
    if (wait_for_appended_revoke(cluster, leader, host)) {
      Environment& environment = cluster.get_environment();
      environment.network.add_fault(
          {.hosts = ~HostSet(),
           .end_time = cluster.get_time() + environment.random.draw_duration(1s, 15s)});
    }
    cluster.get_environment().observe_message = nullptr;
  });
}

TEST_P(RevocationRaceTest, NoLeaderExistsWhileOnlyTheFormerOneHasTheRevoke) {
  run_seeds([](RunningCluster& cluster, HostId leader, HostId host) {
    mute_leader(cluster, leader, host);
    if (wait_for_appended_revoke(cluster, leader, host)) {
      // The other voters keep granting, but the leader's main loop is paused, and they have no
      // quorum of working disks.
      const Duration duration = cluster.get_environment().random.draw_duration(1s, 5s);
      cluster.get_host(leader).get_daemon().pause_node_thread(duration);
      for (const HostId voter : cluster.get_voters()) {
        cluster.get_host(voter).get_daemon().stall_disk(duration);
      }
    }
    cluster.get_environment().observe_message = nullptr;
  });
}

}  // namespace
}  // namespace qfence

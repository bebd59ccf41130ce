// The faults that the short lease must tolerate, and the failover that follows one of them.

#include <fmt/ranges.h>

#include "core/state/datastores/datastore_spec.h"
#include "simulation/stability_checker.h"
#include "unit/node/short_lease_cluster.h"

namespace qfence {
namespace {

using Hosts = std::vector<HostId>;
// Begins a fault of `hosts` that ends after the duration.
using Fault = void (*)(ShortLeaseCluster&, const Hosts&, Duration);

enum class Tolerance { kNoRestart, kNoRestartOrPause };

void cut_both_networks(ShortLeaseCluster& cluster, const Hosts& hosts, Duration duration) {
  cluster.get_environment().network.add_fault(
      {.hosts = make_host_set(hosts), .end_time = cluster.get_time() + duration});
  cluster.cut_storage(hosts, duration);
}

void partition_hosts(ShortLeaseCluster& cluster, const Hosts& hosts, Duration duration) {
  cluster.partition_hosts(hosts, duration);
}

void black_out_hosts(ShortLeaseCluster& cluster, const Hosts& hosts, Duration duration) {
  cluster.get_environment().network.add_fault(
      {.hosts = make_host_set(hosts), .end_time = cluster.get_time() + duration});
}

void pause_daemons(ShortLeaseCluster& cluster, const Hosts& hosts, Duration duration) {
  for (const HostId host : hosts) {
    cluster.get_host(host).get_daemon().pause_process(duration);
  }
}

void restart_daemons(ShortLeaseCluster& cluster, const Hosts& hosts, Duration duration) {
  for (const HostId id : hosts) {
    SimulatedHost& host = cluster.get_host(id);
    host.get_daemon().kill_process();
    cluster.get_environment().scheduler.schedule_task(duration, [&] { host.start_processes(); });
  }
}

void cut_storage(ShortLeaseCluster& cluster, const Hosts& hosts, Duration duration) {
  cluster.cut_storage(hosts, duration);
  Scheduler& scheduler = cluster.get_environment().scheduler;
  for (const HostId host : hosts) {
    SimulatedDaemon& daemon = cluster.get_host(host).get_daemon();
    if (const Duration detection_time = from_milliseconds(kStorageDetectionMs);
        detection_time < duration) {
      scheduler.schedule_task(detection_time, [&] { daemon.set_storage_health(false); });
    }
    scheduler.schedule_task(duration, [&] { daemon.set_storage_health(true); });
  }
}

NetworkFault make_delay(ShortLeaseCluster& cluster, const Hosts& hosts, Duration duration,
                        Duration delay) {
  return {.hosts = make_host_set(hosts),
          .loss_percent = 0,
          .delay = delay,
          .end_time = cluster.get_time() + duration};
}

void congest_cluster_network(ShortLeaseCluster& cluster, const Hosts& hosts, Duration duration) {
  NetworkFault fault = make_delay(cluster, hosts, duration, 5s);
  fault.loss_percent = 30;
  cluster.get_environment().network.add_fault(fault);
}

void congest_both_networks(ShortLeaseCluster& cluster, const Hosts& hosts, Duration duration) {
  const NetworkFault fault = make_delay(cluster, hosts, duration, 1500ms);
  cluster.get_environment().network.add_fault(fault);
  cluster.get_environment().slots.get_network().add_fault(fault);
}

// Checks the cluster 5 s after the end of the fault, or `wait_time` if given.
void expect_tolerance(ShortLeaseCluster& cluster, const Hosts& hosts, Fault fault,
                      Duration duration, Tolerance tolerance, Duration wait_time = 5s) {
  StabilityChecker checker(cluster);
  fault(cluster, hosts, duration);
  cluster.advance_time(duration + wait_time);
  EXPECT_NO_THROW(tolerance == Tolerance::kNoRestart ? checker.require_same_instances("the fault")
                                                     : checker.require_stability("the fault"));
}

class ShortLeaseToleranceTest : public testing::TestWithParam<ShortLeaseLayout> {
 protected:
  // Afterwards a host fails for good: for odd seeds one that the fault affected, else another one.
  static void run_local_fault(Fault fault, Duration duration, Tolerance tolerance,
                              Duration device_countdown = 3s) {
    for (SimulationOptions options : list_layout_options(GetParam())) {
      SCOPED_TRACE(fmt::format("seed={}", options.seed));
      options.device_countdown = device_countdown;
      ShortLeaseCluster cluster(options);
      const Hosts hosts = cluster.select_hosts(std::get<FaultScope>(GetParam()));
      expect_tolerance(cluster, hosts, fault, duration, tolerance);
      const Hosts hypervisors = cluster.list_hypervisors();
      const HostId victim = *std::ranges::find_if(hypervisors, [&](HostId host) {
        return std::ranges::binary_search(hosts, host) == (options.seed % 2 == 1);
      });
      EXPECT_LE(cluster.measure_failover_ms({victim}), 9500 + to_milliseconds(device_countdown));
    }
  }
};

TEST_P(ShortLeaseToleranceTest, TotalSilenceOfTenSecondsRestartsNothing) {
  run_local_fault(cut_both_networks, 10s, Tolerance::kNoRestart);
}

TEST_P(ShortLeaseToleranceTest, PartitionOf33SecondsPausesNothing) {
  run_local_fault(partition_hosts, 33s, Tolerance::kNoRestartOrPause);
}

TEST_P(ShortLeaseToleranceTest, DaemonsThatStopFor30SecondsPauseNothing) {
  run_local_fault(pause_daemons, 30s, Tolerance::kNoRestartOrPause);
}

TEST_P(ShortLeaseToleranceTest, DaemonsThatRestartAfter30SecondsPauseNothing) {
  run_local_fault(restart_daemons, 30s, Tolerance::kNoRestartOrPause);
}

TEST_P(ShortLeaseToleranceTest, StorageLossOf25SecondsRestartsNothing) {
  run_local_fault(cut_storage, 25s, Tolerance::kNoRestartOrPause);
}

TEST_P(ShortLeaseToleranceTest, CongestedClusterNetworkPausesNothing) {
  run_local_fault(congest_cluster_network, 50s, Tolerance::kNoRestartOrPause);
}

TEST_P(ShortLeaseToleranceTest, DelayOnBothNetworksPausesNothing) {
  run_local_fault(congest_both_networks, 15s, Tolerance::kNoRestartOrPause);
}

TEST_P(ShortLeaseToleranceTest, DelayOnBothNetworksPausesNothingWithIpmi) {
  run_local_fault(congest_both_networks, 15s, Tolerance::kNoRestartOrPause, 6s);
}

INSTANTIATE_TEST_SUITE_P(Layouts, ShortLeaseToleranceTest, combine_layouts(), get_layout_name);

// The slot's writer reconnects at once. The kernel's iSCSI sessions take several seconds longer.
TEST(ShortLeaseSequenceTest, DatastoreThatReturnsLateFromAStallDelaysNoRecovery) {
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ShortLeaseCluster cluster(make_short_lease_options(seed));
    cluster.add_guests();
    const HostId host = cluster.find_follower();
    cluster.advance_time(cluster.get_environment().random.draw_duration(0s, 1s));
    cluster.get_rbd_storage().cut_host(host, 9s + seed * 500ms);
    cluster.advance_time(1s);  // So a probe is pending.
    expect_tolerance(cluster, {host}, cut_both_networks, 8s, Tolerance::kNoRestart);
    EXPECT_LE(cluster.measure_failover_ms({host}), 12500);
  }
}

struct ToleratedFault {
  const char* name;
  Fault inject;
  Duration max_duration;
  Tolerance tolerance = Tolerance::kNoRestartOrPause;
};

TEST(ShortLeaseSequenceTest, ToleratesFaultsOfAnyLengthThatFollowEachOther) {
  const std::vector<ToleratedFault> faults = {
      {"total silence", cut_both_networks, 10s, Tolerance::kNoRestart},
      {"partition", partition_hosts, 33s},
      {"paused daemons", pause_daemons, 30s},
      {"restarted daemons", restart_daemons, 30s},
      {"storage loss", cut_storage, 25s},
      {"congested cluster network", congest_cluster_network, 40s},
      {"delay on both networks", congest_both_networks, 20s}};
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    SimulationOptions options = make_short_lease_options(seed);
    options.host_count = seed % 3 == 0 ? 9 : 5;
    options.uses_aggregated_rounds = seed % 2 == 0;
    ShortLeaseCluster cluster(options);
    Random& random = cluster.get_environment().random;
    std::string history = fmt::format("seed={}", seed);
    for (int step = 0; step < 4; ++step) {
      const ToleratedFault fault = random.draw_element(faults);
      const Hosts hosts = cluster.select_hosts(
          random.draw_element<FaultScope>({FaultScope::kFollower, FaultScope::kLeaderRack}));
      const Duration duration = random.draw_duration(1ms, fault.max_duration);
      history += fmt::format("; {} of {} for {} ms", fault.name, hosts, to_milliseconds(duration));
      SCOPED_TRACE(history);
      expect_tolerance(cluster, hosts, fault.inject, duration, fault.tolerance);
    }
    const HostId victim = random.draw_element(cluster.get_voters());
    EXPECT_LE(cluster.measure_failover_ms({victim}), 12500)
        << history << "; victim " << victim.get_value();
  }
}

// The fault affects every host. Of the layout's scope, only the presence of a witness matters.
class ShortLeaseOutageTest : public testing::TestWithParam<ShortLeaseLayout> {
 protected:
  static void run_outage(Fault fault, Duration duration, Tolerance tolerance) {
    for (const SimulationOptions& options : list_layout_options(GetParam())) {
      SCOPED_TRACE(fmt::format("seed={} duration_ms={}", options.seed, to_milliseconds(duration)));
      ShortLeaseCluster cluster(options);
      expect_tolerance(cluster, cluster.get_voters(), fault, duration, tolerance, 30s);
    }
  }
};

TEST_P(ShortLeaseOutageTest, TotalSilenceRestartsNothing) {
  for (const Duration duration : {11s, 90s}) {
    run_outage(cut_both_networks, duration, Tolerance::kNoRestart);
  }
}

TEST_P(ShortLeaseOutageTest, BlackoutOf33SecondsPausesNothing) {
  run_outage(black_out_hosts, 33s, Tolerance::kNoRestartOrPause);
}

TEST_P(ShortLeaseOutageTest, StorageLossRestartsNothing) {
  run_outage(cut_storage, 50s, Tolerance::kNoRestartOrPause);
}

TEST_P(ShortLeaseOutageTest, StorageLossDelaysNoLaterRecovery) {
  for (const SimulationOptions& options : list_layout_options(GetParam())) {
    SCOPED_TRACE(fmt::format("seed={}", options.seed));
    ShortLeaseCluster cluster(options);
    expect_tolerance(cluster, cluster.get_voters(), cut_storage,
                     cluster.get_environment().random.draw_duration(1s, 20s),
                     Tolerance::kNoRestartOrPause);
    const HostId leader = cluster.find_leader();
    const bool fails_leader = options.seed % 2 == 0 && leader <= cluster.list_hypervisors().back();
    EXPECT_LE(cluster.measure_failover_ms({fails_leader ? leader : cluster.find_follower()}),
              12500);
  }
}

TEST_P(ShortLeaseOutageTest, CongestedClusterNetworkPausesNothing) {
  run_outage(congest_cluster_network, 50s, Tolerance::kNoRestartOrPause);
}

TEST_P(ShortLeaseOutageTest, DelayOnBothNetworksPausesNothing) {
  run_outage(congest_both_networks, 15s, Tolerance::kNoRestartOrPause);
}

INSTANTIATE_TEST_SUITE_P(Layouts, ShortLeaseOutageTest,
                         testing::Values(ShortLeaseLayout{FaultScope::kFollower, 5, false},
                                         ShortLeaseLayout{FaultScope::kLeaderSite, 5, true},
                                         ShortLeaseLayout{FaultScope::kFollower, 80, true},
                                         ShortLeaseLayout{FaultScope::kLeaderSite, 80, false}),
                         get_layout_name);

}  // namespace
}  // namespace qfence

// Compares the renewal modes in virtual time: datagram rates and hosts lost under each fault.

#include <CLI/CLI.hpp>

#include "core/lease/host_table.h"
#include "unit/lease/lease_cluster.h"

namespace qfence {
namespace {

// Runs the cluster under its current faults, prints one row, and ends the faults.
void measure_phase(LeaseCluster& cluster, std::string_view name, std::chrono::seconds duration) {
  const HostSet hosts = cluster.get_all_hosts();
  const std::size_t initial_lost_count = cluster.find_disturbed_hosts().size();
  HostTable<std::uint64_t> initial_counts;
  for (const HostId host : hosts) {
    initial_counts[host] = cluster.get_host(host).datagram_count;
  }
  cluster.advance_time(duration);
  std::uint64_t total_count = 0;
  std::uint64_t highest_count = 0;
  for (const HostId host : hosts) {
    const std::uint64_t count = cluster.get_host(host).datagram_count - initial_counts[host];
    total_count += count;
    highest_count = std::max(highest_count, count);
  }
  cluster.heal_network();
  cluster.degrade_network(1ms, 0);
  cluster.advance_time(3s);
  fmt::print("{:44}{:10}{:10}{:12}\n", name, total_count / hosts.size() / duration.count(),
             highest_count / duration.count(),
             cluster.find_disturbed_hosts().size() - initial_lost_count);
  std::fflush(stdout);
}

void print_phase_header() {
  fmt::print("{:44}{:>10}{:>10}{:>12}\n", "datagrams/s sent and received by one host", "mean",
             "busiest", "hosts lost");
}

void measure_all_phases(const LeaseClusterOptions& options) {
  LeaseCluster cluster(options);
  print_phase_header();
  // The longest rotation of the collectors takes 16 s.
  const auto idle_duration = options.renewal_mode == RenewalMode::kAggregated ? 16s : 2s;
  measure_phase(cluster, "idle", idle_duration);
  cluster.black_out_hosts(cluster.get_all_hosts());
  measure_phase(cluster, "blackout of 6 s", 6s);
  cluster.degrade_network(1500ms, 0);
  measure_phase(cluster, "one-way delay of 1.5 s", 9s);

  cluster.drop_datagrams([&](HostId from, HostId to) {
    const auto get_quarter = [&](HostId host) {
      return (host.get_value() - 1) * 4 / options.host_count;
    };
    return (get_quarter(from) ^ get_quarter(to)) == 1;
  });
  measure_phase(cluster, "each quarter cut from one other", 9s);

  const std::vector<HostId> candidates = cluster.find_candidates();
  cluster.crash_host(candidates[0]);
  cluster.crash_host(candidates[1]);
  measure_phase(cluster, "crash of two consecutive collectors", 9s);
  for (const HostId candidate : candidates) {
    cluster.crash_host(candidate);
  }
  measure_phase(cluster, "crash of all other candidates", 9s);
  measure_phase(cluster, "idle after those crashes", idle_duration);
  cluster.degrade_network(3s, 0);
  measure_phase(cluster, "one-way delay of 3 s", 9s);
}

using Fault = std::function<void(LeaseCluster&, Duration magnitude)>;

bool is_tolerated(const LeaseClusterOptions& options, const Fault& apply_fault,
                  Duration magnitude) {
  constexpr int kPhaseCount = 5;
  const Duration interval = derive_lease_timers(options.lease).renewal_interval;
  for (int phase = 0; phase < kPhaseCount; ++phase) {
    LeaseCluster cluster(options);
    cluster.advance_time(interval * phase / kPhaseCount);
    apply_fault(cluster, magnitude);
    cluster.advance_time(options.lease);
    if (!cluster.find_disturbed_hosts().empty()) {
      return false;
    }
  }
  return true;
}

// Bisects for the largest magnitude at which no host loses its lease.
void measure_limit(const LeaseClusterOptions& options, std::string_view name,
                   const Fault& apply_fault) {
  Duration limit{};
  for (Duration step = options.lease / 2; step > options.lease / 512; step /= 2) {
    limit += is_tolerated(options, apply_fault, limit + step) ? step : 0s;
  }
  fmt::print("{:44}{:10} ms\n", name, to_milliseconds(limit));
  std::fflush(stdout);
}

void measure_all_limits(const LeaseClusterOptions& options) {
  measure_limit(options, "longest blackout", [](LeaseCluster& cluster, Duration duration) {
    cluster.black_out_hosts(cluster.get_all_hosts());
    cluster.advance_time(duration);
    cluster.heal_network();
  });
  for (const int loss_percent : {0, 30}) {
    measure_limit(options, fmt::format("longest one-way delay at {}% loss", loss_percent),
                  [&](LeaseCluster& cluster, Duration delay) {
                    cluster.degrade_network(delay, loss_percent / 100.0);
                  });
  }
}

// The slots are marked at once, so this is the lease engine's share of an early recovery.
void measure_early_fence(const LeaseClusterOptions& options, std::string_view name,
                         const std::function<HostSet(const LeaseCluster&)>& select_hosts) {
  constexpr int kPhaseCount = 5;
  Duration longest_time{};
  for (int phase = 0; phase < kPhaseCount; ++phase) {
    LeaseCluster cluster(options);
    cluster.advance_time(phase * 600ms);
    const MonotonicTime crash_time = cluster.get_time();
    const HostSet hosts = select_hosts(cluster);
    std::ranges::for_each(hosts, [&](HostId host) { cluster.crash_host(host); });
    for (const HostId host : hosts) {
      while (!cluster.get_host(host).fence_time) {
        cluster.advance_time(1s);
      }
      longest_time = std::max(longest_time, *cluster.get_host(host).fence_time - crash_time);
    }
  }
  fmt::print("{:44}{:10} ms\n", name, to_milliseconds(longest_time));
  std::fflush(stdout);
}

void measure_short_lease(const LeaseClusterOptions& options) {
  LeaseCluster idle_cluster(options);
  print_phase_header();
  measure_phase(idle_cluster, "idle", 16s);
  measure_early_fence(options, "last fence after the crash of a quarter", [&](const LeaseCluster&) {
    return make_host_range(options.host_count * 3 / 4 + 1, options.host_count);
  });
  measure_early_fence(options, "the same of all collector candidates",
                      [](const LeaseCluster& cluster) {
                        const std::vector<HostId> candidates = cluster.find_candidates();
                        return HostSet(candidates.begin(), candidates.end());
                      });
}

}  // namespace
}  // namespace qfence

int main(int argc, char** argv) try {
  qfence::LeaseClusterOptions options{.host_count = 80};
  CLI::App application("Measures one renewal mode at an 8 s lease, in virtual time.");
  application.add_option("--hosts", options.host_count)->check(CLI::Range(16, 2000));
  application.add_flag_callback("--aggregated",
                                [&] { options.renewal_mode = qfence::RenewalMode::kAggregated; });
  int limit_lease_ms = 0;
  application
      .add_option("--limits", limit_lease_ms,
                  "Instead find the tolerated blackout and delay at this lease_ms")
      ->check(CLI::Range(qfence::to_milliseconds(qfence::kMinimumLease),
                         qfence::to_milliseconds(qfence::kMaximumLease)));
  int failover_delay_ms = 0;
  application
      .add_option("--failover-delay", failover_delay_ms,
                  "Instead time the early fence at this failover_delay_ms and the default lease")
      ->check(CLI::Range(10'000, 30'000));
  CLI11_PARSE(application, argc, argv);
  if (failover_delay_ms != 0) {
    options.lease = qfence::kDefaultLease;
    options.pauses_on_lease_loss = true;
    options.failover_delay = qfence::from_milliseconds(failover_delay_ms);
    qfence::measure_short_lease(options);
  } else if (limit_lease_ms == 0) {
    qfence::measure_all_phases(options);
  } else {
    options.lease = qfence::from_milliseconds(limit_lease_ms);
    options.max_wakeup_latency = std::chrono::milliseconds(1);
    qfence::measure_all_limits(options);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}

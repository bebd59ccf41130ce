// Measures the replicated log alone, in virtual time: 0.2 to 0.3 ms one way, 1 ms for an fsync.
// Only the leader's busy time is real; it excludes serialization, TLS and system calls.

#include <CLI/CLI.hpp>
#include <deque>

#include "base/check.h"
#include "unit/raft/raft_cluster.h"

namespace qfence {
namespace {

struct Parameters {
  std::size_t voter_count = 1000;
  std::uint64_t seed_count = 20;
  int delay_ms = 0;
  int loss_percent = 0;
  int rate_per_s = 500;
  std::size_t snapshot_mib = 4;
};

std::string format_distribution(std::vector<Duration> samples) {
  std::ranges::sort(samples);
  return fmt::format("p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms",
                     samples.at(samples.size() / 2) / 1.0ms,
                     samples.at(samples.size() * 99 / 100) / 1.0ms, samples.back() / 1.0ms);
}

HostId require_leader(RaftCluster& cluster, const HostList& hosts) {
  const HostId leader = cluster.wait_for_convergence(hosts, 300s);
  QFENCE_CHECK(leader.is_set(), "no leader within 300 s: {}", cluster.get_violation());
  return leader;
}

HostList list_first_quarter(HostList hosts) {
  hosts.resize((hosts.size() + 1) / 4);
  return hosts;
}

void reset_cost(RaftCluster& cluster, HostId leader) {
  cluster.get_traffic() = {};
  cluster.get_host(leader).busy_time = {};
}

std::string format_cost(RaftCluster& cluster, HostId leader) {
  const RaftCluster::Traffic& traffic = cluster.get_traffic();
  return fmt::format("{} messages, {} KiB, {} fsyncs, leader busy {} ms", traffic.message_count,
                     traffic.byte_count >> 10, traffic.write_count,
                     to_milliseconds(cluster.get_host(leader).busy_time));
}

void measure_election(const Parameters& parameters) {
  std::vector<Duration> durations;
  std::uint64_t term_count = 0;
  std::size_t candidate_count = 0;
  for (std::uint64_t seed = 1; seed <= parameters.seed_count; ++seed) {
    RaftCluster cluster({.voter_count = parameters.voter_count, .seed = seed});
    HostList lost_hosts{require_leader(cluster, cluster.list_voters())};
    const Term term = cluster.get_node(lost_hosts[0]).get_term();
    std::ranges::sample(cluster.list_voters_except(lost_hosts), std::back_inserter(lost_hosts),
                        (std::ssize(cluster.list_voters()) - 1) / 4, std::mt19937_64(seed));
    cluster.get_network().delay += from_milliseconds(parameters.delay_ms);
    cluster.get_network().loss_percent = parameters.loss_percent;
    cluster.crash_hosts(lost_hosts);
    cluster.get_traffic() = {};
    const MonotonicTime start_time = cluster.get_time();
    const HostId leader = require_leader(cluster, cluster.list_voters_except(lost_hosts));
    durations.push_back(cluster.get_time() - start_time);
    term_count += cluster.get_node(leader).get_term().get_value() - term.get_value();
    candidate_count += cluster.get_traffic().candidates.size();
  }
  fmt::print("until all survivors applied the new term: {}; {} terms, {} candidates in {} runs\n",
             format_distribution(durations), term_count, candidate_count, parameters.seed_count);
}

void measure_requests(const Parameters& parameters) {
  constexpr std::size_t kPayloadBytes = 150;
  RaftCluster cluster({.voter_count = parameters.voter_count});
  const HostId leader = require_leader(cluster, cluster.list_voters());
  const RaftCluster::Host& follower = cluster.get_host(cluster.list_voters_except({leader}).back());
  reset_cost(cluster, leader);
  std::deque<std::pair<LogIndex, MonotonicTime>> pending;
  std::vector<Duration> latencies;
  const auto record_latencies = [&] {
    for (; !pending.empty() && pending[0].first <= follower.applied_index; pending.pop_front()) {
      latencies.push_back(cluster.get_time() - pending[0].second);
    }
    return std::ssize(latencies) == parameters.rate_per_s;
  };
  for (int request = 0; request < parameters.rate_per_s; ++request) {
    pending.emplace_back(cluster.propose_entry(leader, kPayloadBytes).value(), cluster.get_time());
    cluster.run_until(record_latencies, cluster.draw_duration(2s) / parameters.rate_per_s);
  }
  QFENCE_CHECK(cluster.run_until(record_latencies, 10s), "{} requests pending", pending.size());
  fmt::print("until a follower applied: {}; each second {}\n", format_distribution(latencies),
             format_cost(cluster, leader));
}

void measure_catch_up(const Parameters& parameters) {
  RaftCluster cluster({.voter_count = parameters.voter_count});
  const HostId leader = require_leader(cluster, cluster.list_voters());
  cluster.get_node(leader).compact_log(
      cluster.get_host(leader).applied_index,
      fmt::format("{:<{}}", cluster.get_host(leader).state_hash, parameters.snapshot_mib << 20));
  cluster.reboot_hosts(list_first_quarter(cluster.list_voters_except({leader})), StoredState());
  reset_cost(cluster, leader);
  const MonotonicTime start_time = cluster.get_time();
  require_leader(cluster, cluster.list_voters());
  fmt::print("until a quarter recovered from empty disks: {} ms; {}\n",
             to_milliseconds(cluster.get_time() - start_time), format_cost(cluster, leader));
}

}  // namespace
}  // namespace qfence

int main(int argc, char** argv) try {
  using namespace qfence;
  Parameters parameters;
  CLI::App app("Measures the replicated log in virtual time");
  app.require_subcommand()->fallthrough()->option_defaults()->always_capture_default();
  app.add_option("--voters", parameters.voter_count)->check(CLI::Range(3, 10'000));
  CLI::App* election = app.add_subcommand("election", "Crash the leader and a quarter");
  election->add_option("--seeds", parameters.seed_count)->check(CLI::PositiveNumber);
  election->add_option("--delay-ms", parameters.delay_ms)->check(CLI::Range(0, 7000));
  election->add_option("--loss-percent", parameters.loss_percent)->check(CLI::Range(0, 50));
  election->callback([&] { measure_election(parameters); });
  CLI::App* requests = app.add_subcommand("requests", "Propose entries for one second");
  requests->add_option("--rate", parameters.rate_per_s)->check(CLI::PositiveNumber);
  requests->callback([&] { measure_requests(parameters); });
  CLI::App* catch_up = app.add_subcommand("catch-up", "Restart a quarter with empty disks");
  catch_up->add_option("--snapshot-mib", parameters.snapshot_mib)->check(CLI::Range(1, 64));
  catch_up->callback([&] { measure_catch_up(parameters); });
  CLI11_PARSE(app, argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}

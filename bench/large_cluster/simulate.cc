// Runs the production core of every host in virtual time, while the leader's quarter of the hosts
// is cut off and returns. Prints each phase's duration, and what it costs the leader and the
// others.

#include <CLI/CLI.hpp>
#include <thread>

#include "simulation/short_lease_progress.h"
#include "simulation/violation.h"

namespace qfence {
namespace {

struct BenchmarkOptions {
  std::uint64_t seed = 1;
  std::size_t host_count = 2000;
  std::size_t vms_per_host = 2;
  int requests_per_s = 500;
  std::uint32_t shard_count = 12;
};

class LargeCluster {
 public:
  explicit LargeCluster(const BenchmarkOptions& options)
      : options_(options),
        cluster_({.seed = options.seed,
                  .host_count = options.host_count,
                  .lease = 45s,
                  .failover_delay = 10s,
                  .pauses_on_lease_loss = true,
                  .daemon = {.shard_count = options.shard_count, .is_state_compared = false}}),
        hosts_(cluster_.get_voters()) {
    fmt::print("{:22}{:>8}{:>6} |{:>31}{:>22} |{:>24}{:>22}\n", "", "", "",
               "the leader's node thread", "its lease thread", "mean of the node threads",
               "of the lease threads");
    fmt::print("{:22}{:>8}{:>6} |{:>9}{:>12}{:>10}{:>9}{:>13} |{:>12}{:>12}{:>9}{:>13}\n", "phase",
               "seconds", "term", "CPU, %", "messages/s", "kB/s", "CPU, %", "datagrams/s", "CPU, %",
               "messages/s", "CPU, %", "datagrams/s");
  }

  void run_phases() {
    run_phase("found", [&] {
      return std::ranges::all_of(cluster_.get_state().get_hosts(), [&](const Host& host) {
        return is_on_short_lease(cluster_, host);
      });
    });
    add_vms();
    run_phase("start the VMs", [&] { return count_vms(VmState::kRunning) == get_vm_count(); });
    run_phase_for("idle", 3s);
    is_loaded_ = true;
    run_phase_for("requests", 3s);

    std::vector<HostId> lost_hosts = hosts_;
    std::erase_if(lost_hosts, [leader = cluster_.find_leader()](HostId host) {
      return host.get_value() % 4 != leader.get_value() % 4;
    });
    const auto count_lost_hosts = [&](HostState state) -> std::size_t {
      return std::ranges::count(lost_hosts, state,
                                [&, &cluster_state = cluster_.get_state()](HostId id) {
                                  return cluster_state.find_host(id)->state;
                                });
    };
    cluster_.partition_hosts(lost_hosts);
    cluster_.cut_storage(lost_hosts);
    run_phase("elect", [&] { return std::ranges::count(lost_hosts, cluster_.find_leader()) == 0; });
    run_phase("probe, mark, revoke", [&] { return count_lost_hosts(HostState::kOnline) == 0; });
    run_phase("fence", [&] { return count_lost_hosts(HostState::kFenced) == lost_hosts.size(); });
    run_phase("restart the VMs", [&] { return count_vms(VmState::kRunning) == get_vm_count(); });
    run_phase_for("requests", 3s);
    cluster_.heal_network();
    run_phase("rejoin", [&] { return count_lost_hosts(HostState::kOnline) == lost_hosts.size(); });
    QFENCE_REQUIRE(cluster_.get_environment().writes.get_fences().size() == lost_hosts.size(),
                   "a healthy host was fenced");
  }

 private:
  static constexpr Duration kTick = 10ms;

  std::size_t get_vm_count() const { return options_.host_count * options_.vms_per_host; }
  std::size_t count_vms(VmState state) { return cluster_.get_state().count_vms(state); }

  void add_vms() {
    cluster_pb::Command command;
    for (std::size_t index = 0; index < get_vm_count(); ++index) {
      *command.mutable_apply_vms()->add_vms() = make_vm_spec(fmt::format("vm{}", index), 1024);
    }
    cluster_.submit_change(cluster_.find_leader(), command);
  }

  // Each request is stored in the log, and leaves its VM running.
  void submit_requests() {
    Random& random = cluster_.get_environment().random;
    for (due_request_count_ += options_.requests_per_s * to_seconds(kTick); due_request_count_ >= 1;
         --due_request_count_) {
      cluster_pb::Command command;
      command.mutable_enable_vm()->set_vm(fmt::format("vm{}", random.draw_index(get_vm_count())));
      cluster_.submit_change(hosts_[random.draw_index(hosts_.size())], command);
    }
  }

  void run_phase_for(std::string_view name, Duration duration) {
    const Environment& environment = cluster_.get_environment();
    run_phase(name, [&, end_time = environment.get_time() + duration] {
      return environment.get_time() >= end_time;
    });
  }

  void run_phase(std::string_view name, const std::function<bool()>& is_complete) {
    Duration duration{};
    do {
      QFENCE_REQUIRE(duration < 120s, "the phase \"{}\" has not ended", name);
      if (is_loaded_) {
        submit_requests();
      }
      cluster_.advance_time(kTick);
      duration += kTick;
    } while (!is_complete());
    print_usage(name, to_seconds(duration));
  }

  void print_usage(std::string_view name, double seconds) {
    const HostId leader_id = cluster_.find_leader();
    DaemonUsage leader;
    DaemonUsage total;
    for (const HostId id : hosts_) {
      const DaemonUsage usage = cluster_.get_host(id).get_daemon().take_usage();
      leader = id == leader_id ? usage : leader;
      total.node_cpu_time += usage.node_cpu_time;
      total.lease_cpu_time += usage.lease_cpu_time;
      total.message_count += usage.message_count;
      total.datagram_count += usage.datagram_count;
    }
    const double host_seconds = seconds * static_cast<double>(hosts_.size());
    fmt::print(
        "{:22}{:8.2f}{:6} |{:9.1f}{:12.0f}{:10.0f}{:9.1f}{:13.0f} "
        "|{:12.2f}{:12.0f}{:9.2f}{:13.0f}\n",
        name, seconds,
        cluster_.get_host(leader_id).get_daemon().find_node()->get_raft().get_term().get_value(),
        100 * to_seconds(leader.node_cpu_time) / seconds,
        static_cast<double>(leader.message_count) / seconds,
        static_cast<double>(leader.message_bytes) / 1000 / seconds,
        100 * to_seconds(leader.lease_cpu_time) / seconds,
        static_cast<double>(leader.datagram_count) / seconds,
        100 * to_seconds(total.node_cpu_time) / host_seconds,
        static_cast<double>(total.message_count) / host_seconds,
        100 * to_seconds(total.lease_cpu_time) / host_seconds,
        static_cast<double>(total.datagram_count) / host_seconds);
    std::fflush(stdout);
  }

  BenchmarkOptions options_;
  SimulatedCluster cluster_;
  std::vector<HostId> hosts_;
  bool is_loaded_ = false;
  double due_request_count_ = 0;
};

}  // namespace
}  // namespace qfence

int main(int argument_count, char** arguments) try {
  CLI::App application("Simulates the loss and the return of the leader's quarter of the hosts.");
  qfence::BenchmarkOptions options;
  application.add_option("--seed", options.seed);
  application.add_option("--hosts", options.host_count)->check(CLI::Range(8, 2000));
  application.add_option("--vms-per-host", options.vms_per_host)->check(CLI::Range(1, 11));
  application.add_option("--requests-per-s", options.requests_per_s)->check(CLI::Range(0, 5000));
  application.add_option("--shards", options.shard_count)->check(CLI::Range(1, 32));
  CLI11_PARSE(application, argument_count, arguments);
  // libstdc++ and malloc omit atomic operations until the process has created a thread.
  std::thread([] {}).join();
  qfence::LargeCluster(options).run_phases();
  return EXIT_SUCCESS;
} catch (const std::exception& error) {
  std::fprintf(stderr, "qfence-large-cluster-bench: %s\n", error.what());
  return EXIT_FAILURE;
}

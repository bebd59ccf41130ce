// Measures what decoding and applying the log costs one replica. The replicas alternate, so that
// each finds the caches cold, as a daemon does. A recovery also finds the heap trimmed.

#include <malloc.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <ctime>
#include <random>
#include <span>
#include <thread>

#include "base/check.h"
#include "cluster_model/fleet.h"
#include "core/log/entry_codec.h"
#include "core/state/state_delta.h"
#include "daemon/api/event_buffer.h"

namespace qfence {
namespace {

constexpr std::size_t kEntriesPerWakeup = 30;
constexpr int kRequestCount = 5000;

// Counts the part of the heap that is in use.
double measure_heap_bytes() {
  const struct mallinfo2 usage = ::mallinfo2();
  return static_cast<double>(usage.uordblks + usage.hblkhd);
}

struct Cost {
  double cpu_ms = 0;
  double page_fault_count = 0;
};

Cost read_process_cost() {
  struct rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return {1e3 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC,
          static_cast<double>(usage.ru_minflt)};
}

struct Replica {
  ClusterState state;
  EventBuffer events;
};

class ReplicaSet {
 public:
  ReplicaSet(const ClusterState& state, std::size_t replica_count, bool is_shared, bool has_deltas)
      : is_shared_(is_shared), has_deltas_(has_deltas) {
    const std::string snapshot = state.encode_snapshot();
    const double initial_bytes = measure_heap_bytes();
    while (replicas_.size() < replica_count) {
      replicas_.push_back({ClusterState::decode_snapshot(snapshot).value()});
    }
    fmt::print("{:<10} {:8.0f} KiB in memory, {} KiB as a snapshot\n", "state",
               (measure_heap_bytes() - initial_bytes) / 1024 / static_cast<double>(replica_count),
               snapshot.size() / 1024);
  }

  // Calls change_leader, and applies the entries that it produces to each replica.
  void measure_stage(std::string_view name, ClusterModel& leader,
                     const std::function<void(ClusterModel&)>& change_leader) {
    std::vector<LogEntryPointer> entries;
    int command_count = 0;
    std::size_t payload_bytes = 0;
    leader.set_entry_observer([&](LogIndex index, const cluster_pb::Entry& entry) {
      std::string payload = encode_entry(
          has_deltas_ ? evaluate_entry(leader.get_state(), index, entry).value().entry : entry);
      payload_bytes += payload.size();
      entries.push_back(
          std::make_shared<LogEntry>(LogEntry{.index = index, .payload = std::move(payload)}));
      command_count += entry.commands_size();
    });
    change_leader(leader);
    leader.set_entry_observer({});

    Cost total;
    for (std::span remaining(entries); !remaining.empty();) {
      const std::size_t entry_count = std::min(kEntriesPerWakeup, remaining.size());
      for (Replica& replica : replicas_) {
        if (entries.size() <= kEntriesPerWakeup) {
          ::malloc_trim(0);
        }
        apply_entries(replica, remaining.first(entry_count), total);
      }
      remaining = remaining.subspan(entry_count);
    }
    const auto replica_count = static_cast<double>(replicas_.size());
    const double cpu_ms = total.cpu_ms / replica_count;
    fmt::print(
        "{:<10} {:8.2f} ms and {:4.0f} page faults for {} commands, {:.2f} us and {} bytes each\n",
        name, cpu_ms, total.page_fault_count / replica_count, command_count,
        1e3 * cpu_ms / command_count, payload_bytes / std::max(command_count, 1));
    QFENCE_CHECK(replicas_.back().state.encode_snapshot() == leader.get_state().encode_snapshot(),
                 "a replica differs from the leader after stage {}", name);
  }

 private:
  void apply_entries(Replica& replica, std::span<const LogEntryPointer> entries,
                     Cost& total) const {
    const Cost start = read_process_cost();
    auto copy = is_shared_ ? std::optional(replica.state) : std::nullopt;
    for (const LogEntryPointer& entry : entries) {
      replica.events.append_events(replica.state.apply(entry->index, decode_entry(*entry)).events);
    }
    copy.reset();
    const Cost end = read_process_cost();
    total.cpu_ms += end.cpu_ms - start.cpu_ms;
    total.page_fault_count += end.page_fault_count - start.page_fault_count;
  }

  bool is_shared_;
  bool has_deltas_;
  std::vector<Replica> replicas_;
};

void fence_first_rack(ClusterModel& leader) {
  cluster_pb::Entry revocations;
  cluster_pb::Entry fences;
  for (const Host& host : leader.get_state().get_hosts()) {
    if (host.spec->rack() == "r1") {
      const std::string fields =
          fmt::format("{{ host: {} incarnation: {} }}", host.id, host.incarnation);
      *revocations.add_commands() = parse_command("revoke " + fields);
      *fences.add_commands() = parse_command("fenced " + fields);
    }
  }
  leader.apply_entry(revocations);
  leader.apply_entry(fences);
}

// Selects the VMs with a Zipf distribution.
void submit_requests(ClusterModel& leader, const Fleet& fleet, std::uint64_t seed, bool has_keys) {
  constexpr std::array kOperations = {"enable_vm", "disable_vm", "relocate_vm"};
  std::mt19937_64 random(seed);
  std::discrete_distribution<std::size_t> vm_distribution(
      fleet.vms.size(), 0.5, 0.5 + static_cast<double>(fleet.vms.size()),
      [](double rank) { return std::pow(rank, -1.1); });
  for (int number = 1; number <= kRequestCount; ++number) {
    const std::string& vm_name = fleet.vms[vm_distribution(random)].name();
    const char* operation = kOperations[random() % kOperations.size()];
    leader.submit(fmt::format("{} {{ vm: '{}' }}", operation, vm_name),
                  has_keys ? fmt::format("{:016x}{:016x}", random(), number) : "");
    if (number % 10 == 0) {
      leader.run_agents();
      leader.run_planner();
    }
  }
}

void edit_definitions(ClusterModel& leader, const Fleet& fleet) {
  constexpr std::size_t kEditCount = 100;
  for (std::size_t index = 0; index < kEditCount; ++index) {
    leader.execute(fmt::format("change_vms {{ action: SET vms: '{}' add_tags: 'edited' }}",
                               fleet.vms[index].name()));
  }
}

void run_benchmark(const Fleet& fleet, std::uint64_t seed, std::size_t replica_count,
                   bool is_shared, bool has_deltas) {
  ClusterModel leader = start_fleet(fleet);
  ReplicaSet replicas(leader.get_state(), replica_count, is_shared, has_deltas);
  replicas.measure_stage("fences", leader, fence_first_rack);
  replicas.measure_stage("placements", leader, &ClusterModel::run_planner);
  replicas.measure_stage("reports", leader, &ClusterModel::run_agents);
  replicas.measure_stage("requests", leader,
                         [&](ClusterModel& model) { submit_requests(model, fleet, seed, false); });
  replicas.measure_stage("with keys", leader, [&](ClusterModel& model) {
    submit_requests(model, fleet, seed + 1, true);
  });
  replicas.measure_stage("edits", leader,
                         [&](ClusterModel& model) { edit_definitions(model, fleet); });
}

}  // namespace
}  // namespace qfence

int main(int argument_count, char** arguments) try {
  CLI::App application("Measures the CPU time that one replica spends on the log.");
  qfence::FleetOptions options{.utilization_after_loss = 0.8, .vm_count = 12'000};
  int host_count = 1000;
  std::size_t replica_count = 100;
  bool is_shared = false;
  bool has_commands = false;
  bool has_rules = false;
  application.add_option("--hosts", host_count)->check(CLI::Range(4, 2048));
  application.add_option("--vms", options.vm_count)->check(CLI::Range(100, 100'000));
  application.add_option("--replicas", replica_count)->check(CLI::Range(1, 1000));
  application.add_option("--seed", options.seed);
  application.add_flag("--shared", is_shared, "Keep a copy of the state during each step");
  application.add_flag("--commands", has_commands,
                       "Replicate requests, as below feature version 3, and not their effect");
  application.add_flag("--rules", has_rules, "Use a mixed fleet with rules; ignores --vms");
  CLI11_PARSE(application, argument_count, arguments);
  // libstdc++ and malloc omit atomic operations until the process has created a thread.
  std::thread([] {}).join();
  options.hosts_per_rack = host_count / 4;
  qfence::run_benchmark(
      has_rules ? qfence::generate_mixed_fleet(options.seed, options.hosts_per_rack, 0.6)
                : qfence::generate_fleet(options),
      options.seed, replica_count, is_shared, !has_commands);
  return EXIT_SUCCESS;
} catch (const std::exception& error) {
  std::fprintf(stderr, "qfence-state-bench: %s\n", error.what());
  return EXIT_FAILURE;
}

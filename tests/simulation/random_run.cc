#include "simulation/random_run.h"

#include <fmt/ranges.h>

#include "base/instrumentation.h"
#include "simulation/nemesis.h"
#include "simulation/violation.h"
#include "simulation/workload.h"

namespace qfence {
namespace {

constexpr Duration kRecoveryLimit = 120s;

// Large clusters are rare because their cost grows with the square of their size.
std::size_t draw_host_count(Random& random) {
  const std::size_t permille = random.draw_index(1000);
  if (permille < 850) {
    return 3 + random.draw_index(3);
  }
  if (permille < 985) {
    return 6 + random.draw_index(4);
  }
  if (permille < 998) {
    return 10 + random.draw_index(11);
  }
  return permille == 998 ? 21 + random.draw_index(59) : 80;
}

SimulationOptions draw_options(std::uint64_t seed) {
  Random random(~seed);
  return {.seed = seed,
          .host_count = draw_host_count(random),
          .has_witness = random.draw_percent(20),
          .lease = random.draw_element<Duration>({3s, 8s, 8s, 8s, 45s}),
          .pauses_on_lease_loss = random.draw_percent(25),
          .daemon = {.snapshot_entry_count = random.draw_element<std::size_t>({4, 30, 5000}),
                     .renewal_mode = random.draw_percent(30) ? RenewalMode::kAggregated
                                                             : RenewalMode::kAllToAll,
                     .max_fsync_time = random.draw_element<Duration>({2ms, 20ms, 200ms})}};
}

bool fits_on_some_host(const ClusterState& state, const Vm& vm) {
  return std::ranges::any_of(state.get_hosts(), [&](const Host& host) {
    return host.accepts_vms() && vm.get_size().fits_in(host.get_free_resources());
  });
}

bool is_named_by_rule(const ClusterState& state, const Vm& vm) {
  return std::ranges::any_of(state.get_rule_set().rules, [&](const auto& rule) {
    return std::ranges::count(rule.vms, vm.id) > 0;
  });
}

class RandomRun {
 public:
  explicit RandomRun(const SimulationOptions& options)
      : cluster_(options), environment_(cluster_.get_environment()), workload_(cluster_) {}

  void run_phases() {
    settle_cluster({}, "the start");
    require_change({}, workload_.make_inventory_command());
    settle_cluster({}, "the registration");
    Nemesis nemesis(cluster_);
    inject_faults(nemesis);
    if (heal_faults(nemesis)) {
      lose_minority();
    }
    const Status status = cluster_.get_state().check_invariants();
    QFENCE_REQUIRE(status.has_value(), "P3: {}", status.error().message);
  }

  std::uint64_t get_fingerprint() {
    return environment_.random.draw_bits() ^ environment_.scheduler.count_tasks();
  }

 private:
  void inject_faults(Nemesis& nemesis) {
    Random& random = environment_.random;
    const Duration lease = cluster_.get_options().lease;
    const Duration max_step = lease / random.draw_element<int>({8, 16, 64});
    const std::size_t fault_percent = random.draw_element<std::size_t>({5, 15, 30});
    for (int step = 0; step < 120; ++step) {
      if (random.draw_percent(fault_percent)) {
        nemesis.inject_fault();
      } else {
        workload_.submit_random_request();
      }
      // Short steps put a fault between the stages of the request before it.
      cluster_.advance_time(random.draw_duration(0s, random.draw_percent(25) ? 5ms : max_step));
    }
  }

  // Returns false if the remaining disks cannot elect a leader without an operator's override.
  bool heal_faults(Nemesis& nemesis) {
    environment_.trace_event("HEAL");
    nemesis.stop_faults();
    cluster_.advance_time(std::max(Duration(), nemesis.get_end_time() - environment_.get_time()));
    try {
      settle_cluster({}, "the heal");
      // A hung stop or a late packet of the fault phase can still cost a host its lease.
      cluster_.advance_time(
          2 * from_milliseconds(cluster_.get_state().get_data().metadata->longest_lease_ms));
      settle_cluster({}, "the heal");
    } catch (const NeedsOperator&) {
      QFENCE_PROBE("cold_start_needs_operator");
      return false;
    }
    QFENCE_REQUIRE(
        cluster_.get_state().get_revision() >= environment_.requests.get_acknowledged_revision(),
        "P4: the log ends before an acknowledged revision");
    return true;
  }

  void lose_minority() {
    Random& random = environment_.random;
    const std::vector<HostId> voters = cluster_.get_voters();
    const std::vector<HostId> lost =
        random.draw_subset(voters, 1 + random.draw_index((voters.size() - 1) / 2));
    const HostSet lost_set = make_host_set(lost);
    const ClusterState before = cluster_.get_state();
    const std::size_t kind = random.draw_index(4);
    environment_.trace_event("LOSE hosts {}, kind {}", lost, kind);
    if (kind == 0) {
      cluster_.partition_hosts(lost);
    } else if (kind == 1) {
      std::ranges::for_each(lost, [&](HostId host) { cluster_.get_host(host).cut_power(); });
    } else {
      const HostSet senders = kind == 2 ? lost_set : ~lost_set;
      environment_.network.add_fault({.hosts = senders, .peers = ~senders, .is_one_way = true});
    }
    settle_cluster(lost_set, "the loss of a minority");
    require_change(lost_set, workload_.make_inventory_command());
    for (const Host& host : cluster_.get_state().get_hosts()) {
      QFENCE_REQUIRE(lost_set[host.id.get_value()] ||
                         host.incarnation == before.find_host(host.id)->incarnation,
                     "cascade: healthy host {} was fenced", host.id);
    }
  }

  void require_change(const HostSet& lost_hosts, const cluster_pb::Command& command) {
    std::vector<HostId> hosts = cluster_.get_voters();
    std::erase_if(hosts, [&](HostId host) { return lost_hosts[host.get_value()]; });
    const Status status = cluster_.wait_for_outcome(
        cluster_.submit_change(environment_.random.draw_element(hosts), command));
    QFENCE_REQUIRE(status.has_value(), "progress: a healthy majority refused a change: {}",
                   status.error().message);
  }

  struct NeedsOperator : std::exception {};

  void settle_cluster(const HostSet& lost_hosts, std::string_view cause) {
    std::string problem;
    for (Duration elapsed{}; elapsed <= kRecoveryLimit; elapsed += 1s) {
      problem = repair_hosts(lost_hosts);
      if (problem.empty()) {
        problem = find_unsettled_vm(cluster_);
      }
      if (problem.empty()) {
        return;
      }
      cluster_.advance_time(1s);
    }
    if (lost_hosts.none() && needs_override()) {
      throw NeedsOperator();
    }
    trace_hosts();
    QFENCE_REQUIRE(false, "P3: two minutes after {}, {}", cause, problem);
  }

  void trace_hosts() {
    for (const HostId host : cluster_.get_voters()) {
      if (const Node* node = cluster_.get_host(host).get_daemon().find_node()) {
        const auto [raft, is_synchronized, relay, request_count] = node->get_status();
        environment_.trace_event(
            "host {}: term={} leader={} trust={} snapshot={} commit={} durable={} last={} "
            "synchronized={} relay={}",
            host, raft.term, raft.leader, static_cast<int>(raft.trust), raft.snapshot_index,
            raft.commit_index, raft.durable_index, raft.last_index, is_synchronized, relay);
      }
    }
  }

  // True if neither a majority has recovered nor three quarters have a usable disk, in a
  // configuration that some host holds.
  bool needs_override() {
    return std::ranges::any_of(cluster_.get_voters(), [&](HostId holder) {
      const Node* holder_node = cluster_.get_host(holder).get_daemon().find_node();
      if (holder_node == nullptr || cluster_.find_leader().is_set()) {
        return false;
      }
      const std::vector<HostId>& voters =
          holder_node->get_raft().get_latest_configuration().configuration.voters;
      std::size_t usable_count = 0;
      std::size_t recovered_count = 0;
      for (const HostId voter : voters) {
        const Node* node = cluster_.get_host(voter).get_daemon().find_node();
        usable_count +=
            node != nullptr && node->get_status().raft.trust != DiskTrust::kIncomplete ? 1 : 0;
        recovered_count += cluster_.get_host(voter).is_recovered() ? 1 : 0;
      }
      return 4 * usable_count < 3 * voters.size() && 2 * recovered_count <= voters.size();
    });
  }

  // Does what an operator would: powers hosts on, arms the cluster and cancels removals.
  // Returns a description of a host that is not in its expected state yet; else empty.
  std::string repair_hosts(const HostSet& lost_hosts) {
    const ClusterState state = cluster_.get_state();
    const HostId leader = cluster_.find_leader();
    std::string problem;
    cluster_pb::Command command;
    for (const Host& host : state.get_hosts()) {
      const bool is_lost = lost_hosts[host.id.get_value()];
      if (!is_lost) {
        cluster_.get_host(host.id).start_processes();
      }
      if (host.is_retired) {
        command.mutable_undrain_host()->set_host(host.get_name());
      }
      if (host.state != (is_lost ? HostState::kFenced : HostState::kOnline)) {
        problem = fmt::format("host {} is {}", host.id, get_state_name(host.state));
      } else if (!is_lost && !is_operational(state, host)) {
        problem = fmt::format("host {} is online but not operational", host.id);
      }
    }
    if (state.is_disarmed()) {
      command.mutable_arm();
      problem = "the cluster is disarmed";
    }
    if (!leader.is_set()) {
      return "there is no leader";
    }
    if (command.kind_case() != cluster_pb::Command::KIND_NOT_SET) {
      cluster_.submit_change(leader, command);
    }
    return problem;
  }

  bool is_operational(const ClusterState& state, const Host& host) {
    SimulatedHost& machine = cluster_.get_host(host.id);
    return machine.is_recovered() && !host.may_be_disarmed && !host.is_leaving &&
           host.has_storage &&
           machine.get_daemon().find_node()->get_state().get_revision() == state.get_revision() &&
           environment_.writes.get_deadline(host.id, host.incarnation) >
               environment_.get_time() + from_milliseconds(state.get_settings().lease_ms()) / 2;
  }

  SimulatedCluster cluster_;
  Environment& environment_;
  Workload workload_;
};

}  // namespace

std::string find_unsettled_vm(SimulatedCluster& cluster) {
  const ClusterState& state = cluster.get_state();
  for (const Vm& vm : state.get_vms()) {
    const WriterRecord* writer = cluster.get_environment().writes.find_active_writer(vm.get_name());
    const bool is_unplaced = vm.state == VmState::kQueued || vm.state == VmState::kWaiting;
    const bool may_be_down = (vm.state == VmState::kStopped && !vm.is_enabled) ||
                             vm.state == VmState::kError ||
                             (vm.state == VmState::kQueued && !fits_on_some_host(state, vm)) ||
                             (is_unplaced && is_named_by_rule(state, vm));
    const bool is_settled = writer == nullptr
                                ? may_be_down
                                : vm.state == VmState::kRunning && vm.is_enabled &&
                                      writer->host == vm.host && writer->epoch == vm.epoch;
    if (!is_settled) {
      return fmt::format("{} is {} and has {} writer", vm.get_name(), get_state_name(vm.state),
                         writer == nullptr ? "no" : "a");
    }
  }
  return "";
}

RunResult run_seed(std::uint64_t seed, std::size_t host_count, bool is_tracing) {
  SimulationOptions options = draw_options(seed);
  options.host_count = host_count == 0 ? options.host_count : host_count;
  options.is_tracing = is_tracing;
  if (is_tracing) {
    fmt::print("seed={} hosts={} witness={} lease_ms={} pause={} aggregated={} max_fsync_ms={}\n",
               seed, options.host_count, options.has_witness, to_milliseconds(options.lease),
               options.pauses_on_lease_loss,
               options.daemon.renewal_mode == RenewalMode::kAggregated,
               to_milliseconds(options.daemon.max_fsync_time));
  }
  try {
    RandomRun run(options);
    run.run_phases();
    return {options.host_count, "", run.get_fingerprint()};
  } catch (const std::exception& error) {
    return {options.host_count, error.what()};
  }
}

}  // namespace qfence

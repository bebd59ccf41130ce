#include "simulation/progress_checker.h"

#include "core/raft/quorum.h"
#include "core/state/migration_limits.h"
#include "simulation/violation.h"

namespace qfence {
namespace {

// For one move of a series: a transfer of 3 s, and the drain time of 10 s if it fails.
constexpr Duration kMoveLimit = 20s;
// From the end of one migration to the beginning of a queued one.
constexpr Duration kQueueDelayLimit = 2s;
// The shortest one, 6 s, less a renewal interval and a retry.
constexpr Duration kMinRemainingShortLease = 5s;

bool fits_on_some_host(const ClusterState& state, const Vm& vm) {
  return std::ranges::any_of(state.get_hosts(), [&](const Host& host) {
    const bool lacks_bridge = vm.spec->libvirt_xml().find("br0") != std::string::npos &&
                              std::ranges::count(*host.offers, "bridge br1") > 0;
    return host.accepts_vms() && !lacks_bridge && vm.get_size().fits_in(host.get_free_resources());
  });
}

bool is_named_by_rule(const ClusterState& state, const Vm& vm) {
  return std::ranges::any_of(state.get_rule_set().rules, [&](const auto& rule) {
    return std::ranges::count(rule.vms, vm.id) > 0;
  });
}

bool is_operational(SimulatedCluster& cluster, const ClusterState& state, const Host& host) {
  SimulatedHost& machine = cluster.get_host(host.id);
  const Duration half_lease = from_milliseconds(state.get_settings().lease_ms()) / 2;
  const Duration min_remaining_lease = cluster.get_options().failover_delay > 0s
                                           ? std::min(half_lease, kMinRemainingShortLease)
                                           : half_lease;
  return machine.is_recovered() && !host.may_be_disarmed && !host.is_leaving && host.has_storage &&
         machine.get_daemon().find_node()->get_state().get_revision() == state.get_revision() &&
         cluster.get_environment().writes.get_deadline(host.id, host.incarnation) >
             cluster.get_environment().get_time() + min_remaining_lease;
}

void trace_hosts(SimulatedCluster& cluster) {
  for (const HostId host : cluster.get_voters()) {
    if (const Node* node = cluster.get_host(host).get_daemon().find_node()) {
      const auto [raft, is_synchronized, relay, request_count, state_disk_fault] =
          node->get_status();
      cluster.get_environment().trace_event(
          "host {}: term={} leader={} trust={} snapshot={} commit={} durable={} last={} "
          "synchronized={} relay={}",
          host, raft.term, raft.leader, static_cast<int>(raft.trust), raft.snapshot_index,
          raft.commit_index, raft.durable_index, raft.last_index, is_synchronized, relay);
    }
  }
}

// True if neither a majority has recovered nor the cold quorum has a usable disk, in a
// configuration that some host holds. An uncommitted removal does not reduce the cold quorum.
bool needs_override(SimulatedCluster& cluster) {
  return std::ranges::any_of(cluster.get_voters(), [&](HostId holder) {
    const Node* holder_node = cluster.get_host(holder).get_daemon().find_node();
    if (holder_node == nullptr || cluster.find_leader().is_set()) {
      return false;
    }
    const std::vector<HostId>& voters =
        holder_node->get_raft().get_latest_configuration().configuration.voters;
    std::size_t usable_count = 0;
    std::size_t recovered_count = 0;
    for (const HostId voter : voters) {
      const Node* node = cluster.get_host(voter).get_daemon().find_node();
      usable_count +=
          node != nullptr && node->get_status().raft.trust != DiskTrust::kIncomplete ? 1 : 0;
      recovered_count += cluster.get_host(voter).is_recovered() ? 1 : 0;
    }
    const std::size_t previous_count =
        holder_node->get_raft().get_committed_configuration().configuration.voters.size();
    return usable_count < compute_cold_quorum_size(std::max(previous_count, voters.size())) &&
           2 * recovered_count <= voters.size();
  });
}

// Does what an operator would: powers hosts on, arms the cluster, starts its VMs and cancels
// removals.
// Returns a description of a host that is not in its expected state yet; else empty.
std::string repair_hosts(SimulatedCluster& cluster, const HostSet& lost_hosts) {
  const ClusterState state = cluster.get_state();
  const HostId leader = cluster.find_leader();
  std::string problem;
  cluster_pb::Command command;
  for (const Host& host : state.get_hosts()) {
    const bool is_lost = lost_hosts[host.id.get_value()];
    if (!is_lost) {
      cluster.get_host(host.id).start_processes();
    }
    if (host.is_retired) {
      command.mutable_undrain_host()->set_host(host.get_name());
    }
    if (host.state != (is_lost ? HostState::kFenced : HostState::kOnline)) {
      problem = fmt::format("host {} is {}", host.id, get_state_name(host.state));
    } else if (!is_lost && !is_operational(cluster, state, host)) {
      problem = fmt::format("host {} is online but not operational", host.id);
    }
  }
  if (state.are_vms_stopped()) {
    command.mutable_start_vms();
    problem = "the VMs are stopped";
  }
  if (state.is_disarmed()) {
    command.mutable_arm();
    problem = "the cluster is disarmed";
  }
  if (!leader.is_set()) {
    return "there is no leader";
  }
  if (command.kind_case() != cluster_pb::Command::KIND_NOT_SET) {
    cluster.submit_change(leader, command);
  }
  return problem;
}

bool is_settled(const ClusterState& state, const Vm& vm, const WriteChecker& writes) {
  if (const WriterRecord* writer = writes.find_active_writer(vm.get_name())) {
    return vm.state == VmState::kRunning && vm.is_enabled && writer->host == vm.host &&
           writer->epoch == vm.epoch;
  }
  const bool is_unplaced = vm.state == VmState::kQueued || vm.state == VmState::kWaiting;
  return (vm.state == VmState::kStopped && !vm.is_enabled) || vm.state == VmState::kError ||
         (vm.state == VmState::kQueued && !fits_on_some_host(state, vm)) ||
         (is_unplaced && is_named_by_rule(state, vm));
}

// True if a queued migration could begin without exceeding the limits that the operator has set.
bool has_idle_migration(const ClusterState& state) {
  std::map<HostId, std::size_t> outgoing_counts;
  std::map<HostId, std::size_t> incoming_counts;
  std::size_t total_count = 0;
  for (const Vm& vm : state.get_vms()) {
    if (vm.state == VmState::kMigrating && vm.migration_phase != MigrationPhase::kQueued) {
      ++outgoing_counts[vm.host];
      ++incoming_counts[vm.target_host];
      ++total_count;
    }
  }
  const cluster_pb::Settings& settings = state.get_settings();
  return total_count < std::max(1U, settings.max_migrations_per_cluster()) &&
         std::ranges::any_of(
             state.get_vms(),
             [&](const Vm& vm) {
               return vm.migration_phase == MigrationPhase::kQueued &&
                      outgoing_counts[vm.host] <
                          get_migration_slot_count(state, *state.find_host(vm.host)) &&
                      incoming_counts[vm.target_host] <
                          get_migration_slot_count(state, *state.find_host(vm.target_host));
             });
}

// Tells a rebalancing or a queue of migrations, which move one VM after the other, from a VM that
// does not settle.
class MoveTracker {
 public:
  // True if each unsettled VM began such a move within kMoveLimit, or writes while it waits in a
  // queue that has become shorter within kMoveLimit. A queue that was ever idle while the hosts
  // were operational might have ended in time, so it gets no more.
  bool has_only_serial_moves(SimulatedCluster& cluster, bool are_hosts_operational) {
    const ClusterState& state = cluster.get_state();
    const Environment& environment = cluster.get_environment();
    const TrueTime now = environment.get_time();
    const bool is_rebalancing =
        state.get_settings().auto_rebalance() ||
        state.get_data().metadata->rebalance_mode != cluster_pb::Rebalance::OFF;
    const auto is_queued = [](const Vm& vm) {
      return vm.migration_phase == MigrationPhase::kQueued;
    };
    const std::ptrdiff_t queued_count = std::ranges::count_if(state.get_vms(), is_queued);
    if (queued_count < std::exchange(queued_count_, queued_count)) {
      queue_deadline_ = now + kMoveLimit;
    }
    if (!busy_time_ || !are_hosts_operational || !has_idle_migration(state)) {
      busy_time_ = now;
    }
    was_queue_idle_ |= now > *busy_time_ + kQueueDelayLimit;
    bool has_other_cause = false;
    for (const Vm& vm : state.get_vms()) {
      Move& move = moves_[vm.id];
      if (is_queued(vm)) {
        move = {now + kMoveLimit, true};
        has_other_cause |= was_queue_idle_ || now > queue_deadline_ ||
                           environment.writes.find_active_writer(vm.get_name()) == nullptr;
      } else if (is_settled(state, vm, environment.writes)) {
        move = {now + kMoveLimit, false};
      } else {
        const bool is_aborted = vm.cause == VmCause::kMigrationAborted;
        has_other_cause |= now > move.deadline ||
                           !((is_rebalancing && (is_aborted || vm.cause == VmCause::kRebalanced)) ||
                             (move.was_queued && !was_queue_idle_ &&
                              (is_aborted || vm.cause == VmCause::kMigrated)));
      }
    }
    return !has_other_cause;
  }

 private:
  struct Move {
    TrueTime deadline{};
    bool was_queued = false;
  };

  std::map<VmId, Move> moves_;
  std::ptrdiff_t queued_count_ = 0;
  TrueTime queue_deadline_{};
  std::optional<TrueTime> busy_time_;  // When no queued migration last could have begun.
  bool was_queue_idle_ = false;
};

}  // namespace

std::string find_unsettled_vm(SimulatedCluster& cluster) {
  const ClusterState& state = cluster.get_state();
  const WriteChecker& writes = cluster.get_environment().writes;
  for (const Vm& vm : state.get_vms()) {
    if (!is_settled(state, vm, writes)) {
      return fmt::format("{} is {} and has {} writer", vm.get_name(), get_state_name(vm.state),
                         writes.find_active_writer(vm.get_name()) == nullptr ? "no" : "a");
    }
  }
  return "";
}

void settle_cluster(SimulatedCluster& cluster, const HostSet& lost_hosts, std::string_view cause) {
  const Duration rebalancing_limit =
      kP3Limit + kMoveLimit * static_cast<int>(cluster.get_state().get_vms().size());
  MoveTracker tracker;
  std::string problem;
  for (Duration elapsed{}; elapsed <= rebalancing_limit; elapsed += 1s) {
    problem = repair_hosts(cluster, lost_hosts);
    const bool may_continue =
        tracker.has_only_serial_moves(cluster, problem.empty()) && problem.empty();
    if (problem.empty()) {
      problem = find_unsettled_vm(cluster);
    }
    if (problem.empty()) {
      return;
    }
    if (elapsed >= kP3Limit && !may_continue) {
      break;
    }
    cluster.advance_time(1s);
  }
  trace_hosts(cluster);
  if (lost_hosts.none() && needs_override(cluster)) {
    throw OverrideRequired(fmt::format("P3: no leader can be elected after {}", cause));
  }
  QFENCE_REQUIRE(false, "P3: two minutes after {}, {}", cause, problem);
}

}  // namespace qfence

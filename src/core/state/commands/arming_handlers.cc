// Invariant: Host::may_be_disarmed is true whenever the host's watchdog could have received a
// disarming policy and has not confirmed a later arm. It is set by the entry that disarms, before
// any watchdog can act on it. Fenced depends on it: an expired lease proves nothing about a host
// that does not enforce its deadline.

#include <utility>

#include "core/lease/timers.h"
#include "core/state/commands/handlers.h"

namespace qfence {
namespace {

void set_disarmed(Transaction& transaction, bool is_disarmed) {
  ClusterMetadata& metadata = transaction.get_data().metadata.get_mutable();
  metadata.is_disarmed = is_disarmed;
  ++metadata.arm_generation;
  transaction.get_result().have_settings_changed = true;
  transaction.emit_event(is_disarmed ? ClusterEventKind::kClusterDisarmed
                                     : ClusterEventKind::kClusterArmed);
}

// A disarmed host may have written until just now, long after its lease and that lease's margin
// ended. So its writes in flight need a fence margin of their own.
void mark_armed(Transaction& transaction, Host& host) {
  if (std::exchange(host.may_be_disarmed, false)) {
    host.earliest_fence_ms = transaction.get_time_ms() + to_milliseconds(kFenceMargin);
  }
}

}  // namespace

Status apply_command(Transaction& transaction, const cluster_pb::Disarm& /*command*/) {
  const ClusterState& state = transaction.get_state();
  if (state.is_disarmed()) {
    return {};
  }
  set_disarmed(transaction, true);
  for (const Host& host : ChunkedTable(state.get_hosts())) {
    if (host.state == HostState::kOnline) {
      transaction.get_mutable_host(host.id).may_be_disarmed = true;
    }
  }
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::Arm& /*command*/) {
  if (transaction.get_state().is_disarmed()) {
    set_disarmed(transaction, false);
  }
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::AcknowledgeArming& command) {
  const ClusterState& state = transaction.get_state();
  const Host* current = state.find_host(HostId(command.host()));
  if (current == nullptr || current->incarnation != Incarnation(command.incarnation()) ||
      (command.generation() != state.get_arm_generation() && !command.is_abandoned())) {
    return make_error(ErrorCode::kConflict,
                      "the acknowledgement of arm generation {} by host id {} is stale",
                      command.generation(), command.host());
  }
  // The host has rebooted or killed its VMs. It needs a fence in order to join again, also while
  // the cluster is disarmed.
  if (command.is_abandoned() && current->state == HostState::kOnline &&
      state.has_feature_version(1)) {
    const HostId host_id = current->id;
    revoke_host(transaction, host_id,
                fmt::format("{}its watchdog stopped the VMs and abandoned the lease",
                            state.has_feature_version(2) ? "it restarted, or " : ""));
    mark_armed(transaction, transaction.get_mutable_host(host_id));
    return {};
  }
  const bool is_armed = command.is_abandoned() || !state.is_disarmed();
  const bool may_be_disarmed = current->may_be_disarmed && !is_armed;
  if (current->acknowledged_arm_generation == state.get_arm_generation() &&
      current->may_be_disarmed == may_be_disarmed) {
    return {};
  }
  Host& host = transaction.get_mutable_host(current->id);
  host.acknowledged_arm_generation = state.get_arm_generation();
  if (is_armed) {
    mark_armed(transaction, host);
  }
  transaction.emit_host_event(
      may_be_disarmed ? ClusterEventKind::kHostDisarmed : ClusterEventKind::kHostArmed, host.id,
      command.is_abandoned() ? "its watchdog verified that the incarnation's VMs have exited" : "");
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::ConfirmPoweredOff& command) {
  const Result<const Host*> host = resolve_host(transaction.get_state(), command.host());
  QFENCE_RETURN_IF_ERROR(host);
  const HostId host_id = (*host)->id;
  if ((*host)->state == HostState::kOnline) {
    revoke_host(transaction, host_id, "an operator confirmed that the host is powered off");
  }
  mark_armed(transaction, transaction.get_mutable_host(host_id));
  return {};
}

}  // namespace qfence

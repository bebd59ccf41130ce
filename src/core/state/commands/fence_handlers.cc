// The end of an incarnation: Fenced, and the release of its VMs. After an early Fenced the host
// stays revoked, and keeps each VM that no storage fence covers, until the plain one.

#include "base/instrumentation.h"
#include "core/state/commands/handlers.h"
#include "core/state/datastores/storage_fence.h"
#include "core/state/fence_coverage.h"
#include "core/state/rules/constraints.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

// Returns the start of the failure that a fence at the current time belongs to.
std::int64_t open_failure_window(Transaction& transaction) {
  StateData& data = transaction.get_data();
  if (data.cluster_time_ms >= data.failure_window_end_ms) {
    data.failure_window_start_ms = data.cluster_time_ms;
    data.failure_window_end_ms =
        data.cluster_time_ms + get_detection_time_ms(transaction.get_state());
  }
  return data.failure_window_start_ms;
}

void mark_fenced(Transaction& transaction, HostId host_id) {
  const ClusterState& state = transaction.get_state();
  Host& host = transaction.get_mutable_host(host_id);
  host.state = HostState::kFenced;
  host.state_since_ms = transaction.get_time_ms();
  FenceRecord& fence = host.fences.get_mutable().back();
  fence.fenced_revision = state.get_revision();
  fence.fenced_wall_time_ms = state.get_wall_time_ms();
  if (cluster_pb::HostFailure* failure =
          transaction.get_data().incidents.find_mutable_failure(host)) {
    failure->set_fenced_time_ms(transaction.get_time_ms());
  }
  transaction.emit_host_event(ClusterEventKind::kHostFenced, host_id, fence.revocation_reason);
}

// Ends the instances of `ids` on the host. Fences the host first if it has no others.
void release_vms(Transaction& transaction, HostId host_id, const std::vector<VmId>& ids) {
  const ClusterState& state = transaction.get_state();
  if (ids.size() == state.get_vm_ids(host_id).size()) {
    mark_fenced(transaction, host_id);
  }
  const std::int64_t failure_start_ms = open_failure_window(transaction);
  std::set<HostId> migration_targets;
  for (const VmId id : ids) {
    transaction.update_vm(id, [&](Vm& vm) {
      if (vm.host != host_id) {
        finish_migration_abort(vm, transaction.get_time_ms());
        return;
      }
      const bool awaits_cluster_stop = state.are_vms_stopped() && vm.is_active();
      if (state.has_feature_version(2)) {
        keep_stopped_without_ha(vm);
      }
      handle_host_fenced(vm, get_fence_io_drain_ms(state, vm), transaction.get_time_ms());
      if (awaits_cluster_stop) {
        include_in_cluster_stop(vm);
      }
      vm.queued_since_ms = failure_start_ms;
      if (vm.host.is_set()) {
        migration_targets.insert(vm.host);
      }
    });
  }
  // Each such target has become its VM's instance, and its host may have failed too.
  for (const HostId target : migration_targets) {
    release_covered_vms(transaction, target);
  }
}

Status apply_early_fence(Transaction& transaction, const cluster_pb::Fenced& command) {
  const HostId host_id(command.host());
  if (const Host& current = *transaction.get_state().find_host(host_id);
      current.short_lease.phase != ShortLeasePhase::kMarked) {
    return make_error(ErrorCode::kConflict,
                      "cannot fence host {} early: its slots are not marked, or it already is",
                      current.get_name());
  }
  Host& host = transaction.get_mutable_host(host_id);
  host.short_lease.phase = ShortLeasePhase::kExpired;
  record_host_fence(transaction, host, command);
  transaction.emit_host_event(ClusterEventKind::kShortLeaseExpired, host_id,
                              host.fences->back().revocation_reason);
  release_covered_vms(transaction, host_id);
  return {};
}

}  // namespace

void release_covered_vms(Transaction& transaction, HostId host_id) {
  const ClusterState& state = transaction.get_state();
  const Host* host = state.find_host(host_id);
  if (host == nullptr || host->short_lease.phase != ShortLeasePhase::kExpired ||
      !host->may_be_fenced(transaction.get_time_ms())) {
    return;
  }
  std::vector<VmId> ids = *host->vm_ids;
  std::erase_if(ids, [&](VmId id) {
    return find_fence_gap(state, *host, *state.find_vm(id)) != FenceGap::kNone;
  });
  if (!ids.empty() || host->vm_ids->empty()) {
    release_vms(transaction, host_id, ids);
  }
}

Status apply_command(Transaction& transaction, const cluster_pb::Fenced& command) {
  const ClusterState& state = transaction.get_state();
  const HostId host_id(command.host());
  QFENCE_RETURN_IF_ERROR(
      check_incarnation(state, host_id, Incarnation(command.incarnation()), HostState::kRevoked));
  const Host& host = *state.find_host(host_id);
  if (!host.may_be_fenced(transaction.get_time_ms())) {
    QFENCE_PROBE("fenced_refused_for_disarmed_host");
    return make_error(
        ErrorCode::kConflict,
        "cannot fence host {} at cluster_time_ms={}: may_be_disarmed={}, earliest_fence_ms={}",
        host.get_name(), transaction.get_time_ms(), host.may_be_disarmed, host.earliest_fence_ms);
  }
  if (command.is_early()) {
    return apply_early_fence(transaction, command);
  }
  if (host.short_lease.phase != ShortLeasePhase::kExpired) {
    record_host_fence(transaction, host, command);
  }
  release_vms(transaction, host_id, std::vector(*host.vm_ids));
  return {};
}

}  // namespace qfence

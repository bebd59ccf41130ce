#include <algorithm>

#include "core/state/cluster_state.h"
#include "core/state/disks/disk_records.h"

namespace qfence {
namespace {

// Returns the violated invariant, or an empty string.
std::string_view find_violation(const ClusterState& state, const Vm& vm) {
  const bool has_instance = vm.state == VmState::kStarting || vm.state == VmState::kRunning ||
                            vm.state == VmState::kStopping || vm.state == VmState::kMigrating;
  const bool is_migrating = vm.migration_phase != MigrationPhase::kNone;
  if (has_instance != vm.host.is_set() || (has_instance && vm.host == vm.target_host)) {
    return "its host does not match its state";
  }
  if (vm.epoch > vm.highest_epoch || (has_instance && !vm.epoch.is_set())) {
    return "its epoch was never assigned";
  }
  if (is_migrating && !vm.target_host.is_set()) {
    return "its migration has no target";
  }
  if (vm.state != VmState::kStopping &&
      (is_migrating != (vm.state == VmState::kMigrating) ||
       vm.target_host.is_set() != (is_migrating || vm.state == VmState::kWaiting))) {
    return "its reservation does not match its state";
  }
  if ((!vm.is_enabled && (vm.awaits_start() || (has_instance && vm.state != VmState::kStopping))) ||
      (vm.is_removed && vm.is_enabled)) {
    return "it is disabled or removed, but not stopping";
  }
  if (!has_instance && (vm.is_misplaced || vm.pending_spec)) {
    return "it has attributes of an instance, but no instance";
  }
  for (const HostId id : {vm.host, vm.target_host}) {
    if (id.is_set() && !std::ranges::binary_search(state.get_vm_ids(id), vm.id)) {
      return "its host has no reservation for it";
    }
  }
  return find_disk_violation(state, vm);
}

std::string_view find_short_lease_violation(const Host& host) {
  const ShortLeaseRecord& record = host.short_lease;
  if (record.phase != ShortLeasePhase::kDisabled &&
      (!record.generation.is_set() || record.length_ms == 0 || record.stores->empty())) {
    return "its short lease lacks a generation, a length or a slot";
  }
  if (record.phase >= ShortLeasePhase::kMarked && host.state < HostState::kRevoked) {
    return "its slots are marked, but it is not revoked";
  }
  return {};
}

std::string_view find_violation(const ClusterState& state, const Host& host) {
  Resources total;
  for (const VmId id : *host.vm_ids) {
    const Vm* vm = state.find_vm(id);
    if (vm == nullptr || (vm->host != host.id && vm->target_host != host.id)) {
      return "it has a leaked reservation";
    }
    total += vm->get_reserved_size(host.id);
  }
  if (total != host.reserved) {
    return "its reservations do not add up";
  }
  if (!host.reserved.fits_in(host.capacity)) {
    return "it is overcommitted";
  }
  const bool may_hold_lease = host.state == HostState::kOnline || host.state == HostState::kRevoked;
  if (!may_hold_lease && (!host.vm_ids->empty() || host.may_be_disarmed)) {
    return "it is fenced or new, but may run a VM";
  }
  const bool was_revoked = host.state == HostState::kRevoked || host.state == HostState::kFenced;
  if ((was_revoked && host.fences->empty()) ||
      host.incarnation.is_set() == (host.state == HostState::kNew)) {
    return "its incarnation does not match its state";
  }
  return find_short_lease_violation(host);
}

template <typename Record>
Status check_records(const ClusterState& state, std::string_view kind,
                     const ChunkedTable<Record>& records) {
  for (const Record& record : records) {
    if (const std::string_view violation = find_violation(state, record); !violation.empty()) {
      return make_error(ErrorCode::kCorruptData, "{} {} in state {}: {}", kind, record.get_name(),
                        get_state_name(record.state), violation);
    }
  }
  return {};
}

}  // namespace

Status ClusterState::check_invariants() const {
  QFENCE_RETURN_IF_ERROR(check_records(*this, "VM", data_.vms));
  return check_records(*this, "host", data_.hosts);
}

}  // namespace qfence

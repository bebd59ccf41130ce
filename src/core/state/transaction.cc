#include "core/state/transaction.h"

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "core/state/disks/disk_records.h"
#include "core/state/guests/block_service_disks.h"
#include "core/state/readiness/readiness.h"
#include "core/state/rules/resource_pools.h"
#include "core/state/validation.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

void remove_reservation(StateData& data, HostId host_id, VmId vm_id, const Resources& size) {
  Host& host = data.hosts.get_mutable(host_id.get_value());
  host.reserved -= size;
  std::vector<VmId>& vm_ids = host.vm_ids.get_mutable();
  vm_ids.erase(std::ranges::lower_bound(vm_ids, vm_id));
}

void add_reservation(StateData& data, HostId host_id, const Vm& vm) {
  Host& host = data.hosts.get_mutable(host_id.get_value());
  host.reserved += vm.get_reserved_size(host_id);
  std::vector<VmId>& vm_ids = host.vm_ids.get_mutable();
  vm_ids.insert(std::ranges::lower_bound(vm_ids, vm.id), vm.id);
}

void set_state_membership(StateData& data, VmState state, VmId id, bool is_member) {
  const auto state_index = static_cast<std::size_t>(state);
  data.vm_ids_by_state[state_index].set_membership(id, is_member);
  std::size_t& vm_count = data.vm_counts[state_index];
  vm_count = is_member ? vm_count + 1 : vm_count - 1;
}

void count_size(StateData& data, const Resources& size, bool is_enabled, int change) {
  if (is_enabled) {
    auto& vm_counts = data.vm_counts_by_size.get_mutable();
    vm_counts[size] += change;
    if (vm_counts[size] == 0) {
      vm_counts.erase(size);
    }
  }
}

void add_reservations(StateData& data, const Vm& vm) {
  for (const HostId host : {vm.host, vm.target_host}) {
    if (host.is_set()) {
      add_reservation(data, host, vm);
    }
  }
}

// Invariant: a VM has a host exactly while it has an instance, its epoch never decreases, and an
// instance on another host has a higher one. The storage would otherwise admit an older instance.
void check_vm_transition(HostId previous_host, Epoch previous_epoch, const Vm& vm) {
  const bool has_instance = vm.state >= VmState::kStarting && vm.state <= VmState::kMigrating;
  QFENCE_CHECK(has_instance == vm.host.is_set(), "VM {}: state={} contradicts host={}",
               vm.get_name(), get_state_name(vm.state), vm.host);
  QFENCE_CHECK(previous_epoch <= vm.epoch && vm.epoch <= vm.highest_epoch,
               "VM {}: epoch={} must be between previous_epoch={} and highest_epoch={}",
               vm.get_name(), vm.epoch, previous_epoch, vm.highest_epoch);
  const bool is_new_instance = has_instance && vm.host != previous_host;
  QFENCE_CHECK(!is_new_instance || vm.epoch > previous_epoch,
               "VM {}: the instance on host={} reuses epoch={}", vm.get_name(), vm.host, vm.epoch);
}

// A return ends when the VM runs on its home, or fails to start there. One that the home's fence
// interrupts is repeated.
bool has_return_ended(VmState previous_state, HostId previous_host, const Vm& vm) {
  if (vm.host == vm.drained_from) {
    return vm.state == VmState::kRunning && previous_state != VmState::kRunning;
  }
  return previous_host == vm.drained_from && previous_state == VmState::kStarting &&
         vm.cause != VmCause::kHostFenced;
}

// Everything that is indexed about a record, except its name and its definitions.
void set_status_membership(StateData& data, const Vm& vm, bool is_member) {
  set_state_membership(data, vm.state, vm.id, is_member);
  data.misplaced_vm_ids.set_membership(vm.id, is_member && vm.is_misplaced);
  data.drained_vm_ids.set_membership(vm.id, is_member && vm.drained_from.is_set());
  count_size(data, vm.get_size(), vm.is_enabled, is_member ? 1 : -1);
  for (const HostId host : {vm.host, vm.target_host}) {
    if (host.is_set() && is_member) {
      add_reservation(data, host, vm);
    } else if (host.is_set()) {
      remove_reservation(data, host, vm.id, vm.get_reserved_size(host));
    }
  }
}

// What set_status_membership() reads.
auto get_indexed_status(const Vm& vm) {
  return std::tuple(vm.state, vm.is_misplaced, vm.drained_from.is_set(), vm.is_enabled, vm.host,
                    vm.target_host, vm.get_size(), vm.get_reserved_size(vm.target_host));
}

bool has_equal_summaries(const Vm& vm, const SpecPointer& spec, const SpecPointer& pending_spec) {
  return vm.spec->has_equal_summary(*spec) &&
         vm.get_latest_spec().has_equal_summary(pending_spec ? *pending_spec : *spec);
}

void set_claim_membership(StateData& data, VmId id, const VmDefinitions& definitions,
                          bool is_member) {
  const auto change_claims = is_member ? &DiskClaims::add_claims : &DiskClaims::remove_claims;
  (data.disk_claims.*change_claims)(id, definitions.current.summary->claims);
  if (definitions.latest.summary != definitions.current.summary) {
    (data.disk_claims.*change_claims)(id, definitions.latest.summary->claims);
  }
}

void index_definitions(StateData& data, const Vm& vm) {
  set_claim_membership(data, vm.id, data.definition_index.get_definitions(vm.id), false);
  data.definition_index.index_vm(vm);
  const VmDefinitions& definitions = data.definition_index.get_definitions(vm.id);
  set_claim_membership(data, vm.id, definitions, true);
  data.datastore_table.index_vm(vm.id, definitions);
}

}  // namespace

void store_vm_record(StateData& data, Vm vm) {
  const Vm* previous = data.vms.find(vm.id.get_value());
  if (previous == nullptr) {
    data.vm_ids.get_mutable(vm.get_name()) = vm.id;
    set_status_membership(data, vm, true);
  } else if (get_indexed_status(*previous) != get_indexed_status(vm)) {
    set_status_membership(data, *previous, false);
    set_status_membership(data, vm, true);
  }
  if (previous == nullptr || !has_equal_summaries(vm, previous->spec, previous->pending_spec)) {
    index_definitions(data, vm);
  }
  const std::size_t index = vm.id.get_value();
  data.vms.assign(index, std::move(vm));
}

void erase_vm(StateData& data, const Vm& vm) {
  data.vm_ids.erase(vm.get_name());
  set_claim_membership(data, vm.id, data.definition_index.get_definitions(vm.id), false);
  set_status_membership(data, vm, false);
  data.datastore_table.erase_vm(vm.id);
  data.definition_index.erase_vm(vm.id);
  data.vms.erase(vm.id.get_value());
}

VmId Transaction::insert_vm(SpecPointer spec) {
  data_.last_vm_id = data_.last_vm_id.get_next();
  Vm vm;
  vm.id = data_.last_vm_id;
  vm.spec = std::move(spec);
  vm.origin = vm.spec->adopt_host().empty() ? InstanceOrigin::kLaunch : InstanceOrigin::kAdoption;
  vm.highest_epoch = data_.epoch_floor;
  vm.io_drain_end_ms = data_.io_drain_floor_ms;
  store_vm_record(data_, std::move(vm));
  return data_.last_vm_id;
}

Host& Transaction::get_mutable_host(HostId id) {
  result_.changed_hosts.push_back(id);
  return data_.hosts.get_mutable(id.get_value());
}

void Transaction::emit_event(ClusterEventKind kind, std::string_view detail) {
  append_event({.kind = kind, .detail = std::string(detail)});
}

void Transaction::emit_host_event(ClusterEventKind kind, HostId id, std::string_view detail) {
  const Host& host = *state_.find_host(id);
  append_event({.kind = kind,
                .host = host.get_name(),
                .incarnation = host.incarnation,
                .detail = std::string(detail)});
}

void Transaction::emit_vm_event(ClusterEventKind kind, const Vm& vm, std::string_view detail) {
  const Host* host = state_.find_host(vm.get_assigned_host());
  append_event({.kind = kind,
                .host = host != nullptr ? host->get_name() : "",
                .vm = vm.get_name(),
                .state = vm.get_reported_state(),
                .cause = vm.cause,
                .epoch = vm.epoch,
                .detail = std::string(detail)});
}

void Transaction::append_event(ClusterEvent event) {
  event.revision = data_.revision;
  event.wall_time_ms = data_.wall_time_ms;
  result_.events.push_back(std::move(event));
}

void Transaction::finish_vm_update(const Assignment& previous, Vm& vm) {
  const bool is_new = vm.version == 0;
  ++vm.version;
  std::optional<VmDefinitions> previous_definitions;
  if (vm.spec != previous.spec || vm.pending_spec != previous.pending_spec) {
    if (!has_equal_summaries(vm, previous.spec, previous.pending_spec)) {
      previous_definitions = data_.definition_index.get_definitions(vm.id);
      data_.definition_index.index_vm(vm);
    }
    // The reservation was checked for the previous definition.
    if (vm.state == VmState::kWaiting &&
        !find_exhausted_pool(state_, {&vm.id, 1}, *state_.find_host(vm.target_host)).empty()) {
      release_target(vm);
    }
  }
  if (state_.has_feature_version(2)) {
    fit_target_to_latest_spec(previous, vm);
    if (vm.state == VmState::kRunning && (previous.state != vm.state || vm.spec != previous.spec) &&
        (vm.spec->libvirt_xml().empty() || !state_.has_feature_version(3))) {
      record_opened_exports(data_.definition_index, vm);
    }
  }
  check_vm_transition(previous.host, previous.epoch, vm);
  result_.changed_vms.push_back(vm.id);
  update_reservations(previous, vm);
  if (previous_definitions) {
    update_disk_claims(previous, *previous_definitions, vm);
  }
  if (state_.has_feature_version(3)) {
    const bool is_same_instance =
        vm.host.is_set() && vm.host == previous.host && vm.epoch == previous.epoch;
    // Only a report of the guest changes the XML of an instance.
    const bool has_followed_guest = is_same_instance && !vm.spec->has_equal_summary(*previous.spec);
    update_disk_records(
        data_, vm,
        {.has_new_definition = is_new || previous_definitions,
         .has_instance_ended = previous.host.is_set() && !is_same_instance,
         .has_followed_guest = has_followed_guest,
         .has_begun_running = vm.state == VmState::kRunning && previous.state != vm.state});
  }
  data_.misplaced_vm_ids.set_membership(vm.id, vm.is_misplaced);
  if (!vm.is_enabled) {
    vm.clear_drain_sources();
  } else if (state_.has_feature_version(2) && has_return_ended(previous.state, previous.host, vm)) {
    vm.drained_from = {};
  }
  data_.drained_vm_ids.set_membership(vm.id, vm.drained_from.is_set());
  if (vm.get_size() != previous.size || vm.is_enabled != previous.is_enabled) {
    count_size(data_, previous.size, previous.is_enabled, -1);
    count_size(data_, vm.get_size(), vm.is_enabled, 1);
  }
  if (vm.state != previous.state) {
    set_state_membership(data_, previous.state, vm.id, false);
    set_state_membership(data_, vm.state, vm.id, true);
  }
  const HostId previous_host = previous.host.is_set() ? previous.host : previous.target_host;
  if (is_new || vm.get_reported_state() != previous.reported_state || vm.epoch != previous.epoch ||
      vm.get_assigned_host() != previous_host) {
    record_transition(vm);
  }
  if (state_.has_feature_version(3)) {
    update_readiness({*previous.spec, previous.running_since_ms, previous.origin}, vm,
                     data_.cluster_time_ms);
  }
  // Only a live migration keeps running_since_ms.
  if (state_.has_feature_version(3) && vm.is_enabled && vm.failure_id == 0 &&
      previous.running_since_ms != 0 && previous.state != VmState::kStopping &&
      (vm.state == VmState::kStopping || vm.running_since_ms == 0)) {
    record_vm_outage(*this, vm, *state_.find_host(previous.host));
  }
  if (vm.failure_id != 0 || vm.unready_failure_id != 0) {
    update_incidents(*this, vm);
  }
  if (vm.is_removed && !vm.get_assigned_host().is_set()) {
    delete_vm(vm);
  }
}

// The destination of a relocation launches the latest definition, so it must hold that one.
void Transaction::fit_target_to_latest_spec(const Assignment& previous, Vm& vm) {
  const bool is_relocating = vm.target_host.is_set() && vm.migration_phase == MigrationPhase::kNone;
  if (is_relocating && (vm.pending_spec || vm.reserves_latest_size)) {
    const Host& target = *state_.find_host(vm.target_host);
    const Resources available =
        target.get_free_resources() +
        (previous.target_host == target.id ? previous.target_size : Resources());
    if (!vm.get_latest_size().fits_in(available) ||
        !find_exhausted_pool(state_, {&vm.id, 1}, target, true).empty()) {
      release_target(vm);
    }
  }
  vm.reserves_latest_size = is_relocating && vm.target_host.is_set() && vm.pending_spec;
}

void Transaction::update_reservations(const Assignment& previous, const Vm& vm) {
  if (vm.host == previous.host && vm.target_host == previous.target_host &&
      vm.get_size() == previous.size &&
      vm.get_reserved_size(vm.target_host) == previous.target_size) {
    return;
  }
  for (const HostId host : {previous.host, previous.target_host}) {
    if (host.is_set()) {
      remove_reservation(data_, host, vm.id,
                         host == previous.host ? previous.size : previous.target_size);
    }
  }
  add_reservations(data_, vm);
}

void Transaction::update_disk_claims(const Assignment& previous,
                                     const VmDefinitions& previous_definitions, Vm& vm) {
  const VmDefinitions& definitions = data_.definition_index.get_definitions(vm.id);
  data_.datastore_table.index_vm(vm.id, definitions);
  set_claim_membership(data_, vm.id, previous_definitions, false);
  set_claim_membership(data_, vm.id, definitions, true);
  if (definitions.current.summary->collect_writable_disks() ==
      previous_definitions.current.summary->collect_writable_disks()) {
    return;
  }
  data_.datastore_table.instances.erase(vm.id.get_value());
  // After a snapshot or a hot-plug, the instance keeps its epoch, and a migration its target's.
  if (vm.host.is_set() && vm.host == previous.host && vm.epoch == previous.epoch) {
    raise_disk_floors(vm);
    vm.highest_epoch =
        vm.migration_phase == MigrationPhase::kNone ? data_.epoch_floor : vm.highest_epoch;
    return;
  }
  // An instance in vm.host was assigned by this update.
  const Epoch epoch_floor = data_.epoch_floor;
  raise_disk_floors(vm);
  vm.io_drain_end_ms = data_.io_drain_floor_ms;
  vm.highest_epoch = data_.epoch_floor;
  if (vm.host.is_set()) {
    vm.epoch = vm.highest_epoch = std::max(vm.epoch, epoch_floor.get_next());
  }
}

void Transaction::raise_disk_floors(const Vm& vm) {
  data_.epoch_floor = std::max(data_.epoch_floor, vm.highest_epoch);
  data_.io_drain_floor_ms = std::max(data_.io_drain_floor_ms, vm.io_drain_end_ms);
}

void Transaction::record_transition(Vm& vm) {
  vm.state_since_ms = data_.cluster_time_ms;
  vm.overdue_detail = {};
  vm.append_transition({data_.revision, data_.wall_time_ms, vm.get_assigned_host(), vm.epoch,
                        vm.get_reported_state(), vm.cause});
  emit_vm_event(ClusterEventKind::kVmChanged, vm, *vm.failure_detail);
}

void Transaction::delete_vm(const Vm& vm) {
  emit_vm_event(ClusterEventKind::kVmRemoved, vm, *vm.failure_detail);
  const bool is_released = vm.guest_status->is_release_requested();
  if (const cluster_pb::VmDisks& disks = data_.disk_table.get_disks(vm.id);
      is_released || std::ranges::any_of(disks.images(), is_superseded)) {
    store_retired_disks(data_, disks, is_released);
  } else {
    data_.disk_table.erase_record(vm.id);
  }
  raise_disk_floors(vm);
  erase_vm(data_, vm);
}

Result<const Vm*> resolve_vm(const ClusterState& state, std::string_view name) {
  if (const Vm* vm = state.find_vm(name)) {
    return vm;
  }
  return make_error(ErrorCode::kNotFound, "VM \"{}\" does not exist",
                    sanitize_text(name, kMaxNameLength));
}

Result<const Host*> resolve_host(const ClusterState& state, std::string_view name) {
  if (const Host* host = state.find_host(name)) {
    return host;
  }
  return make_error(ErrorCode::kNotFound, "host \"{}\" does not exist",
                    sanitize_text(name, kMaxNameLength));
}

Result<std::set<HostId>> resolve_selectors(const ClusterState& state,
                                           const std::set<std::string>& selectors) {
  std::set<HostId> ids;
  for (const std::string& selector : selectors) {
    bool is_known = false;
    for (const Host& host : state.get_hosts()) {
      if (!selector.empty() && (host.get_name() == selector || host.spec->rack() == selector)) {
        ids.insert(host.id);
        is_known = true;
      }
    }
    if (!is_known) {
      return make_error(ErrorCode::kNotFound, "\"{}\" is neither a host nor a rack",
                        sanitize_text(selector, kMaxNameLength));
    }
  }
  return ids;
}

Status check_incarnation(const ClusterState& state, HostId host_id, Incarnation incarnation,
                         HostState expected_state) {
  const Host* host = state.find_host(host_id);
  if (host == nullptr || host->incarnation != incarnation || host->state != expected_state) {
    return make_error(ErrorCode::kConflict, "incarnation {} of host id {} is not {}", incarnation,
                      host_id, get_state_name(expected_state));
  }
  return {};
}

}  // namespace qfence

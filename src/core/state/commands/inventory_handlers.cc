// Adding, changing and removing VM definitions.

#include <optional>
#include <ranges>
#include <unordered_set>

#include "base/text.h"
#include "core/state/active_disk_list.h"
#include "core/state/commands/handlers.h"
#include "core/state/commands/webhook_handlers.h"
#include "core/state/datastores/datastore_handlers.h"
#include "core/state/datastores/slot_volume.h"
#include "core/state/disks/disk_replacement.h"
#include "core/state/guests/guest_status.h"
#include "core/state/migration/local_disk_pins.h"
#include "core/state/validation.h"
#include "core/state/vm_lifecycle.h"
#include "core/state/vm_selection.h"
#include "formats/domain_xml/live_devices.h"

namespace qfence {
namespace {

using cluster_pb::VmSpec;
using NameSet = std::unordered_set<std::string_view>;

// About 10 ms of parsing.
constexpr std::size_t kSummaryRefreshCount = 100;

struct VmChange {
  VmId id;  // Unset for a new VM.
  SpecPointer spec;
  std::optional<bool> enabled;
};

std::optional<bool> take_enabled(VmSpec& spec) {
  const auto enabled = spec.has_enabled() ? std::optional(spec.enabled()) : std::nullopt;
  spec.clear_enabled();
  return enabled;
}

// Parses libvirt_xml, unless the VM already has this domain.
VmChange make_vm_change(const ClusterState& state, VmSpec spec) {
  const std::optional<bool> enabled = take_enabled(spec);
  const Vm* vm = state.find_vm(spec.name());
  spec = fill_vm_defaults(std::move(spec));
  return vm == nullptr ? VmChange{{}, StoredSpec::create(std::move(spec)), enabled}
                       : VmChange{vm->id,
                                  StoredSpec::create(std::move(spec),
                                                     {vm->pending_spec.get(), vm->spec.get()}),
                                  enabled};
}

NameSet collect_selectors(const ClusterState& state) {
  NameSet selectors = {"all"};
  for (const Host& host : state.get_hosts()) {
    if (!host.spec->is_witness()) {
      selectors.insert({host.get_name(), host.spec->rack()});
    }
  }
  return selectors;
}

Status check_definition(const ClusterState& state, const VmChange& change, bool is_create_only,
                        const NameSet& selectors) {
  const StoredSpec& spec = *change.spec;
  QFENCE_RETURN_IF_ERROR(check_pause_mode(state, state.get_settings(), spec));
  const Vm* existing = state.find_vm(change.id);
  if (existing != nullptr && existing->is_removed) {
    return make_error(ErrorCode::kConflict,
                      "VM {} is being removed; add it again once its stop is confirmed",
                      spec.name());
  }
  if (existing != nullptr && is_create_only) {
    return make_error(ErrorCode::kConflict, "VM {} already exists", spec.name());
  }
  // The VM would keep running, and fail only at its next start, such as a failover.
  if (existing != nullptr && spec.libvirt_xml().empty() &&
      !existing->get_latest_spec().libvirt_xml().empty()) {
    return make_error(ErrorCode::kConflict,
                      "VM {} is a libvirt guest, but its new definition has no libvirt_xml; edit "
                      "the output of `qfence vm export`, or use `qfence vm set`",
                      spec.name());
  }
  if (existing != nullptr && state.has_feature_version(2) && existing->host.is_set() &&
      existing->spec->libvirt_xml().empty() && !spec.adopt_host().empty() &&
      spec.adopt_host() != existing->spec->adopt_host()) {
    return make_error(ErrorCode::kConflict,
                      "VM {} already runs, so it cannot adopt a domain; omit adopt_host, or remove "
                      "the VM and add it again",
                      spec.name());
  }
  if (existing != nullptr && state.has_feature_version(1) && !state.has_feature_version(3) &&
      !awaits_adoption(state, *existing) && !spec.has_equal_xml(existing->get_latest_spec())) {
    if (const Status status =
            check_replacement(existing->get_latest_spec().libvirt_xml(), spec.libvirt_xml(),
                              spec.name(), get_device_rules(state));
        !status) {
      return make_error(ErrorCode::kConflict, "VM {}: {}", spec.name(), status.error().message);
    }
  }
  for (const std::string& selector : spec.initial_hosts()) {
    if (existing == nullptr && !selectors.contains(selector)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "VM {}: initial_hosts entry \"{}\" is neither a host nor a rack",
                        spec.name(), selector);
    }
  }
  return {};
}

Result<std::vector<VmChange>> prepare_vm_changes(const ClusterState& state,
                                                 const cluster_pb::ApplyVms& command) {
  if (command.prune() && command.vms().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "prune with an inventory of no VMs would remove every VM");
  }
  const bool has_selectors = std::ranges::any_of(command.vms(), &VmSpec::initial_hosts_size);
  const NameSet selectors = has_selectors ? collect_selectors(state) : NameSet();
  const std::uint64_t last_vm_id = state.get_data().last_vm_id.get_value() + command.vms_size();
  QFENCE_RETURN_IF_ERROR(validate_range("number of VMs ever added", last_vm_id, 0, kMaxId));
  NameSet host_names;
  for (const cluster_pb::HostLabels& host : command.hosts()) {
    if (!host_names.insert(host.name()).second) {
      return make_error(ErrorCode::kInvalidArgument, "host {} is defined twice",
                        sanitize_text(host.name(), kMaxNameLength));
    }
  }
  NameSet names;
  std::size_t vm_count = state.get_vms().size();
  std::vector<VmChange> changes;
  for (const VmSpec& spec : command.vms()) {
    QFENCE_RETURN_IF_ERROR(validate_vm_spec(spec));
    const VmChange& change = changes.emplace_back(make_vm_change(state, spec));
    QFENCE_RETURN_IF_ERROR(check_definition(state, change, command.create_only(), selectors));
    if (!names.insert(spec.name()).second) {
      return make_error(ErrorCode::kInvalidArgument, "VM {} is defined twice", spec.name());
    }
    vm_count += change.id.is_set() ? 0 : 1;
    if (vm_count > kMaxVmCount) {
      return make_error(ErrorCode::kTooLarge, "cannot add VM {}: the limit is {} VMs", spec.name(),
                        kMaxVmCount);
    }
  }
  return changes;
}

Status check_disk_claims(const ClusterState& state, const Vm* vm, const StoredSpec& spec) {
  if (vm != nullptr && state.has_feature_version(3) &&
      spec.has_equal_domain(vm->get_latest_spec())) {
    return {};
  }
  for (const WritableDisk& disk : spec.get_summary()->claims) {
    QFENCE_RETURN_IF_ERROR(check_disk_is_no_slot_volume(state, disk.identity));
    if (const Vm* other = find_conflicting_vm(state, vm != nullptr ? vm->id : VmId(), disk)) {
      return make_error(ErrorCode::kConflict, "VM {}: {}", spec.name(),
                        make_disk_conflict(disk, other->get_name()).value().message);
    }
  }
  return {};
}

// An instance keeps its size and domain definition; the other fields apply at once.
void replace_spec(Vm& vm, const SpecPointer& spec) {
  const Resources reserved_size = vm.get_size();
  if (vm.host.is_set() && !vm.spec->has_equal_domain(*spec)) {
    VmSpec fields = spec->get_fields();
    fields.set_memory_mib(vm.spec->memory_mib());
    fields.set_vcpus(vm.spec->vcpus());
    fields.set_storage_enforces_epochs(vm.spec->storage_enforces_epochs());
    vm.spec = vm.spec->replace_fields(std::move(fields));
    vm.pending_spec = spec;
  } else {
    vm.spec = spec;
    vm.pending_spec = nullptr;
  }
  if (!vm.get_size().fits_in(reserved_size)) {
    release_target(vm);
  }
}

Status change_vm(Transaction& transaction, const Vm& existing, SpecPointer stored,
                 std::optional<bool> enabled) {
  if (transaction.get_state().has_feature_version(2) &&
      !stored->has_equal_xml(existing.get_latest_spec())) {
    VmSpec revised = stored->make_message();
    QFENCE_RETURN_IF_ERROR(keep_device_revision(transaction.get_state(), existing, revised));
    stored = StoredSpec::create(std::move(revised),
                                {existing.pending_spec.get(), existing.spec.get(), stored.get()});
  }
  const StoredSpec& spec = *stored;
  const VmId id = existing.id;
  const bool is_toggled = enabled && *enabled != existing.is_enabled;
  // A corrected definition must not leave the error of the previous one.
  const bool is_retry =
      existing.state == VmState::kError && existing.is_enabled && !is_toggled &&
      transaction.get_state().has_feature_version(1) &&
      (!spec.has_equal_xml(*existing.spec) || get_spec_size(spec) != existing.get_size());
  const bool is_new_adoption = transaction.get_state().has_feature_version(2) &&
                               !existing.host.is_set() && !spec.adopt_host().empty() &&
                               spec.adopt_host() != existing.spec->adopt_host();
  const bool is_enabled = existing.is_enabled != is_toggled;
  if (const StoredSpec& latest = existing.get_latest_spec();
      !spec.has_equal_xml(latest) ||
      spec.get_fields().SerializeAsString() != latest.get_fields().SerializeAsString()) {
    const ClusterState& state = transaction.get_state();
    const bool was_pinned = has_local_disk_pins(state) && uses_pinned_directory(state, existing);
    transaction.update_vm(id, [&](Vm& vm) { replace_spec(vm, stored); });
    if (was_pinned) {
      transfer_local_disk_pin(state, transaction.get_data().vms.get_mutable(id.get_value()));
    }
  }
  if (is_new_adoption) {
    transaction.update_vm(id, [](Vm& vm) { vm.origin = InstanceOrigin::kAdoption; });
  }
  if (is_retry || ((is_toggled || is_new_adoption) && is_enabled)) {
    return activate_vm(transaction, id, VmCause::kEnabled);
  }
  if (is_toggled) {
    transaction.update_vm(id, [](Vm& vm) { disable_vm(vm, VmCause::kDisabled); });
  }
  return {};
}

Status create_vm(Transaction& transaction, SpecPointer stored, bool is_enabled) {
  const VmId id = transaction.insert_vm(std::move(stored));
  if (is_enabled) {
    return activate_vm(transaction, id, VmCause::kAdded);
  }
  transaction.update_vm(id, [](Vm& vm) { disable_vm(vm, VmCause::kAdded); });
  return {};
}

Status store_vm(Transaction& transaction, const VmChange& change, bool replace_disks) {
  const ClusterState& state = transaction.get_state();
  const Vm* existing = state.find_vm(change.id);
  QFENCE_RETURN_IF_ERROR(check_disk_claims(state, existing, *change.spec));
  const Result<std::set<std::string>> confirmed_sources =
      check_disk_replacement(state, existing, *change.spec, replace_disks);
  if (!confirmed_sources) {
    return make_error(ErrorCode::kConflict, "VM {}: {}", change.spec->name(),
                      confirmed_sources.error().message);
  }
  QFENCE_RETURN_IF_ERROR(existing != nullptr
                             ? change_vm(transaction, *existing, change.spec, change.enabled)
                             : create_vm(transaction, change.spec, change.enabled.value_or(true)));
  StateData& data = transaction.get_data();
  confirm_images(data, change.id.is_set() ? change.id : data.last_vm_id, *confirmed_sources);
  return {};
}

// Of `command`, it reads the rules and the flags.
Status store_vms_and_rules(Transaction& transaction, const std::vector<VmChange>& changes,
                           const cluster_pb::ApplyVms& command) {
  const ClusterState& state = transaction.get_state();
  bool affects_rules = !command.rules().empty();
  for (const VmChange& change : changes) {
    affects_rules = affects_rules ||
                    state.get_rule_set().is_affected_by(state.find_vm(change.id), *change.spec);
    QFENCE_RETURN_IF_ERROR(store_vm(transaction, change, command.replace_disks()));
  }
  return affects_rules ? merge_rules(transaction, {command.rules().begin(), command.rules().end()},
                                     command.create_only())
                       : Status();
}

Status replace_labels(Transaction& transaction, const cluster_pb::HostLabels& labels) {
  const Result<const Host*> host = resolve_host(transaction.get_state(), labels.name());
  QFENCE_RETURN_IF_ERROR(host);
  if (std::ranges::equal((*host)->spec->labels(), labels.labels())) {
    return {};
  }
  const HostId id = (*host)->id;
  const auto spec = std::make_shared<cluster_pb::HostSpec>(*(*host)->spec);
  *spec->mutable_labels() = labels.labels();
  QFENCE_RETURN_IF_ERROR(validate_host_spec(*spec));
  transaction.get_mutable_host(id).spec = spec;
  transaction.emit_host_event(ClusterEventKind::kSettingsChanged, id, labels.ShortDebugString());
  return {};
}

Status apply_definitions(Transaction& transaction, const cluster_pb::ApplyVms& command,
                         const std::vector<VmChange>& changes) {
  const ClusterState previous_state = transaction.get_state();
  QFENCE_RETURN_IF_ERROR(
      remove_vms(transaction, list_pruned_vms(transaction.get_state(), command)));
  for (const cluster_pb::HostLabels& labels : command.hosts()) {
    QFENCE_RETURN_IF_ERROR(replace_labels(transaction, labels));
  }
  if (command.has_webhook() &&
      (command.webhook().url().empty() ||
       command.webhook().url() != transaction.get_data().metadata->webhook.url())) {
    QFENCE_RETURN_IF_ERROR(apply_command(transaction, command.webhook()));
  }
  for (const cluster_pb::DatastoreSpec& spec : command.datastores()) {
    QFENCE_RETURN_IF_ERROR(define_datastore(transaction, spec, command.create_only()));
  }
  QFENCE_RETURN_IF_ERROR(store_vms_and_rules(transaction, changes, command));
  // Only now, so that one inventory can rename a label in the hosts and in their rules.
  return command.hosts().empty() ? Status() : recheck_location_rules(transaction, previous_state);
}

}  // namespace

Status apply_command(Transaction& transaction, const cluster_pb::ApplyVms& command) {
  const Result<std::vector<VmChange>> changes =
      prepare_vm_changes(transaction.get_state(), command);
  QFENCE_RETURN_IF_ERROR(changes);
  // Disks, adoptions and rules are checked against the changed state, so a refusal rolls back.
  return transaction.apply_atomically(
      [&] { return apply_definitions(transaction, command, *changes); });
}

Status edit_vms(Transaction& transaction, const cluster_pb::ChangeVms& command,
                const std::vector<VmId>& ids) {
  const ClusterState& state = transaction.get_state();
  std::vector<VmChange> changes;
  changes.reserve(ids.size());
  for (const VmId id : ids) {
    const StoredSpec& latest = state.find_vm(id)->get_latest_spec();
    VmSpec fields = make_changed_fields(*state.find_vm(id), command);
    QFENCE_RETURN_IF_ERROR(validate_vm_fields(fields));
    QFENCE_RETURN_IF_ERROR(validate_vm_kind(fields, !latest.libvirt_xml().empty()));
    const std::optional<bool> enabled = take_enabled(fields);
    changes.push_back({id, latest.replace_fields(std::move(fields)), enabled});
    QFENCE_RETURN_IF_ERROR(check_definition(state, changes.back(), false, {}));
  }
  return store_vms_and_rules(transaction, changes, {});
}

Status apply_command(Transaction& transaction, const cluster_pb::RefreshSummaries& /*command*/) {
  const std::vector<VmId> ids =
      transaction.get_data().definition_index.get_outdated_vms().list_ids();
  for (const VmId id : ids | std::views::take(kSummaryRefreshCount)) {
    transaction.update_vm(id, [](Vm& vm) {
      vm.spec = vm.spec->refresh_summary();
      vm.pending_spec = vm.pending_spec ? vm.pending_spec->refresh_summary() : nullptr;
    });
  }
  return {};
}

Status remove_vms(Transaction& transaction, const std::vector<VmId>& ids) {
  // Without its tags, a VM leaves the rules that name them.
  const ClusterState& state = transaction.get_state();
  const auto is_named_by_rule = [&](const std::string& tag) {
    return state.get_rule_set().tags.contains(tag);
  };
  for (const VmId id : ids) {
    // One without a host is deleted below.
    if (const Vm& current = *state.find_vm(id);
        current.get_assigned_host().is_set()
            ? !current.spec->tags().empty()
            : std::ranges::any_of(current.spec->tags(), is_named_by_rule)) {
      VmSpec fields = current.get_latest_spec().get_fields();
      fields.clear_tags();
      const SpecPointer spec = current.get_latest_spec().replace_fields(std::move(fields));
      transaction.update_vm(id, [&](Vm& vm) { replace_spec(vm, spec); });
    }
  }
  QFENCE_RETURN_IF_ERROR(remove_vms_from_rules(transaction, ids));
  for (const VmId id : ids) {
    transaction.update_vm(id, [](Vm& vm) {
      disable_vm(vm, VmCause::kRemoved);
      vm.is_removed = true;
    });
  }
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::RemoveVm& command) {
  const Result<const Vm*> current = resolve_vm(transaction.get_state(), command.vm());
  QFENCE_RETURN_IF_ERROR(current);
  return remove_vms(transaction, {(*current)->id});
}

}  // namespace qfence

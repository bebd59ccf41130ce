// Adding, changing and removing VM definitions.

#include <google/protobuf/util/message_differencer.h>

#include <optional>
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
using SpecPointer = std::shared_ptr<const VmSpec>;
using NameSet = std::unordered_set<std::string_view>;

NameSet collect_selectors(const ClusterState& state) {
  NameSet selectors = {"all"};
  for (const Host& host : state.get_hosts()) {
    if (!host.spec->is_witness()) {
      selectors.insert({host.get_name(), host.spec->rack()});
    }
  }
  return selectors;
}

Status check_definition(const ClusterState& state, const VmSpec& spec, bool is_create_only,
                        const NameSet& selectors) {
  QFENCE_RETURN_IF_ERROR(validate_vm_spec(spec));
  QFENCE_RETURN_IF_ERROR(check_pause_mode(state, state.get_settings(), spec));
  const Vm* existing = state.find_vm(spec.name());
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
      !awaits_adoption(state, *existing) &&
      spec.libvirt_xml() != existing->get_latest_spec().libvirt_xml()) {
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

Status check_definitions(const ClusterState& state, const cluster_pb::ApplyVms& command) {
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
  for (const VmSpec& spec : command.vms()) {
    QFENCE_RETURN_IF_ERROR(check_definition(state, spec, command.create_only(), selectors));
    if (!names.insert(spec.name()).second) {
      return make_error(ErrorCode::kInvalidArgument, "VM {} is defined twice", spec.name());
    }
    vm_count += state.find_vm(spec.name()) == nullptr ? 1 : 0;
    if (vm_count > kMaxVmCount) {
      return make_error(ErrorCode::kTooLarge, "cannot add VM {}: the limit is {} VMs", spec.name(),
                        kMaxVmCount);
    }
  }
  return {};
}

Status check_disk_claims(const ClusterState& state, const Vm* vm, const VmSpec& spec,
                         const DefinitionSummary& summary) {
  for (const WritableDisk& disk : summary.claims) {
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
  if (vm.host.is_set() && !have_equal_domains(*vm.spec, *spec)) {
    auto effective = std::make_shared<VmSpec>(*spec);
    effective->set_memory_mib(vm.spec->memory_mib());
    effective->set_vcpus(vm.spec->vcpus());
    effective->set_libvirt_xml(vm.spec->libvirt_xml());
    effective->set_storage_enforces_epochs(vm.spec->storage_enforces_epochs());
    vm.spec = std::move(effective);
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
      stored->libvirt_xml() != existing.get_latest_spec().libvirt_xml()) {
    auto revised = std::make_shared<VmSpec>(*stored);
    QFENCE_RETURN_IF_ERROR(keep_device_revision(transaction.get_state(), existing, *revised));
    stored = std::move(revised);
  }
  const VmSpec& spec = *stored;
  const VmId id = existing.id;
  const bool is_toggled = enabled && *enabled != existing.is_enabled;
  // A corrected definition must not leave the error of the previous one.
  const bool is_retry = existing.state == VmState::kError && existing.is_enabled && !is_toggled &&
                        transaction.get_state().has_feature_version(1) &&
                        (spec.libvirt_xml() != existing.spec->libvirt_xml() ||
                         get_spec_size(spec) != existing.get_size());
  const bool is_new_adoption = transaction.get_state().has_feature_version(2) &&
                               !existing.host.is_set() && !spec.adopt_host().empty() &&
                               spec.adopt_host() != existing.spec->adopt_host();
  const bool is_enabled = existing.is_enabled != is_toggled;
  if (!google::protobuf::util::MessageDifferencer::Equals(spec, existing.get_latest_spec())) {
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

// Moves libvirt_xml from `spec` into the state.
Status store_vm(Transaction& transaction, VmSpec spec, bool replace_disks) {
  const auto enabled = spec.has_enabled() ? std::optional(spec.enabled()) : std::nullopt;
  spec.clear_enabled();
  const auto stored = std::make_shared<const VmSpec>(fill_vm_defaults(std::move(spec)));
  const Vm* existing = transaction.get_state().find_vm(stored->name());
  const ClusterState& state = transaction.get_state();
  const DefinitionSummary& summary =
      transaction.summarize_spec(existing != nullptr ? existing->id : VmId(), stored);
  QFENCE_RETURN_IF_ERROR(check_disk_claims(state, existing, *stored, summary));
  const Result<std::set<std::string>> confirmed_sources =
      check_disk_replacement(state, existing, *stored, summary, replace_disks);
  if (!confirmed_sources) {
    return make_error(ErrorCode::kConflict, "VM {}: {}", stored->name(),
                      confirmed_sources.error().message);
  }
  QFENCE_RETURN_IF_ERROR(existing != nullptr
                             ? change_vm(transaction, *existing, stored, enabled)
                             : create_vm(transaction, stored, enabled.value_or(true)));
  confirm_images(transaction.get_data(), state.find_vm(stored->name())->id, *confirmed_sources);
  return {};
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

Status apply_definitions(Transaction& transaction, cluster_pb::ApplyVms& command) {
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
  for (VmSpec& spec : *command.mutable_vms()) {
    QFENCE_RETURN_IF_ERROR(store_vm(transaction, std::move(spec), command.replace_disks()));
  }
  QFENCE_RETURN_IF_ERROR(merge_rules(transaction, {command.rules().begin(), command.rules().end()},
                                     command.create_only()));
  // Only now, so that one inventory can rename a label in the hosts and in their rules.
  return command.hosts().empty() ? Status() : recheck_location_rules(transaction, previous_state);
}

}  // namespace

Status apply_command(Transaction& transaction, cluster_pb::ApplyVms command) {
  QFENCE_RETURN_IF_ERROR(check_definitions(transaction.get_state(), command));
  // Disks, adoptions and rules are checked against the changed state, so a refusal rolls back.
  return transaction.apply_atomically([&] { return apply_definitions(transaction, command); });
}

Status remove_vms(Transaction& transaction, const std::vector<VmId>& ids) {
  // Without its tags, a VM leaves the rules that name them.
  for (const VmId id : ids) {
    if (const Vm& current = *transaction.get_state().find_vm(id); !current.spec->tags().empty()) {
      const auto spec = std::make_shared<VmSpec>(current.get_latest_spec());
      spec->clear_tags();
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

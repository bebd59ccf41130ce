#include "core/state/guests/guest_status.h"

#include "base/text.h"
#include "core/state/active_disk_list.h"
#include "core/state/commands/handlers.h"
#include "core/state/datastores/storage_fence.h"
#include "core/state/guests/block_service_disks.h"
#include "core/state/guests/guest_texts.h"
#include "core/state/migration/local_disk_pins.h"
#include "core/state/readiness/readiness.h"
#include "core/state/rules/eligibility.h"
#include "core/state/validation.h"
#include "core/state/vm_lifecycle.h"
#include "formats/domain_xml/disk_elements.h"
#include "formats/domain_xml/live_devices.h"
#include "formats/domain_xml/secrets.h"

namespace qfence {
namespace {

// The second attempt covers a target that failed meanwhile.
constexpr std::uint32_t kMaxMigrationAttempts = 2;

cluster_pb::GuestStatus& get_mutable_guest_status(Vm& vm) {
  cluster_pb::GuestStatus& status = vm.guest_status.get_mutable();
  if (status.epoch() != vm.epoch.get_value()) {
    std::string snapshot_metadata = status.snapshot_metadata();
    status.Clear();
    status.set_snapshot_metadata(std::move(snapshot_metadata));
    status.set_epoch(vm.epoch.get_value());
  }
  return status;
}

// latest_xml is that of Vm::get_latest_spec().
void store_xml(Transaction& transaction, VmId id, const std::string& xml,
               const std::string& latest_xml) {
  transaction.update_vm(id, [&](Vm& vm) {
    vm.spec = vm.spec->replace_xml(xml, {vm.pending_spec.get()});
    if (vm.pending_spec) {
      vm.pending_spec = vm.pending_spec->replace_xml(latest_xml, {vm.spec.get()});
    }
  });
  pin_local_disk(transaction.get_state(), transaction.get_data().vms.get_mutable(id.get_value()));
}

// An export refuses each epoch below the one that a hot-plug has named. A far higher one would use
// up the epochs of a restore's generation.
void raise_epoch_floor(Transaction& transaction, const Vm& vm, const std::string& xml) {
  constexpr std::uint64_t kMaxEpochLead = 1U << 16U;
  Epoch& epoch_floor = transaction.get_data().epoch_floor;
  const pugi::xml_document document = parse_xml(xml);
  for (const pugi::xml_node disk : list_disks(document)) {
    const Epoch epoch(get_export_name(disk).value_or(nbd::ExportName()).epoch);
    if (is_writable(disk) && epoch > vm.highest_epoch &&
        epoch.get_value() - vm.highest_epoch.get_value() <= kMaxEpochLead) {
      epoch_floor = std::max(epoch_floor, epoch);
    }
  }
}

Status check_xml_size(const std::string& xml) {
  return validate_range("libvirt_xml length", xml.size(), 0, kMaxLibvirtXmlBytes);
}

// Returns null unless `report` is about the VM's current instance, and is not outdated.
const Vm* find_reported_vm(const ClusterState& state, const cluster_pb::ReportGuest& report) {
  const Vm* vm = state.find_vm(VmId(report.vm()));
  if (vm == nullptr || !vm->host.is_set() || vm->host != HostId(report.host()) ||
      vm->epoch != Epoch(report.epoch())) {
    return nullptr;
  }
  const bool is_outdated =
      report.has_device_report_count() &&
      report.device_report_count() != get_guest_status(*vm).device_report_count();
  return is_outdated ? nullptr : vm;
}

}  // namespace

const cluster_pb::GuestStatus& get_guest_status(const Vm& vm) {
  return vm.host.is_set() && vm.guest_status->epoch() == vm.epoch.get_value()
             ? *vm.guest_status
             : cluster_pb::GuestStatus::default_instance();
}

const std::string& get_snapshot_metadata(const Vm& vm) {
  return vm.guest_status->snapshot_metadata();
}

bool has_failed_to_migrate(const Vm& vm) {
  return get_guest_status(vm).migration_failure_count() >= kMaxMigrationAttempts;
}

void count_migration_failure(Vm& vm) {
  cluster_pb::GuestStatus& status = get_mutable_guest_status(vm);
  status.set_migration_failure_count(status.migration_failure_count() + 1);
  status.set_migration_failure(vm.failure_detail->empty() ? "it timed out, or its target failed"
                                                          : *vm.failure_detail);
}

void reset_migration_failures(Transaction& transaction, HostId host) {
  for (const VmId id : std::vector(transaction.get_state().get_vm_ids(host))) {
    if (get_guest_status(*transaction.get_state().find_vm(id)).migration_failure_count() != 0) {
      transaction.update_vm(
          id, [](Vm& vm) { get_mutable_guest_status(vm).clear_migration_failure_count(); });
    }
  }
}

bool is_being_released(const Vm& vm) {
  const cluster_pb::GuestStatus& status = get_guest_status(vm);
  return vm.is_removed && vm.migration_phase == MigrationPhase::kNone &&
         status.is_release_requested() && status.condition().release() == kReleaseDefined;
}

std::string describe_guest(const Vm& vm) {
  const cluster_pb::GuestCondition& condition = get_guest_status(vm).condition();
  if (vm.state == VmState::kMigrating &&
      condition.migration_transferred_mib() + condition.migration_remaining_mib() != 0) {
    return fmt::format(
        "its migration has sent {} MiB, and {} MiB remain{}", condition.migration_transferred_mib(),
        condition.migration_remaining_mib(),
        condition.is_migration_congested() ? "; it has slowed down for the lease traffic" : "");
  }
  if (vm.state == VmState::kRunning && get_guest_status(vm).is_release_requested()) {
    return "its release waits for its host to define the domain" +
           (condition.release().empty() ? "" : ": " + condition.release());
  }
  if (vm.state == VmState::kRunning && condition.state().empty() && condition.is_boot_throttled()) {
    return "boot admission throttles its disks until the boots ahead of it on its storage have "
           "ended";
  }
  if (vm.state != VmState::kRunning || condition.state().empty()) {
    return {};
  }
  return condition.state() == "io_blocked"
             ? "its guest's I/O hangs, or it is paused by an I/O error and retried every 2 s"
             : "its guest is " + condition.state();
}

std::string describe_problem(const ClusterState& state, const Vm& vm) {
  const std::string& problem = get_guest_status(vm).condition().problem();
  if (!problem.empty() || vm.get_latest_spec().libvirt_xml().empty()) {
    return redact_url_queries(problem);
  }
  if (vm.spec->libvirt_xml().empty() && !vm.spec->adopt_host().empty()) {
    return "adopt_host has no effect on a VM that already runs; its next start launches the domain";
  }
  if (const std::string& conflict = state.get_data().disk_table.get_disks(vm.id).problem();
      !conflict.empty()) {
    return conflict;
  }
  if (const auto names = list_conflicting_exports(state, vm); !names.empty()) {
    return fmt::format(
        "another VM has the block service disk {}, so this VM cannot start if its server is a "
        "shard; rename one of the exports",
        sanitize_text(names.front()));
  }
  if (std::string conflict = describe_secondary_conflict(state, vm); !conflict.empty()) {
    return conflict;
  }
  const std::string refusal = state.get_data().definition_index.describe_refusal(vm.id);
  return refusal.empty() ? describe_missing_offer(state, vm) : refusal;
}

std::vector<const Vm*> list_vms_with_problem(const ClusterState& state) {
  std::vector<const Vm*> vms;
  for (const Vm& vm : state.get_vms()) {
    if (!describe_problem(state, vm).empty()) {
      vms.push_back(&vm);
    }
  }
  return vms;
}

DeviceRules get_device_rules(const ClusterState& state) {
  if (state.has_feature_version(3)) {
    return DeviceRules::kCurrent;
  }
  return state.has_feature_version(2) ? DeviceRules::kFeatureVersion2
                                      : DeviceRules::kFeatureVersion1;
}

bool awaits_adoption(const ClusterState& state, const Vm& vm) {
  return state.has_feature_version(2) && vm.origin == InstanceOrigin::kAdoption &&
         !vm.host.is_set();
}

Status keep_device_revision(const ClusterState& state, const Vm& vm, cluster_pb::VmSpec& spec) {
  if (const std::string& stored_xml = vm.get_latest_spec().libvirt_xml();
      stored_xml != spec.libvirt_xml()) {
    spec.set_libvirt_xml(inherit_revision(stored_xml, spec.libvirt_xml()));
    if (!state.has_feature_version(3) && vm.state == VmState::kError &&
        vm.failure_detail->find(failure_prefix::kUncertainTopImage) != std::string::npos) {
      spec.set_libvirt_xml(record_corrected_images(stored_xml, spec.libvirt_xml(), spec.name()));
    }
  }
  return check_xml_size(spec.libvirt_xml());
}

Result<std::string> compute_followed_xml(const ClusterState& state, const Vm& vm,
                                         const std::string& devices) {
  const std::string& stored_xml = vm.spec->libvirt_xml();
  const DeviceRules rules = get_device_rules(state);
  std::string xml = follow_devices(stored_xml, stored_xml, devices, rules);
  if (xml == stored_xml) {
    return xml;
  }
  QFENCE_RETURN_IF_ERROR(check_xml_size(xml));
  QFENCE_RETURN_IF_ERROR(check_xml_size(
      follow_devices(vm.get_latest_spec().libvirt_xml(), stored_xml, devices, rules)));
  const cluster_pb::VmDisks& disks = state.get_data().disk_table.get_disks(vm.id);
  const SummaryPointer summary = summarize_definition(vm.spec->get_fields(), xml);
  for (const WritableDisk& disk : summary->claims) {
    // The guest may already be paused on an image that the VM has claimed.
    if (const cluster_pb::Image* image = find_image(disks, disk.identity);
        image != nullptr && image->is_job_target()) {
      continue;
    }
    if (const Vm* other = find_conflicting_vm(state, vm.id, disk)) {
      return make_error(ErrorCode::kConflict,
                        "its new disk {} is also writable by VM {}; detach it", disk.identity,
                        other->get_name());
    }
  }
  return xml;
}

bool is_guest_report_needed(const ClusterState& state, const cluster_pb::ReportGuest& report) {
  const Vm* vm = find_reported_vm(state, report);
  if (vm == nullptr) {
    return false;
  }
  const std::string& xml = vm->spec->libvirt_xml();
  return (report.has_unmanaged_migration() && vm->is_enabled) ||
         (report.has_snapshot_metadata() &&
          report.snapshot_metadata() != get_snapshot_metadata(*vm)) ||
         (!report.devices().empty() &&
          follow_devices(xml, xml, report.devices(), get_device_rules(state)) != xml) ||
         report.condition().SerializeAsString() !=
             get_guest_status(*vm).condition().SerializeAsString();
}

// A revoked host's report still counts: its guest may have written to the new disks.
Status apply_command(Transaction& transaction, const cluster_pb::ReportGuest& command) {
  const VmId id(command.vm());
  const Vm* vm = find_reported_vm(transaction.get_state(), command);
  if (vm == nullptr) {
    return make_error(ErrorCode::kConflict, "the guest report for VM id {} at epoch {} is stale",
                      id, command.epoch());
  }
  if (!command.devices().empty()) {
    const Result<std::string> xml =
        compute_followed_xml(transaction.get_state(), *vm, command.devices());
    QFENCE_RETURN_IF_ERROR(xml);
    // The sequence is 0 below feature version 2.
    if (command.condition().device_sequence() >
        get_guest_status(*vm).condition().device_sequence() + 1) {
      discard_rbd_inspection(transaction, *vm);
    }
    if (transaction.get_state().has_feature_version(2)) {
      raise_epoch_floor(transaction, *vm, command.devices());
    }
    store_xml(transaction, id, *xml,
              follow_devices(vm->get_latest_spec().libvirt_xml(), vm->spec->libvirt_xml(),
                             command.devices(), get_device_rules(transaction.get_state())));
  }
  // After a stop has been requested, the guest may already be shutting down.
  const bool is_defined = command.condition().release() == kReleaseDefined;
  const Vm& current = *transaction.get_state().find_vm(id);
  const bool is_released = is_defined && current.state == VmState::kRunning &&
                           get_guest_status(current).is_release_requested();
  QFENCE_RETURN_IF_ERROR(is_released ? remove_vms(transaction, {id}) : Status());
  transaction.update_vm(id, [&](Vm& changed) {
    if (is_released) {
      set_cause(changed, VmCause::kRemoved, "its domain keeps running under plain libvirt");
    } else if (is_defined && changed.state == VmState::kStopping && !is_being_released(changed)) {
      get_mutable_guest_status(changed).clear_is_release_requested();
    }
    cluster_pb::GuestStatus& status = get_mutable_guest_status(changed);
    record_boot_throttle(changed, status, command.condition().is_boot_throttled(),
                         transaction.get_time_ms());
    *status.mutable_condition() = command.condition();
    if (command.has_snapshot_metadata()) {
      status.set_snapshot_metadata(command.snapshot_metadata());
    }
    if (command.has_device_report_count()) {
      status.set_device_report_count(command.device_report_count() + 1);
    }
    if (command.has_unmanaged_migration()) {
      disable_vm(changed, VmCause::kDisabled);
      set_cause(changed, VmCause::kDisabled,
                "it left its host in a migration that qfence did not order; destroy that domain, "
                "then run `qfence vm enable`");
    }
  });
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::ExpectDisk& command) {
  const Result<const Vm*> vm = resolve_vm(transaction.get_state(), command.vm());
  QFENCE_RETURN_IF_ERROR(vm);
  const std::string& path = command.path();
  if (!path.empty() &&
      (!path.starts_with('/') ||
       std::ranges::any_of(path, [](unsigned char character) { return character < ' '; }))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "path \"{}\" must be absolute, without control characters",
                      sanitize_text(path));
  }
  const DeviceRules rules = get_device_rules(transaction.get_state());
  const std::string& stored_xml = (*vm)->spec->libvirt_xml();
  const Result<std::string> xml = set_expected_image(stored_xml, command.target(), path, rules);
  QFENCE_RETURN_IF_ERROR(xml);
  const std::string& pending_xml = (*vm)->get_latest_spec().libvirt_xml();
  const std::string pending_target =
      rules >= DeviceRules::kFeatureVersion2
          ? find_pending_target(pending_xml, stored_xml, command.target(), command.vm())
          : command.target();
  const std::string latest_xml =
      set_expected_image(pending_xml, pending_target, path, rules).value_or(pending_xml);
  QFENCE_RETURN_IF_ERROR(check_xml_size(*xml));
  QFENCE_RETURN_IF_ERROR(check_xml_size(latest_xml));
  store_xml(transaction, (*vm)->id, *xml, latest_xml);
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::ReleaseVm& command) {
  const ClusterState& state = transaction.get_state();
  const Result<const Vm*> vm = resolve_vm(state, command.vm());
  QFENCE_RETURN_IF_ERROR(vm);
  if ((*vm)->spec->libvirt_xml().empty() || (*vm)->state != VmState::kRunning ||
      state.find_host((*vm)->host)->state != HostState::kOnline) {
    return make_error(
        ErrorCode::kConflict,
        "cannot release VM {} in state {}: it must be a libvirt guest that runs on an "
        "online host; `qfence vm remove` deletes any VM",
        command.vm(), get_state_name((*vm)->state));
  }
  transaction.update_vm((*vm)->id, [](Vm& changed) {
    get_mutable_guest_status(changed).set_is_release_requested(true);
  });
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::CancelMigration& command) {
  const Result<const Vm*> vm = resolve_vm(transaction.get_state(), command.vm());
  QFENCE_RETURN_IF_ERROR(vm);
  if ((*vm)->state != VmState::kMigrating) {
    return make_error(ErrorCode::kConflict, "VM {} is {}, not migrating", command.vm(),
                      get_state_name((*vm)->state));
  }
  transaction.update_vm((*vm)->id, [](Vm& changed) {
    set_cause(changed, VmCause::kMigrationAborted, "an operator cancelled it");
    release_target(changed);
    // Otherwise a drain would begin it again.
    get_mutable_guest_status(changed).set_migration_failure_count(kMaxMigrationAttempts);
    get_mutable_guest_status(changed).set_migration_failure(*changed.failure_detail);
  });
  return {};
}

}  // namespace qfence

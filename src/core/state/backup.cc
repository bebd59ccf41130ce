#include "core/state/backup.h"

#include <algorithm>

#include "core/state/checksum.h"
#include "core/state/commands/webhook_handlers.h"
#include "core/state/guests/guest_status.h"
#include "core/state/migration/local_disk_pins.h"
#include "core/state/migration/old_backups.h"
#include "core/state/migration/version_2.h"
#include "core/state/stored_message.h"

namespace qfence {
namespace {

// A release ignores the fields that it does not know, so it must refuse the backups of later ones.
constexpr std::uint32_t kBackupFormatVersion = 3;

// A restore ends every instance, so an adoption or release in progress has an unknown outcome.
void record_inactive_vm(const ClusterState& state, const Vm& vm, cluster_pb::Backup& backup) {
  const bool is_unadopted = vm.origin == InstanceOrigin::kAdoption;
  const auto add_record = [&](bool is_error, VmCause cause, const std::string& failure_detail) {
    cluster_pb::Backup::InactiveVm& record = *backup.add_inactive_vms();
    record.set_name(vm.get_name());
    record.set_is_error(is_error);
    record.set_cause(static_cast<std::uint32_t>(cause));
    record.set_failure_detail(failure_detail);
    record.set_is_unadopted(is_unadopted);
  };
  if (!vm.is_active()) {
    if (vm.is_enabled || is_unadopted || !vm.failure_detail->empty()) {
      add_record(vm.state == VmState::kError, vm.cause, *vm.failure_detail);
    }
  } else if (is_unadopted) {
    add_record(true, VmCause::kAdoptionFailed, "it was in progress when the backup was taken");
  } else if (get_guest_status(vm).is_release_requested()) {
    add_record(true, VmCause::kStartFailed,
               "its release was in progress when the backup was taken; remove the VM if plain "
               "libvirt has its domain, or else run `qfence vm enable`");
  } else if (!vm.spec->ha() && vm.host.is_set() &&
             state.find_host(vm.host)->state == HostState::kRevoked) {
    add_record(false, VmCause::kHostFenced, "");
  }
}

cluster_pb::LocalDisk select_local_disk(const ClusterState& state, const Vm& vm) {
  const HostId host = vm.host.is_set() ? vm.host : vm.previous_host;
  return !state.has_feature_version(2) && host.is_set()
             ? infer_local_disk_pin(state, vm)
             : find_local_disk(state, vm).value_or(cluster_pb::LocalDisk());
}

}  // namespace

std::string encode_backup(const ClusterState& state,
                          const std::optional<cluster_pb::Backup::Source>& source) {
  cluster_pb::Backup backup;
  if (source) {
    *backup.mutable_source() = *source;
  }
  backup.set_cluster_id(state.get_cluster_id());
  backup.set_cluster_name(state.get_cluster_name());
  backup.set_revision(state.get_revision().get_value());
  backup.set_wall_time_ms(state.get_wall_time_ms());
  backup.set_longest_lease_ms(state.get_data().metadata->longest_lease_ms);
  *backup.mutable_settings() = state.get_settings();
  for (const Host& host : state.get_hosts()) {
    cluster_pb::HostSpec& spec = *backup.add_hosts() = *host.spec;
    spec.clear_credentials();
    backup.add_host_ids(host.id.get_value());
    if (host.is_drained) {
      backup.add_drained_hosts(host.get_name());
    }
    if (host.is_held(state.get_cluster_time_ms())) {
      cluster_pb::Backup::Hold& hold = *backup.add_holds();
      hold.set_host(host.get_name());
      hold.set_end_wall_time_ms(state.get_wall_time_ms() + host.hold_end_ms -
                                state.get_cluster_time_ms());
    }
  }
  for (const auto& [name, rack] : state.get_data().metadata->racks) {
    *backup.add_racks() = rack;
  }
  backup.set_webhook_origin(get_url_origin(state.get_data().metadata->webhook.url()));
  Epoch highest_epoch = state.get_data().epoch_floor;
  for (const Vm& vm : state.get_vms()) {
    highest_epoch = std::max(highest_epoch, vm.highest_epoch);
    if (!vm.is_removed) {
      cluster_pb::VmSpec& spec = *backup.add_vms() = vm.get_latest_spec().make_message();
      spec.set_enabled(vm.is_enabled);
      record_inactive_vm(state, vm, backup);
      if (!state.has_feature_version(3)) {
        *backup.add_local_disks() = select_local_disk(state, vm);
      }
      const Host* host =
          state.find_host(vm.get_final_host().is_set() ? vm.get_final_host() : vm.previous_host);
      backup.add_last_hosts(host != nullptr ? host->get_name() : "");
    }
  }
  for (const cluster_pb::VmDisks& stored : state.get_data().disk_table.get_records()) {
    cluster_pb::VmDisks& disks = *backup.add_disks() = stored;
    if (const Vm* vm = state.find_vm(VmId(stored.vm())); vm == nullptr || vm->is_removed) {
      disks.clear_vm();
    }
  }
  backup.set_highest_epoch(highest_epoch.get_value());
  for (const ResolvedRule& rule : state.get_rule_set().rules) {
    *backup.add_rules() = rule.definition;
  }
  for (const Datastore& datastore : state.get_data().datastore_table.datastores) {
    *backup.add_datastores() = datastore.spec;
  }
  backup.set_format_version(kBackupFormatVersion);
  backup.set_checksum(compute_checksum(backup));
  return backup.SerializeAsString();
}

Result<cluster_pb::Backup> decode_backup(std::string_view bytes) {
  cluster_pb::Backup backup;
  if (!parse_without_utf8_check(bytes, backup) || !backup.has_checksum()) {
    return make_error(ErrorCode::kCorruptData, "the data is not a complete qfence backup");
  }
  if (backup.format_version() == 0 || backup.format_version() > kBackupFormatVersion) {
    return make_error(ErrorCode::kCorruptData,
                      "the backup has format_version={}; expected 1 to {}; use the release of "
                      "qfence that the cluster ran",
                      backup.format_version(), kBackupFormatVersion);
  }
  const std::uint32_t expected_checksum = backup.checksum();
  backup.clear_checksum();
  if (compute_checksum(backup) != expected_checksum) {
    return make_error(ErrorCode::kCorruptData,
                      "the backup is corrupt: its checksum does not match");
  }
  restore_enabled_flags(backup);
  return backup;
}

}  // namespace qfence

#include "core/state/founding.h"

#include <algorithm>

#include "core/state/checksum.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/validation.h"
#include "core/state/vm_lifecycle.h"
#include "formats/nbd/epoch_generation.h"

namespace qfence {
namespace {

using cluster_pb::Command;

constexpr std::uint32_t kBackupFormatVersion = 1;
// Covers the fence margin and the clock drift over the longest lease.
constexpr std::int64_t kRestoreMarginMs = 2000;

Status apply_founding_command(ClusterState& state, const Command& command) {
  cluster_pb::Entry entry;
  entry.set_actor("founder");
  *entry.add_commands() = command;
  return state.apply(LogIndex(1), entry).status;
}

// Drops the selectors that refer to the old cluster's first placement.
Command make_inventory_command(const cluster_pb::Backup& backup,
                               const cluster_pb::Founding& founding) {
  Command command;
  cluster_pb::ApplyVms& inventory = *command.mutable_apply_vms();
  *inventory.mutable_vms() = backup.vms();
  *inventory.mutable_rules() = backup.rules();
  for (cluster_pb::VmSpec& spec : *inventory.mutable_vms()) {
    spec.clear_initial_hosts();
    spec.clear_adopt_host();
  }
  for (const cluster_pb::DatastoreSpec& original : backup.datastores()) {
    cluster_pb::DatastoreSpec& spec = *inventory.add_datastores() = original;
    spec.set_take_over_from(backup.cluster_id());
    spec.clear_hosts();
    for (const std::string& selector : original.hosts()) {
      if (std::ranges::any_of(founding.hosts(), std::bind_front(matches_host, selector))) {
        spec.add_hosts(selector);
      }
    }
  }
  return command;
}

}  // namespace

Result<ClusterState> make_founding_state(const cluster_pb::Founding& founding,
                                         std::int64_t wall_time_ms) {
  QFENCE_RETURN_IF_ERROR(validate_range("host count", founding.hosts_size(), 1, kMaxHostCount));
  if (!founding.cluster_name().empty()) {
    QFENCE_RETURN_IF_ERROR(validate_name("cluster name", founding.cluster_name()));
  }
  StateData data{.wall_time_ms = wall_time_ms};
  data.metadata.get_mutable() = {.cluster_id = founding.cluster_id(),
                                 .cluster_name = founding.cluster_name(),
                                 .settings = get_default_settings(),
                                 .credentials = founding.cluster_credentials(),
                                 .feature_version = kFeatureVersion};
  ClusterState state(std::move(data));
  Command command;
  *command.mutable_update_settings()->mutable_settings() = founding.settings();
  command.mutable_update_settings()->mutable_settings()->clear_lease_ms();
  Command lease_command;
  lease_command.mutable_set_lease()->set_lease_ms(founding.settings().lease_ms());
  if (founding.settings().has_lease_ms()) {
    QFENCE_RETURN_IF_ERROR(apply_founding_command(state, lease_command));
  }
  QFENCE_RETURN_IF_ERROR(apply_founding_command(state, command));
  for (const cluster_pb::HostSpec& host : founding.hosts()) {
    *command.mutable_add_host()->mutable_host() = host;
    QFENCE_RETURN_IF_ERROR(apply_founding_command(state, command));
  }
  for (const cluster_pb::ApiToken& token : founding.api_tokens()) {
    *command.mutable_create_api_token()->mutable_token() = token;
    QFENCE_RETURN_IF_ERROR(apply_founding_command(state, command));
  }
  // The audit trail starts with the first request to the running cluster.
  data = state.get_data();
  data.audit_records = {};
  return ClusterState(std::move(data));
}

std::string encode_backup(const ClusterState& state) {
  cluster_pb::Backup backup;
  backup.set_format_version(kBackupFormatVersion);
  backup.set_cluster_id(state.get_cluster_id());
  backup.set_cluster_name(state.get_cluster_name());
  backup.set_revision(state.get_revision().get_value());
  backup.set_wall_time_ms(state.get_wall_time_ms());
  backup.set_longest_lease_ms(state.get_data().metadata->longest_lease_ms);
  *backup.mutable_settings() = state.get_settings();
  for (const Host& host : state.get_hosts()) {
    cluster_pb::HostSpec& spec = *backup.add_hosts() = *host.spec;
    spec.clear_credentials();
  }
  Epoch highest_epoch = state.get_data().epoch_floor;
  for (const Vm& vm : state.get_vms()) {
    highest_epoch = std::max(highest_epoch, vm.highest_epoch);
    if (!vm.is_removed) {
      cluster_pb::VmSpec& spec = *backup.add_vms() = vm.get_latest_spec();
      spec.set_enabled(vm.is_enabled);
    }
  }
  backup.set_highest_epoch(highest_epoch.get_value());
  for (const ResolvedRule& rule : state.get_rule_set().rules) {
    *backup.add_rules() = rule.definition;
  }
  for (const Datastore& datastore : state.get_data().datastore_table.datastores) {
    *backup.add_datastores() = datastore.spec;
  }
  backup.set_checksum(compute_checksum(backup));
  return backup.SerializeAsString();
}

Result<cluster_pb::Backup> decode_backup(std::string_view bytes) {
  cluster_pb::Backup backup;
  if (!backup.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !backup.has_checksum()) {
    return make_error(ErrorCode::kCorruptData, "the data is not a complete qfence backup");
  }
  if (backup.format_version() != kBackupFormatVersion) {
    return make_error(ErrorCode::kCorruptData, "the backup has format_version={}; expected {}",
                      backup.format_version(), kBackupFormatVersion);
  }
  const std::uint32_t expected_checksum = backup.checksum();
  backup.clear_checksum();
  if (compute_checksum(backup) != expected_checksum) {
    return make_error(ErrorCode::kCorruptData,
                      "the backup is corrupt: its checksum does not match");
  }
  return backup;
}

std::vector<std::string> list_unclaimable_vms(const cluster_pb::Backup& backup) {
  const auto is_claimable = [&](const WritableDisk& disk) {
    const bool is_block_service =
        disk.identity.starts_with("nbd:") && disk.identity.find('@') == std::string::npos;
    return is_block_service ||
           std::ranges::any_of(backup.datastores(), [&](const cluster_pb::DatastoreSpec& spec) {
             const bool is_plain_device =
                 spec.type() == cluster_pb::DatastoreSpec::SHARED &&
                 (spec.path().starts_with("/dev/") || spec.path() == disk.identity);
             return !is_plain_device && contains_disk(spec, disk.identity);
           });
  };
  std::vector<std::string> names;
  for (const cluster_pb::VmSpec& spec : backup.vms()) {
    if (const WritableDiskSet disks = collect_writable_disks(spec);
        !disks.empty() && std::ranges::none_of(disks, is_claimable)) {
      names.push_back(spec.name());
    }
  }
  return names;
}

Result<ClusterState> make_restored_state(const cluster_pb::Founding& founding,
                                         const cluster_pb::Backup& backup,
                                         std::int64_t wall_time_ms) {
  if (founding.cluster_id() == backup.cluster_id()) {
    return make_error(ErrorCode::kInvalidArgument, "a restored cluster needs a new cluster_id");
  }
  const Epoch epoch_floor(nbd::get_restored_epoch_floor(wall_time_ms, backup.highest_epoch()));
  if (wall_time_ms < backup.wall_time_ms() || epoch_floor <= Epoch(backup.highest_epoch())) {
    return make_error(ErrorCode::kConflict,
                      "cannot restore: this machine's wall_time_ms={} is behind the backup "
                      "(wall_time_ms={}, highest_epoch={}); correct the clock, because the new "
                      "epochs derive from it",
                      wall_time_ms, backup.wall_time_ms(), backup.highest_epoch());
  }
  cluster_pb::Founding merged = founding;
  *merged.mutable_settings() = backup.settings();
  if (!founding.settings().service_links().empty()) {
    merged.mutable_settings()->clear_service_links();
  }
  merged.mutable_settings()->MergeFrom(founding.settings());
  const Result<ClusterState> founded = make_founding_state(merged, wall_time_ms);
  QFENCE_RETURN_IF_ERROR(founded);
  StateData data = founded->get_data();
  data.epoch_floor = epoch_floor;
  data.restore_wait_end_ms =
      std::max(backup.longest_lease_ms(), merged.settings().lease_ms()) + kRestoreMarginMs +
      (std::ranges::any_of(backup.vms(), needs_io_drain) ? merged.settings().io_drain_ms() : 0);
  ClusterState state(std::move(data));
  QFENCE_RETURN_IF_ERROR(apply_founding_command(state, make_inventory_command(backup, founding)));
  return state;
}

}  // namespace qfence

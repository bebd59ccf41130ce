#include "core/state/founding.h"

#include <algorithm>
#include <span>

#include "base/text.h"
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
                               const cluster_pb::Founding& founding,
                               const WarningSink& report_warning) {
  Command command;
  cluster_pb::ApplyVms& inventory = *command.mutable_apply_vms();
  *inventory.mutable_vms() = backup.vms();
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
      } else {
        report_warning(
            fmt::format("datastore {}: dropped {}, which matches no host", spec.name(), selector));
      }
    }
  }
  return command;
}

cluster_pb::Rule drop_unknown_locations(const ClusterState& state, const cluster_pb::Rule& original,
                                        const WarningSink& report_warning) {
  cluster_pb::Rule rule = original;
  rule.clear_hosts();
  rule.clear_racks();
  for (const std::string& name : original.hosts()) {
    if (const Host* host = state.find_host(name); host != nullptr && !host->spec->is_witness()) {
      rule.add_hosts(name);
    } else {
      report_warning(
          fmt::format("rule {}: dropped host {}, which is absent or a witness", rule.name(), name));
    }
  }
  for (const std::string& rack : original.racks()) {
    if (std::ranges::any_of(state.get_hosts(),
                            [&](const Host& host) { return host.spec->rack() == rack; })) {
      rule.add_racks(rack);
    } else {
      report_warning(fmt::format("rule {}: dropped rack {}, which has no host", rule.name(), rack));
    }
  }
  return rule;
}

// Each command rebuilds the whole rule set, so a refused batch is bisected.
void restore_rules(ClusterState& state, std::span<const cluster_pb::Rule> rules,
                   const WarningSink& report_warning) {
  for (std::vector batches{rules}; !batches.empty();) {
    const std::span<const cluster_pb::Rule> batch = batches.back();
    batches.pop_back();
    Command command;
    command.mutable_apply_vms()->mutable_rules()->Add(batch.begin(), batch.end());
    const Status status = apply_founding_command(state, command);
    if (!status && batch.size() == 1) {
      report_warning(fmt::format("dropped rule {} for VMs {}: {}", batch[0].name(),
                                 format_names({batch[0].vms().begin(), batch[0].vms().end()}),
                                 status.error().message));
    } else if (!status && !batch.empty()) {
      batches.push_back(batch.subspan(batch.size() / 2));
      batches.push_back(batch.first(batch.size() / 2));
    }
  }
}

// Hosts are matched by name.
ClusterState restore_placement(const ClusterState& state, const cluster_pb::Backup& backup,
                               const WarningSink& report_warning) {
  StateData data = state.get_data();
  for (int index = 0; index < std::min(backup.vms_size(), backup.last_hosts_size()); ++index) {
    if (const Host* host = state.find_host(backup.last_hosts(index))) {
      const VmId id = state.find_vm(backup.vms(index).name())->id;
      data.vms.get_mutable(id.get_value()).previous_host = host->id;
    }
  }
  for (const std::string& name : backup.drained_hosts()) {
    if (const Host* host = state.find_host(name); host != nullptr && !host->spec->is_witness()) {
      data.hosts.get_mutable(host->id.get_value()).is_drained = true;
      report_warning(fmt::format("host {0} stays drained until `qfence host undrain {0}`", name));
    }
  }
  return ClusterState(std::move(data));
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

std::string encode_backup(const ClusterState& state,
                          const std::optional<cluster_pb::Backup::Source>& source) {
  cluster_pb::Backup backup;
  if (source) {
    *backup.mutable_source() = *source;
  }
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
    if (host.is_drained) {
      backup.add_drained_hosts(host.get_name());
    }
  }
  Epoch highest_epoch = state.get_data().epoch_floor;
  for (const Vm& vm : state.get_vms()) {
    highest_epoch = std::max(highest_epoch, vm.highest_epoch);
    if (!vm.is_removed) {
      cluster_pb::VmSpec& spec = *backup.add_vms() = vm.get_latest_spec();
      spec.set_enabled(vm.is_enabled);
      const Host* host =
          state.find_host(vm.get_final_host().is_set() ? vm.get_final_host() : vm.previous_host);
      backup.add_last_hosts(host != nullptr ? host->get_name() : "");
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
                                         std::int64_t wall_time_ms,
                                         const WarningSink& report_warning) {
  if (founding.cluster_id() == backup.cluster_id()) {
    return make_error(ErrorCode::kInvalidArgument, "a restored cluster needs a new cluster_id");
  }
  const Epoch epoch_floor(nbd::get_restored_epoch_floor(wall_time_ms, backup.highest_epoch()));
  if (wall_time_ms < backup.wall_time_ms()) {
    report_warning(fmt::format(
        "this machine's clock is {} s behind the backup's time, so one of the two is wrong; if it "
        "is this one, correct it and restore again, because new epochs derive from it",
        (backup.wall_time_ms() - wall_time_ms) / 1000));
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
  QFENCE_RETURN_IF_ERROR(
      apply_founding_command(state, make_inventory_command(backup, founding, report_warning)));
  std::vector<cluster_pb::Rule> rules;
  for (const cluster_pb::Rule& rule : backup.rules()) {
    rules.push_back(drop_unknown_locations(state, rule, report_warning));
  }
  restore_rules(state, rules, report_warning);
  return restore_placement(state, backup, report_warning);
}

}  // namespace qfence

#include "core/state/restore.h"

#include <algorithm>
#include <map>
#include <span>

#include "base/text.h"
#include "core/state/commands/webhook_handlers.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/disks/restored_disks.h"
#include "core/state/founding.h"
#include "core/state/guests/block_service_disks.h"
#include "core/state/migration/local_disk_pins.h"
#include "core/state/migration/old_backups.h"
#include "core/state/migration_limits.h"
#include "core/state/validation.h"
#include "core/state/vm_lifecycle.h"
#include "formats/nbd/epoch_generation.h"

namespace qfence {
namespace {

using cluster_pb::Command;

// Covers the fence margin and the clock drift over the longest lease.
constexpr std::int64_t kRestoreMarginMs = 2000;

void restore_inactive_vm(const cluster_pb::Backup::InactiveVm& record, bool is_enabled, Vm& vm) {
  vm.is_enabled = is_enabled;
  vm.state = record.is_error() ? VmState::kError : VmState::kStopped;
  set_cause(
      vm,
      record.cause() < kVmCauseCount ? static_cast<VmCause>(record.cause()) : VmCause::kDisabled,
      record.failure_detail());
}

// Omits the checks of a new definition: a VM that an earlier release accepted must not prevent the
// restore. Drops the selectors that refer to the old cluster's first placement.
Status restore_vms(const cluster_pb::Backup& backup, Transaction& transaction) {
  std::map<std::string_view, const cluster_pb::Backup::InactiveVm*> inactive_vms;
  for (const cluster_pb::Backup::InactiveVm& record : backup.inactive_vms()) {
    inactive_vms[record.name()] = &record;
  }
  for (const cluster_pb::VmSpec& original : backup.vms()) {
    QFENCE_RETURN_IF_ERROR(validate_vm_fields(original));
    if (transaction.get_state().find_vm(original.name()) != nullptr) {
      return make_error(ErrorCode::kCorruptData, "the backup has VM {} twice", original.name());
    }
    const cluster_pb::Backup::InactiveVm* inactive = inactive_vms[original.name()];
    const bool is_enabled = !original.has_enabled() || original.enabled();
    cluster_pb::VmSpec spec = fill_vm_defaults(original);
    spec.clear_enabled();
    spec.clear_initial_hosts();
    transaction.update_vm(transaction.insert_vm(StoredSpec::create(spec)), [&](Vm& vm) {
      const bool is_unadopted = inactive != nullptr && inactive->is_unadopted();
      vm.origin = is_unadopted ? InstanceOrigin::kAdoption : InstanceOrigin::kLaunch;
      if (inactive != nullptr) {
        restore_inactive_vm(*inactive, is_enabled, vm);
      } else if (is_enabled && may_be_inactive(backup, spec)) {
        vm.is_enabled = true;
        set_cause(vm, VmCause::kHostFenced);
      } else if (is_enabled) {
        enable_vm(vm, VmCause::kAdded, transaction.get_time_ms());
      }
    });
  }
  return {};
}

Command make_inventory_command(const cluster_pb::Backup& backup,
                               const cluster_pb::Founding& founding,
                               const WarningSink& report_warning) {
  Command command;
  cluster_pb::ApplyVms& inventory = *command.mutable_apply_vms();
  for (const cluster_pb::DatastoreSpec& original : backup.datastores()) {
    cluster_pb::DatastoreSpec& spec = *inventory.add_datastores() = original;
    // Otherwise the backup's cluster was itself restored, and had not claimed the datastore.
    if (spec.take_over_from().empty()) {
      spec.set_take_over_from(backup.cluster_id());
    }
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

// An empty list would select all hosts, so a datastore that has lost each of its own keeps them.
Status restore_lost_selectors(const cluster_pb::Backup& backup, const WarningSink& report_warning,
                              Transaction& transaction) {
  DatastoreTable& table = transaction.get_data().datastore_table;
  for (const cluster_pb::DatastoreSpec& original : backup.datastores()) {
    if (const Datastore* datastore = table.find_datastore(original.name());
        datastore->spec.hosts().empty() && !original.hosts().empty()) {
      *table.datastores.get_mutable(datastore->id.get_value()).spec.mutable_hosts() =
          original.hosts();
      report_warning(fmt::format(
          "datastore {0} has no host, so its VMs wait for `qfence datastore set {0} --hosts`",
          original.name()));
    }
  }
  return {};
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

void warn_of_inactive_vms(const ClusterState& state, const WarningSink& report_warning) {
  std::vector<std::string> names;
  for (const Vm& vm : state.get_vms()) {
    if (vm.is_enabled && !vm.is_active()) {
      names.push_back(vm.get_name());
    }
  }
  if (!names.empty()) {
    report_warning(
        fmt::format("these VMs stay stopped until `qfence vm enable`: {}", format_names(names)));
  }
}

cluster_pb::LocalDisk restore_local_disk(const ClusterState& state,
                                         const cluster_pb::Backup& backup, int vm_index) {
  if (vm_index >= backup.local_disks_size()) {  // Releases up to 0.5.0 record no pin.
    return make_local_disk_pin(state, *state.find_vm(backup.vms(vm_index).name()),
                               state.find_host(infer_last_host(backup, vm_index)));
  }
  cluster_pb::LocalDisk disk = backup.local_disks(vm_index);
  disk.set_host_id(find_restored_host(state, backup, disk.host_id()).get_value());
  return disk;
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
  for (int index = 0; index < backup.vms_size(); ++index) {
    const VmId id = state.find_vm(backup.vms(index).name())->id;
    Vm& vm = data.vms.get_mutable(id.get_value());
    vm.local_disk.get_mutable() = restore_local_disk(state, backup, index);
    // Any disk may have been used since the backup, on a shard that a host no longer lists.
    record_opened_exports(data.definition_index, vm);
  }
  for (const std::string& name : backup.drained_hosts()) {
    if (const Host* host = state.find_host(name); host != nullptr && !host->spec->is_witness()) {
      data.hosts.get_mutable(host->id.get_value()).is_drained = true;
      report_warning(fmt::format("host {0} stays drained until `qfence host undrain {0}`", name));
    }
  }
  return ClusterState(std::move(data));
}

// A rack that the new cluster's description configures keeps those settings.
void restore_racks_and_holds(const cluster_pb::Backup& backup, StateData& data) {
  for (const cluster_pb::RackSettings& rack : backup.racks()) {
    data.metadata.get_mutable().racks.emplace(rack.name(), rack);
  }
  for (const cluster_pb::Backup::Hold& hold : backup.holds()) {
    if (const Host* host = data.find_host(hold.host());
        host != nullptr && hold.end_wall_time_ms() > data.wall_time_ms) {
      data.hosts.get_mutable(host->id.get_value()).hold_end_ms =
          data.cluster_time_ms +
          std::min<std::int64_t>(hold.end_wall_time_ms() - data.wall_time_ms, kMaxHoldMs);
    }
  }
}

}  // namespace

std::vector<std::string> list_unclaimable_vms(const cluster_pb::Backup& backup) {
  const auto is_on_block_service = [](const WritableDisk& disk) {
    return disk.identity.starts_with("nbd:") && disk.identity.find('@') == std::string::npos;
  };
  // The loss of a datastore's claim stops the whole VM. The block service protects only its disks.
  const auto is_claimable = [&](const WritableDisk& disk) {
    return std::ranges::any_of(backup.datastores(), [&](const cluster_pb::DatastoreSpec& spec) {
      const bool is_plain_device = spec.type() == cluster_pb::DatastoreSpec::SHARED &&
                                   (spec.path().starts_with("/dev/") ||
                                    spec.path() == disk.identity || !spec.volume_group().empty());
      return !is_plain_device && contains_disk(spec, disk.identity);
    });
  };
  std::vector<std::string> names;
  for (const cluster_pb::VmSpec& spec : backup.vms()) {
    if (const WritableDiskSet disks = collect_writable_disks(spec);
        !std::ranges::all_of(disks, is_on_block_service) &&
        std::ranges::none_of(disks, is_claimable)) {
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
  if (!backup.settings().has_failover_delay_ms()) {  // It predates feature version 3.
    keep_fixed_migration_limits(*merged.mutable_settings());
  }
  // A backup without this setting is of a cluster that used only the long lease.
  merged.mutable_settings()->set_failover_delay_ms(backup.settings().failover_delay_ms());
  if (!founding.settings().service_links().empty()) {
    merged.mutable_settings()->clear_service_links();
  }
  merged.mutable_settings()->MergeFrom(founding.settings());
  for (cluster_pb::HostSpec& host : *merged.mutable_hosts()) {
    const auto old = std::ranges::find(backup.hosts(), host.name(), &cluster_pb::HostSpec::name);
    if (old != backup.hosts().end() && host.labels().empty()) {
      *host.mutable_labels() = old->labels();
    }
  }
  if (!backup.webhook_origin().empty()) {
    report_warning(
        fmt::format("the webhook to {} is not restored, because a backup holds no credential; run "
                    "`qfence webhook set`",
                    backup.webhook_origin()));
  }
  const Result<ClusterState> founded = make_founding_state(merged, wall_time_ms);
  QFENCE_RETURN_IF_ERROR(founded);
  StateData data = founded->get_data();
  restore_racks_and_holds(backup, data);
  data.epoch_floor = epoch_floor;
  data.metadata.get_mutable().restored_cluster_id = backup.cluster_id();
  data.metadata.get_mutable().restored_revision = backup.revision();
  data.restore_wait_end_ms = std::max(backup.longest_lease_ms(), merged.settings().lease_ms()) +
                             kRestoreMarginMs +
                             (std::ranges::any_of(backup.vms(), needs_io_drain<cluster_pb::VmSpec>)
                                  ? merged.settings().io_drain_ms()
                                  : 0);
  ClusterState state(std::move(data));
  QFENCE_RETURN_IF_ERROR(
      apply_founding_command(state, make_inventory_command(backup, founding, report_warning)));
  QFENCE_RETURN_IF_ERROR(
      state.apply_founding_change(std::bind_front(restore_vms, std::cref(backup))));
  QFENCE_RETURN_IF_ERROR(state.apply_founding_change(
      std::bind_front(restore_lost_selectors, std::cref(backup), report_warning)));
  warn_of_inactive_vms(state, report_warning);
  std::vector<cluster_pb::Rule> rules;
  for (const cluster_pb::Rule& rule : backup.rules()) {
    rules.push_back(drop_unknown_locations(state, rule, report_warning));
  }
  restore_rules(state, rules, report_warning);
  state = restore_placement(state, backup, report_warning);
  QFENCE_RETURN_IF_ERROR(
      state.apply_founding_change(std::bind_front(restore_disks, std::cref(backup))));
  return state;
}

}  // namespace qfence

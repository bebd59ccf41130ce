#include "core/state/datastores/storage_fence.h"

#include <algorithm>
#include <map>

#include "base/instrumentation.h"
#include "base/text.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/datastores/iscsi_fence.h"
#include "core/state/datastores/nfs_fence.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/guests/guest_status.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

using cluster_pb::DatastoreSpec;
using cluster_pb::InstanceRecord;
using cluster_pb::StorageFence;

InstanceRecord& get_mutable_instance(Transaction& transaction, VmId vm) {
  return transaction.get_data().datastore_table.instances.get_mutable(vm.get_value());
}

// The watch of a killed QEMU lasts 30 s, so its successor's inspection finds it too.
void remove_known_clients(const InstanceRecord& previous, cluster_pb::RbdImage& image) {
  for (const cluster_pb::Inspection& inspection : previous.inspections()) {
    for (const cluster_pb::RbdImage& known : inspection.images()) {
      auto& clients = *image.mutable_clients();
      clients.erase(std::remove_if(clients.begin(), clients.end(),
                                   [&](const std::string& client) {
                                     return std::ranges::count(known.clients(), client) != 0;
                                   }),
                    clients.end());
    }
  }
}

// On NFS the successor cannot lock a disk until the server has dropped the old lock, so the drain
// time does not depend on the fence.
bool needs_fence_action(const Datastore& datastore) {
  return datastore.spec.fencing() && datastore.spec.type() != DatastoreSpec::NFS;
}

StorageFence make_fence(const ClusterState& state, const Datastore& datastore, const Host& host) {
  StorageFence fence;
  fence.set_host(host.id.get_value());
  fence.set_incarnation(host.incarnation.get_value());
  for (const VmId id : *host.vm_ids) {
    const Vm& vm = *state.find_vm(id);
    if (vm.host != host.id || !get_datastores(state).is_inspected(vm, datastore.id)) {
      continue;
    }
    fence.add_vms(id.get_value());
    fence.add_epochs(vm.epoch.get_value());
    for (const auto& inspection : get_datastores(state).find_instance(vm)->inspections()) {
      if (DatastoreId(inspection.datastore()) == datastore.id) {
        fence.mutable_images()->MergeFrom(inspection.images());
      }
    }
  }
  // A reinstatement interrupts every unit of the target, which a host without guests is spared.
  if (!fence.vms().empty() && check_fast_fence(datastore, host.id)) {
    *fence.mutable_iscsi_sessions() = datastore.get_attachment(host.id).iscsi_sessions();
  }
  return fence;
}

void close_instance(Transaction& transaction, const Vm& vm) {
  InstanceRecord& record = get_mutable_instance(transaction, vm.id);
  const DatastoreTable& table = get_datastores(transaction.get_state());
  record.set_is_closed(true);
  for (const DatastoreId id : list_fenced_datastores(transaction.get_state(), vm)) {
    if (needs_fence_action(*table.find_datastore(id))) {
      record.add_awaited_datastores(id.get_value());
    } else if (transaction.get_state().has_feature_version(3)) {
      record.add_locked_datastores(id.get_value());
    }
  }
}

const InstanceRecord* find_excluded_instance(const ClusterState& state, const Vm& vm) {
  const InstanceRecord* record = get_datastores(state).find_instance(vm);
  return record != nullptr && record->is_closed() && record->awaited_datastores().empty() ? record
                                                                                          : nullptr;
}

// How long a write may still take effect after the confirmed fence `result`. A preemption alone
// rejects only later commands.
std::int64_t get_exclusion_delay_ms(const ClusterState& state, const Datastore& datastore,
                                    const StorageFence& fence,
                                    const cluster_pb::ReportDatastore::FenceResult& result) {
  const bool is_aborted = (result.is_abort_acknowledged() && is_abort_trusted(datastore)) ||
                          (result.are_sessions_reinstated() && !fence.iscsi_sessions().empty());
  return datastore.spec.type() != DatastoreSpec::SCSI || is_aborted
             ? 0
             : state.get_settings().io_drain_ms();
}

std::string describe_fence_result(const Datastore& datastore,
                                  const cluster_pb::ReportDatastore::FenceResult& result) {
  if (!result.error().empty()) {
    return datastore.get_name() + ": " + sanitize_text(result.error());
  }
  return result.reinstatement_error().empty()
             ? datastore.get_name()
             : fmt::format("{}: io_drain_ms follows, because {}", datastore.get_name(),
                           sanitize_text(result.reinstatement_error()));
}

void confirm_instance(Transaction& transaction, const Vm& vm, DatastoreId id,
                      std::int64_t excluded_ms) {
  const ClusterState& state = transaction.get_state();
  InstanceRecord& record = get_mutable_instance(transaction, vm.id);
  for (auto* ids : {record.mutable_awaited_datastores(), record.mutable_locked_datastores()}) {
    ids->erase(std::remove(ids->begin(), ids->end(), id.get_value()), ids->end());
  }
  record.set_earliest_start_ms(std::max(record.earliest_start_ms(), excluded_ms));
  // With a low lease_ms, Fenced precedes the confirmation.
  const std::int64_t io_drain_end_ms = record.earliest_start_ms();
  if (!vm.host.is_set() && find_excluded_instance(state, vm) != nullptr &&
      io_drain_end_ms < vm.io_drain_end_ms) {
    QFENCE_PROBE("storage_fence_ends_drain");
    transaction.update_vm(vm.id, [&](Vm& updated) { updated.io_drain_end_ms = io_drain_end_ms; });
  }
}

// The fence rejects every guest of `host` on the unit, so each of them must be stopping.
bool can_close_attachment(const ClusterState& state, const Host& host, DatastoreId id) {
  const DatastoreTable& table = get_datastores(state);
  const Datastore& datastore = *table.find_datastore(id);
  return datastore.spec.type() == DatastoreSpec::SCSI &&
         std::ranges::all_of(*host.vm_ids, [&](VmId vm) {
           const std::optional<DesiredInstance> desired = state.get_desired_instance(host.id, vm);
           return !desired || desired->goal == InstanceGoal::kStop ||
                  !std::ranges::binary_search(table.get_vm_datastores(vm).current, id);
         });
}

// A guest that hangs on one unit has not exited, so only a fence excludes it from its other ones.
bool can_close_attachments(const ClusterState& state, const Host& host,
                           const std::vector<DatastoreId>& ids) {
  const auto is_lost = [&](DatastoreId id) {
    return get_datastores(state).find_datastore(id)->get_attachment(host.id).health() ==
           cluster_pb::Attachment::LOST;
  };
  return (state.has_feature_version(2) ? std::ranges::any_of(ids, is_lost)
                                       : std::ranges::all_of(ids, is_lost)) &&
         std::ranges::all_of(ids,
                             [&](DatastoreId id) { return can_close_attachment(state, host, id); });
}

void close_attachment(Transaction& transaction, const Host& host, DatastoreId id) {
  Datastore& datastore = get_mutable_datastore(transaction, id);
  cluster_pb::Attachment& attachment = datastore.attachments.get_mutable(host.id.get_value());
  if (attachment.is_closed()) {
    return;
  }
  attachment.set_is_closed(true);
  attachment.set_health(cluster_pb::Attachment::LOST);
  attachment.set_error("fenced, because killed guests hung on it; drain the host to attach again");
  std::erase_if(datastore.fences,
                [&](const StorageFence& other) { return HostId(other.host()) == host.id; });
  StorageFence& fence = datastore.fences.emplace_back();
  fence.set_host(host.id.get_value());
  fence.set_incarnation(host.incarnation.get_value());
  transaction.get_result().changed_hosts.push_back(host.id);
}

}  // namespace

Datastore& get_mutable_datastore(Transaction& transaction, DatastoreId id) {
  return transaction.get_data().datastore_table.datastores.get_mutable(id.get_value());
}

std::vector<std::string> list_inspected_disks(const ClusterState& state, const Vm& vm,
                                              const Datastore& datastore) {
  std::vector<std::string> disks;
  for (const WritableDisk& disk :
       state.get_data().definition_index.get_current_summary(vm.id).collect_writable_disks()) {
    if (!disk.is_shareable && contains_disk(datastore.spec, disk.identity)) {
      disks.push_back(disk.identity);
    }
  }
  if (const std::string& image =
          state.get_data().definition_index.get_storage_profile(vm).nvram_image;
      state.has_feature_version(3) && !image.empty() &&
      datastore.spec.type() != DatastoreSpec::SCSI && contains_disk(datastore.spec, image)) {
    disks.push_back(image);
  }
  return disks;
}

bool has_reopened_image(const ClusterState& state, const Vm& vm,
                        const google::protobuf::RepeatedPtrField<cluster_pb::RbdImage>& images) {
  const InstanceRecord* record = get_datastores(state).find_instance(vm);
  return record != nullptr && state.has_feature_version(2) &&
         std::ranges::any_of(images, [&](cluster_pb::RbdImage image) {
           const int client_count = image.clients_size();
           remove_known_clients(*record, image);
           return client_count != 0 && image.clients_size() == client_count;
         });
}

Status record_inspection(Transaction& transaction, DatastoreId id, HostId host,
                         const cluster_pb::ReportDatastore::Instance& report) {
  const ClusterState& state = transaction.get_state();
  const Vm* vm = state.find_vm(VmId(report.vm()));
  // During a migration, the target has the images open too.
  if (vm == nullptr || vm->host != host || vm->epoch != Epoch(report.epoch()) ||
      vm->migration_phase != MigrationPhase::kNone ||
      (!report.images().empty() &&
       report.device_sequence() != get_guest_status(*vm).condition().device_sequence()) ||
      (get_datastores(state).is_inspected(*vm, id) &&
       !has_reopened_image(state, *vm, report.images())) ||
      !std::ranges::equal(
          report.disks(),
          list_inspected_disks(state, *vm, *get_datastores(state).find_datastore(id)))) {
    return make_error(ErrorCode::kConflict, "the inspection of VM id {} at epoch {} is stale",
                      report.vm(), report.epoch());
  }
  cluster_pb::Inspection inspection;
  inspection.set_datastore(id.get_value());
  *inspection.mutable_images() = report.images();
  if (const InstanceRecord* previous = get_datastores(state).instances.find(report.vm());
      previous != nullptr && previous->epoch() != report.epoch()) {
    for (cluster_pb::RbdImage& image : *inspection.mutable_images()) {
      remove_known_clients(*previous, image);
      if (image.clients().empty()) {
        return make_error(ErrorCode::kConflict, "VM {} has no new client on image id {}",
                          vm->get_name(), sanitize_text(image.id()));
      }
    }
  }
  InstanceRecord& record = get_mutable_instance(transaction, vm->id);
  // The previous instance's stop was reported after its drain time, so its clients are obsolete.
  if (record.epoch() != report.epoch()) {
    record.Clear();
    record.set_vm(report.vm());
    record.set_epoch(report.epoch());
  }
  *record.add_inspections() = std::move(inspection);
  transaction.get_result().changed_hosts.push_back(host);
  return {};
}

void discard_rbd_inspection(Transaction& transaction, const Vm& vm) {
  const InstanceRecord* record = get_datastores(transaction.get_state()).find_instance(vm);
  if (record != nullptr &&
      std::ranges::any_of(record->inspections(), &cluster_pb::Inspection::images_size)) {
    transaction.get_data().datastore_table.instances.erase(vm.id.get_value());
  }
}

void discard_inspections_without_nvram(Transaction& transaction) {
  const ClusterState& state = transaction.get_state();
  for (const Vm& vm : state.get_vms()) {
    if (!state.get_data().definition_index.get_storage_profile(vm).nvram_image.empty()) {
      transaction.get_data().datastore_table.instances.erase(vm.id.get_value());
    }
  }
}

void request_storage_fences(Transaction& transaction, HostId host_id) {
  const ClusterState& state = transaction.get_state();
  const DatastoreTable table = get_datastores(state);
  const Host& host = *state.find_host(host_id);
  for (const VmId id : *host.vm_ids) {
    if (const Vm& vm = *state.find_vm(id); vm.host == host_id && has_storage_barrier(state, vm)) {
      close_instance(transaction, vm);
    }
  }
  std::map<std::string, DatastoreId> first_nfs_datastores;  // By the serialized client.
  for (const Datastore& datastore : table.datastores) {
    StorageFence fence = make_fence(state, datastore, host);
    const bool has_key = datastore.spec.type() == DatastoreSpec::SCSI &&
                         datastore.attachments.find(host_id.get_value()) != nullptr;
    const cluster_pb::NfsClient* client = find_nfs_client(datastore, host_id);
    if (client != nullptr && may_hold_locks(state, host, datastore)) {
      *fence.mutable_nfs_client() = *client;
      // Two fences of one client would discard each other's replacement.
      if (const auto [first, is_new] =
              first_nfs_datastores.try_emplace(client->SerializeAsString(), datastore.id);
          !is_new) {
        fence.add_further_datastores(datastore.id.get_value());
        get_mutable_datastore(transaction, first->second).fences.back().MergeFrom(fence);
        continue;
      }
    } else if (!needs_fence_action(datastore) || (!has_key && fence.vms().empty())) {
      continue;
    }
    // This incarnation's Join proved that the guests of an earlier one are gone.
    std::vector<StorageFence>& fences = get_mutable_datastore(transaction, datastore.id).fences;
    std::erase_if(fences, [&](const StorageFence& other) {
      return other.host() == fence.host() && !other.has_nfs_replacement();
    });
    fences.push_back(std::move(fence));
  }
}

void fence_hung_instances(Transaction& transaction, HostId host_id) {
  const ClusterState& state = transaction.get_state();
  const Host host = *state.find_host(host_id);  // A copy, because each stop changes vm_ids.
  for (const VmId vm_id : *host.vm_ids) {
    const Vm& vm = *state.find_vm(vm_id);
    const std::vector<DatastoreId> ids = list_fenced_datastores(state, vm);
    if (vm.host != host_id || vm.state != VmState::kStopping || !vm.is_overdue() ||
        !vm.target_host.is_set() || vm.migration_phase != MigrationPhase::kNone ||
        !has_storage_barrier(state, vm) || !can_close_attachments(state, host, ids)) {
      continue;
    }
    std::vector<std::int64_t> excluded_times_ms;
    for (const DatastoreId id : ids) {
      close_attachment(transaction, host, id);
      excluded_times_ms.push_back(
          get_datastores(state).find_datastore(id)->get_attachment(host_id).excluded_ms());
    }
    if (!ids.empty() && std::ranges::min(excluded_times_ms) != 0) {
      QFENCE_PROBE("storage_fence_ends_hung_stop");
      transaction.get_mutable_host(host_id).capacity -= vm.get_size();  // The process keeps it.
      transaction.update_vm(vm_id, [&](Vm& updated) {
        updated.io_drain_end_ms = std::ranges::max(excluded_times_ms);
        finish_stop(updated, transaction.get_time_ms());
      });
    }
  }
}

Status apply_fence_result(Transaction& transaction, DatastoreId id, HostId reporter,
                          const cluster_pb::ReportDatastore::FenceResult& result) {
  const ClusterState& state = transaction.get_state();
  Datastore& datastore = get_mutable_datastore(transaction, id);
  const auto match = std::ranges::find_if(datastore.fences, [&](const StorageFence& fence) {
    return fence.host() == result.host() && fence.incarnation() == result.incarnation();
  });
  if (match == datastore.fences.end()) {
    return make_error(ErrorCode::kConflict, "host id {} has no storage fence", result.host());
  }
  const Host* host = state.find_host(HostId(result.host()));
  const bool is_obsolete =
      host == nullptr || host->incarnation != Incarnation(result.incarnation());
  if (match->has_nfs_client()) {
    const Result<NfsFenceProgress> progress =
        record_nfs_fence_step(state, result, is_obsolete, *match);
    QFENCE_RETURN_IF_ERROR(progress);
    // The host's deferred launches and the fencers depend on the replacement.
    transaction.get_result().changed_hosts.push_back(host != nullptr ? host->id : reporter);
    if (*progress == NfsFenceProgress::kAbandoned) {
      datastore.fences.erase(match);
    }
    if (*progress != NfsFenceProgress::kHasResult) {
      return {};
    }
  }
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the original is erased below.
  const StorageFence fence = *match;
  const bool is_confirmed = result.error().empty();
  const bool is_finished = is_confirmed || (is_obsolete && !fence.has_nfs_replacement());
  if (!is_finished && !fence.error().empty()) {
    return {};
  }
  transaction.get_result().changed_hosts.push_back(reporter);
  match->set_error(sanitize_text(result.error()));
  if (host != nullptr && (is_confirmed || fence.error().empty())) {
    datastore.failed_fence_count += is_confirmed ? 0 : 1;
    transaction.emit_host_event(
        is_confirmed ? ClusterEventKind::kStorageFenced : ClusterEventKind::kStorageFenceFailed,
        host->id, describe_fence_result(datastore, result));
  }
  if (is_finished) {
    datastore.fences.erase(match);
  }
  const std::int64_t excluded_ms =
      transaction.get_time_ms() + get_exclusion_delay_ms(state, datastore, fence, result);
  for (int index = 0; is_confirmed && index < std::min(fence.vms_size(), fence.epochs_size());
       ++index) {
    const Vm* vm = state.find_vm(VmId(fence.vms(index)));
    const InstanceRecord* record =
        vm != nullptr ? get_datastores(state).find_instance(*vm) : nullptr;
    if (record != nullptr && record->is_closed() && Epoch(fence.epochs(index)) == vm->epoch) {
      confirm_instance(transaction, *vm, id, excluded_ms);
      for (const std::uint64_t further_id : fence.further_datastores()) {
        confirm_instance(transaction, *state.find_vm(VmId(fence.vms(index))),
                         DatastoreId(further_id), excluded_ms);
      }
    }
  }
  if (is_confirmed && !is_obsolete && datastore.get_attachment(HostId(fence.host())).is_closed()) {
    datastore.attachments.get_mutable(fence.host()).set_excluded_ms(excluded_ms);
    fence_hung_instances(transaction, HostId(fence.host()));
  }
  return {};
}

bool is_lio_unit(const Datastore& datastore) { return is_lio_unit_id(datastore.claim_token); }

bool is_abort_trusted(const Datastore& datastore) {
  return datastore.spec.trust_abort() && !is_lio_unit(datastore);
}

bool has_storage_fences(const ClusterState& state) {
  return std::ranges::any_of(get_datastores(state).datastores,
                             [](const Datastore& datastore) { return !datastore.fences.empty(); });
}

bool has_closed_attachment(const ClusterState& state, HostId host) {
  return std::ranges::any_of(get_datastores(state).datastores, [&](const Datastore& datastore) {
    return datastore.get_attachment(host).is_closed();
  });
}

bool awaits_storage_fence(const ClusterState& state, const Vm& vm) {
  const DatastoreTable& table = get_datastores(state);
  return std::ranges::any_of(table.get_vm_datastores(vm.id).current, [&](DatastoreId id) {
    return std::ranges::any_of(table.find_datastore(id)->fences, [&](const StorageFence& fence) {
      return HostId(fence.host()) == vm.host && fence.error().empty() && !fence.has_nfs_client();
    });
  });
}

bool awaits_inspection(const ClusterState& state, const Vm& vm) {
  const DatastoreTable& table = get_datastores(state);
  return std::ranges::any_of(table.get_vm_datastores(vm.id).current, [&](DatastoreId id) {
    const DatastoreSpec& spec = table.find_datastore(id)->spec;
    return spec.type() == DatastoreSpec::RBD && spec.fencing() && !table.is_inspected(vm, id);
  });
}

bool has_storage_barrier(const ClusterState& state, const Vm& vm) {
  const DatastoreTable& table = get_datastores(state);
  const VmDatastores& datastores = table.get_vm_datastores(vm.id);
  if ((datastores.has_default_tpm && state.has_feature_version(2)) ||
      (datastores.has_secondary_storage && state.has_feature_version(3))) {
    return false;
  }
  const bool is_fenceable = datastores.is_fenceable ||
                            (datastores.nvram_datastore.is_set() && state.has_feature_version(3));
  return is_fenceable &&
         std::ranges::all_of(list_fenced_datastores(state, vm), [&](DatastoreId id) {
           const Datastore& datastore = *table.find_datastore(id);
           // An alias registers the same key, and its guests would be rejected by a fence too.
           return table.is_inspected(vm, id) &&
                  !datastore.get_attachment(vm.host).is_registering() &&
                  (!state.has_feature_version(2) || table.list_unit_aliases(datastore).empty());
         });
}

bool is_instance_excluded(const ClusterState& state, const Vm& vm) {
  const InstanceRecord* record = find_excluded_instance(state, vm);
  return record != nullptr && record->locked_datastores().empty();
}

std::int64_t get_fence_io_drain_ms(const ClusterState& state, const Vm& vm) {
  const std::int64_t io_drain_ms = state.get_settings().io_drain_ms();
  const InstanceRecord* record = find_excluded_instance(state, vm);
  if (record == nullptr) {
    return io_drain_ms;
  }
  QFENCE_PROBE("storage_fence_replaces_drain");
  return std::clamp<std::int64_t>(record->earliest_start_ms() - state.get_cluster_time_ms(), 0,
                                  io_drain_ms);
}

}  // namespace qfence

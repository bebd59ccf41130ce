#include "core/state/datastores/datastore_table.h"

#include <algorithm>
#include <set>

#include "core/state/datastores/datastore_spec.h"
#include "core/state/snapshot.pb.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

std::vector<DatastoreId> list_disk_datastores(const DatastoreTable& table,
                                              const WritableDiskSet& disks) {
  std::set<DatastoreId> ids;
  for (const WritableDisk& disk : disks) {
    if (const Datastore* datastore = table.find_disk_datastore(disk.identity)) {
      ids.insert(datastore->id);
    }
  }
  return {ids.begin(), ids.end()};
}

bool are_disks_fenceable(const DatastoreTable& table, const WritableDiskSet& disks) {
  return !disks.empty() && std::ranges::all_of(disks, [&](const WritableDisk& disk) {
    const Datastore* datastore = table.find_disk_datastore(disk.identity);
    return datastore != nullptr && datastore->spec.fencing() && !disk.is_shareable;
  });
}

// QEMU writes the variables through the page cache, whose pages an NFS lock covers. On a logical
// unit they could be written after the host has registered again. On Ceph a launch awaits their
// inspection, and a destination need reach only the datastores of the disks.
DatastoreId find_nvram_datastore(const DatastoreTable& table, const std::string& image,
                                 const std::vector<DatastoreId>& disk_datastores) {
  const Datastore* datastore = image.empty() ? nullptr : table.find_disk_datastore(image);
  const bool is_covered = datastore != nullptr && datastore->spec.fencing() &&
                          (datastore->spec.type() == cluster_pb::DatastoreSpec::NFS ||
                           (datastore->spec.type() == cluster_pb::DatastoreSpec::RBD &&
                            std::ranges::binary_search(disk_datastores, datastore->id)));
  return is_covered ? datastore->id : DatastoreId();
}

}  // namespace

const cluster_pb::Attachment& Datastore::get_attachment(HostId host) const {
  const cluster_pb::Attachment* attachment = attachments.find(host.get_value());
  return attachment != nullptr ? *attachment : cluster_pb::Attachment::default_instance();
}

const Datastore* DatastoreTable::find_datastore(std::string_view name) const {
  const auto match = std::ranges::find(datastores, name, &Datastore::get_name);
  return match != datastores.end() ? &*match : nullptr;
}

const Datastore* DatastoreTable::find_disk_datastore(const std::string& disk) const {
  const auto match = std::ranges::find_if(
      datastores, [&](const Datastore& datastore) { return contains_disk(datastore.spec, disk); });
  return match != datastores.end() ? &*match : nullptr;
}

std::vector<const Datastore*> DatastoreTable::list_unit_aliases(const Datastore& datastore) const {
  std::vector<const Datastore*> aliases;
  if (datastore.spec.type() != cluster_pb::DatastoreSpec::SCSI || datastore.claim_token.empty()) {
    return aliases;
  }
  for (const Datastore& other : datastores) {
    if (other.id != datastore.id && other.spec.type() == datastore.spec.type() &&
        other.claim_token == datastore.claim_token) {
      aliases.push_back(&other);
    }
  }
  return aliases;
}

const VmDatastores& DatastoreTable::get_vm_datastores(VmId vm) const {
  static const VmDatastores no_datastores;
  const VmDatastores* entry = vm_datastores.find(vm.get_value());
  return entry != nullptr ? *entry : no_datastores;
}

const cluster_pb::InstanceRecord* DatastoreTable::find_instance(const Vm& vm) const {
  const cluster_pb::InstanceRecord* record = instances.find(vm.id.get_value());
  return record != nullptr && Epoch(record->epoch()) == vm.epoch ? record : nullptr;
}

bool DatastoreTable::is_inspected(const Vm& vm, DatastoreId datastore) const {
  const cluster_pb::InstanceRecord* record = find_instance(vm);
  return record != nullptr && std::ranges::count(record->inspections(), datastore.get_value(),
                                                 &cluster_pb::Inspection::datastore) != 0;
}

void DatastoreTable::index_vm(VmId vm, const VmDefinitions& definitions) {
  VmDatastores entry;
  if (!datastores.empty()) {
    const DefinitionSummary& summary = *definitions.current.summary;
    const WritableDiskSet disks = summary.collect_writable_disks();
    entry.current = list_disk_datastores(*this, disks);
    if (are_disks_fenceable(*this, disks)) {
      entry.is_fenceable = !summary.has_state_outside_disks;
      entry.nvram_datastore =
          find_nvram_datastore(*this, summary.storage_profile.nvram_image, entry.current);
    }
    entry.has_default_tpm = entry.is_fenceable && summary.has_default_tpm;
    entry.has_secondary_storage = entry.is_fenceable && summary.has_secondary_storage;
    entry.required = definitions.latest.summary != definitions.current.summary
                         ? list_disk_datastores(*this, definitions.collect_writable_disks())
                         : entry.current;
  }
  if (entry.required.empty()) {
    vm_datastores.erase(vm.get_value());
  } else if (entry != get_vm_datastores(vm)) {
    vm_datastores.get_mutable(vm.get_value()) = std::move(entry);
  }
}

void DatastoreTable::erase_vm(VmId vm) {
  vm_datastores.erase(vm.get_value());
  instances.erase(vm.get_value());
}

void DatastoreTable::encode_changes(const DatastoreTable& earlier,
                                    cluster_pb::Snapshot& changes) const {
  if (!last_id.is_set()) {
    return;
  }
  cluster_pb::StoredDatastoreTable& stored = *changes.mutable_datastore_table();
  stored.set_last_id(last_id.get_value());
  datastores.for_each_change(earlier.datastores, [&](std::size_t id, auto, const auto* current) {
    if (current == nullptr) {
      changes.mutable_removals()->add_datastores(id);
      return;
    }
    const Datastore& datastore = *current;
    cluster_pb::StoredDatastore& record = *stored.add_datastores();
    record.set_id(datastore.id.get_value());
    *record.mutable_spec() = datastore.spec;
    record.mutable_attachments()->Assign(datastore.attachments.begin(),
                                         datastore.attachments.end());
    record.set_claim_token(datastore.claim_token);
    record.mutable_fences()->Assign(datastore.fences.begin(), datastore.fences.end());
    record.set_failed_fence_count(datastore.failed_fence_count);
    record.set_loss_count(datastore.loss_count);
    record.set_takeover_end_ms(datastore.takeover_end_ms);
  });
  slot_volumes.for_each_change(earlier.slot_volumes, [&](auto, auto, const auto* current) {
    *stored.add_slot_volumes() = *current;  // None is ever removed.
  });
  instances.for_each_change(earlier.instances, [&](std::size_t id, auto, const auto* current) {
    if (current != nullptr) {
      *stored.add_instances() = *current;
    } else {
      changes.mutable_removals()->add_instances(id);
    }
  });
}

Status DatastoreTable::merge_changes(const cluster_pb::Snapshot& changes) {
  const cluster_pb::StoredDatastoreTable& stored = changes.datastore_table();
  QFENCE_RETURN_IF_ERROR(validate_range("last datastore id", stored.last_id(), 0, kMaxId));
  last_id = DatastoreId(stored.last_id());
  for (const std::uint64_t id : changes.removals().datastores()) {
    datastores.erase(id);
  }
  for (const std::uint64_t id : changes.removals().instances()) {
    instances.erase(id);
  }
  for (const cluster_pb::StoredDatastore& record : stored.datastores()) {
    QFENCE_RETURN_IF_ERROR(validate_range("datastore id", record.id(), 1, stored.last_id()));
    QFENCE_RETURN_IF_ERROR(validate_datastore_spec(record.spec()));
    Datastore& datastore = datastores.get_mutable(record.id());
    datastore = {.id = DatastoreId(record.id()),
                 .spec = record.spec(),
                 .claim_token = record.claim_token(),
                 .fences = {record.fences().begin(), record.fences().end()},
                 .failed_fence_count = record.failed_fence_count(),
                 .loss_count = record.loss_count(),
                 .takeover_end_ms = record.takeover_end_ms()};
    for (const cluster_pb::Attachment& attachment : record.attachments()) {
      QFENCE_RETURN_IF_ERROR(validate_range("attached host id", attachment.host(), 1, kMaxId));
      QFENCE_RETURN_IF_ERROR(validate_range("changed_ms", attachment.changed_ms(), 0, kMaxTimeMs));
      datastore.attachments.get_mutable(attachment.host()) = attachment;
    }
  }
  for (const cluster_pb::SlotVolume& volume : stored.slot_volumes()) {
    QFENCE_RETURN_IF_ERROR(
        validate_range("slot volume id", volume.id(), 1, slot_volumes.size() + 1));
    slot_volumes.get_mutable(volume.id()) = volume;
  }
  for (const cluster_pb::InstanceRecord& record : stored.instances()) {
    QFENCE_RETURN_IF_ERROR(validate_range("inspected VM id", record.vm(), 1, kMaxId));
    instances.get_mutable(record.vm()) = record;
  }
  return {};
}

}  // namespace qfence

#pragma once

#include <string_view>
#include <vector>

#include "base/result.h"
#include "core/state/containers/chunked_table.h"
#include "core/state/datastore.pb.h"
#include "core/state/guests/definition_index.h"
#include "core/state/vm.h"

namespace qfence {

namespace cluster_pb {
class Snapshot;
}

// Ids are assigned consecutively from 1 and never reused.
using DatastoreId = StrongId<struct DatastoreIdTag>;

struct Datastore {
  DatastoreId id;
  cluster_pb::DatastoreSpec spec;
  ChunkedTable<cluster_pb::Attachment> attachments;  // By host id, for its online incarnation.
  // From the first host that read this cluster's claim. A host that reads another one has mounted
  // other storage at the same path.
  std::string claim_token;
  std::vector<cluster_pb::StorageFence> fences;  // The unconfirmed ones, oldest first.
  std::uint64_t failed_fence_count = 0;
  std::uint64_t loss_count = 0;  // How often an attachment has become LOST.
  // Until this cluster time, the guests of the claim's previous owner may still write.
  std::int64_t takeover_end_ms = 0;

  const std::string& get_name() const { return spec.name(); }
  // Its health is UNKNOWN if the host has not reported.
  const cluster_pb::Attachment& get_attachment(HostId host) const;
};

// What the writable disks of one VM imply. The lists are ascending.
struct VmDatastores {
  std::vector<DatastoreId> current;   // Of Vm::spec.
  std::vector<DatastoreId> required;  // Of Vm::spec and Vm::pending_spec: a destination needs them.
  // Vm::spec writes nothing but unshared disks of datastores with fencing=true.
  bool is_fenceable = false;
  bool has_default_tpm = false;        // Overrides is_fenceable from feature version 2.
  bool has_secondary_storage = false;  // Overrides is_fenceable from feature version 3.
  // The datastore whose fence covers the UEFI variables, if is_fenceable is false only because of
  // them. Counts from feature version 3.
  DatastoreId nvram_datastore;

  bool operator==(const VmDatastores&) const = default;
};

// The datastores' part of the replicated state. A copy costs O(1).
struct DatastoreTable {
  ChunkedTable<Datastore> datastores;  // By id.
  DatastoreId last_id;
  // By VM id; derived from the definitions. A VM that uses no datastore has no entry.
  ChunkedTable<VmDatastores> vm_datastores;
  ChunkedTable<cluster_pb::InstanceRecord> instances;  // By VM id.
  ChunkedTable<cluster_pb::SlotVolume> slot_volumes;   // By id.

  // Each returns nullptr for an unknown datastore.
  const Datastore* find_datastore(DatastoreId id) const { return datastores.find(id.get_value()); }
  const Datastore* find_datastore(std::string_view name) const;
  // Returns the datastore that holds the WritableDisk::identity `disk`, or nullptr.
  const Datastore* find_disk_datastore(const std::string& disk) const;
  // The other SCSI datastores on the logical unit of `datastore`, which 0.5.0 accepted.
  std::vector<const Datastore*> list_unit_aliases(const Datastore& datastore) const;
  const VmDatastores& get_vm_datastores(VmId vm) const;
  // Returns nullptr unless the instance with Vm::epoch was inspected.
  const cluster_pb::InstanceRecord* find_instance(const Vm& vm) const;
  bool is_inspected(const Vm& vm, DatastoreId datastore) const;

  // Call after each change of the VM's definitions.
  void index_vm(VmId vm, const VmDefinitions& definitions);
  void erase_vm(VmId vm);

  void encode_changes(const DatastoreTable& earlier, cluster_pb::Snapshot& changes) const;
  // If `changes` has or removes a datastore, the caller then indexes each VM.
  Status merge_changes(const cluster_pb::Snapshot& changes);
};

}  // namespace qfence

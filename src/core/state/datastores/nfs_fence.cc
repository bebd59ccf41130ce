#include "core/state/datastores/nfs_fence.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/datastores/storage_access.h"

namespace qfence {
namespace {

using cluster_pb::DatastoreSpec;

// Each one costs two log entries, and the server's lease ends a fence that keeps failing.
constexpr std::uint32_t kMaxReplacementCount = 20;

// A server that also tells its clients apart by address would apply the fence to the wrong host.
bool has_online_owner(const ClusterState& state, const std::string& owner) {
  return std::ranges::any_of(get_datastores(state).datastores, [&](const Datastore& datastore) {
    return std::ranges::any_of(datastore.attachments, [&](const cluster_pb::Attachment& other) {
      return other.nfs_client().owner() == owner;
    });
  });
}

// All mounts of one server share a client, also those that no datastore declares.
bool may_use_nfs(const ClusterState& state, const Vm& vm) {
  const DatastoreTable& table = get_datastores(state);
  const VmDatastores& datastores = table.get_vm_datastores(vm.id);
  return !vm.spec->libvirt_xml().empty() &&
         (!datastores.is_fenceable || datastores.has_default_tpm ||
          datastores.has_secondary_storage ||
          std::ranges::any_of(datastores.required, [&](DatastoreId id) {
            return table.find_datastore(id)->spec.type() == DatastoreSpec::NFS;
          }));
}

}  // namespace

const cluster_pb::NfsClient* find_nfs_client(const Datastore& datastore, HostId host) {
  const cluster_pb::NfsClient& client = datastore.get_attachment(host).nfs_client();
  return datastore.spec.type() == DatastoreSpec::NFS && datastore.spec.fencing() &&
                 !client.owner().empty()
             ? &client
             : nullptr;
}

bool may_hold_locks(const ClusterState& state, const Host& host, const Datastore& datastore) {
  return std::ranges::any_of(*host.vm_ids, [&](VmId id) {
    const Vm& vm = *state.find_vm(id);
    const StorageProfile& profile = state.get_data().definition_index.get_storage_profile(vm);
    return std::ranges::binary_search(get_required_datastores(state, vm), datastore.id) ||
           contains_disk(datastore.spec, profile.nvram_image) ||
           profile.gap == FenceGap::kStateOutsideDisks;
  });
}

Result<NfsFenceProgress> record_nfs_fence_step(
    const ClusterState& state, const cluster_pb::ReportDatastore::FenceResult& result,
    bool is_obsolete, cluster_pb::StorageFence& fence) {
  const bool is_success = result.error().empty();
  if (result.has_spent_replacement() && fence.has_nfs_replacement() &&
      result.spent_replacement().client_id() == fence.nfs_replacement().client_id()) {
    fence.clear_nfs_replacement();
    fence.set_spent_replacement_count(fence.spent_replacement_count() + 1);
    return is_success || fence.spent_replacement_count() < kMaxReplacementCount
               ? NfsFenceProgress::kHasResult
               : NfsFenceProgress::kAbandoned;
  }
  if (result.has_added_replacement() && !fence.has_nfs_replacement()) {
    if (is_obsolete || has_online_owner(state, fence.nfs_client().owner())) {
      QFENCE_PROBE("nfs_replacement_refused");
      return NfsFenceProgress::kAbandoned;
    }
    *fence.mutable_nfs_replacement() = result.added_replacement();
    return NfsFenceProgress::kContinues;
  }
  if (is_success || result.has_spent_replacement()) {
    return make_error(ErrorCode::kConflict, "the step of the NFS fence of host id {} is stale",
                      result.host());
  }
  return NfsFenceProgress::kHasResult;
}

std::set<VmId> list_vms_behind_nfs_fence(const ClusterState& state, const Host& host) {
  std::set<VmId> ids;
  for (const Datastore& datastore : get_datastores(state).datastores) {
    if (std::ranges::any_of(datastore.fences, [&](const cluster_pb::StorageFence& fence) {
          return HostId(fence.host()) == host.id && fence.has_nfs_replacement();
        })) {
      std::ranges::copy_if(*host.vm_ids, std::inserter(ids, ids.end()),
                           [&](VmId id) { return may_use_nfs(state, *state.find_vm(id)); });
    }
  }
  return ids;
}

}  // namespace qfence

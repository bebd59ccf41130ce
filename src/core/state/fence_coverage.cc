#include "core/state/fence_coverage.h"

#include <algorithm>

#include "core/state/datastores/storage_access.h"
#include "core/state/datastores/storage_fence.h"
#include "core/state/guests/guest_status.h"

namespace qfence {
namespace {

// A shard accepts a mark only if it enforces epochs, and every successor has a higher one.
FenceGap find_shard_gap(const Host& host, const StorageProfile& profile) {
  if (!std::ranges::all_of(profile.named_servers, [&](const std::string& address) {
        return has_offer_entry(*host.offers, fmt::format("{} ", offer_kind::kShard), address);
      })) {
    return FenceGap::kNamedServer;
  }
  const std::vector<SlotStoreId>& stores = *host.short_lease.stores;
  return !stores.empty() && stores.front().datastore == 0 ? FenceGap::kNone
                                                          : FenceGap::kNoShardSlots;
}

FenceGap find_datastore_gap(const ClusterState& state, const Host& host, const Vm& vm) {
  if (!has_storage_barrier(state, vm)) {
    return FenceGap::kUninspected;
  }
  if (host.state == HostState::kOnline || is_instance_excluded(state, vm)) {
    return FenceGap::kNone;
  }
  return get_datastores(state).find_instance(vm)->is_closed() ? FenceGap::kUnconfirmedFence
                                                              : FenceGap::kUninspected;
}

FenceGap find_top_image_gap(const DatastoreTable& table, const VmDatastores& datastores,
                            const StorageProfile& profile) {
  if (!std::ranges::all_of(datastores.current, [&](DatastoreId id) {
        return table.find_datastore(id)->spec.fencing();
      })) {
    return FenceGap::kUnfencedDatastore;
  }
  if (profile.uses_shards && !datastores.current.empty()) {
    return FenceGap::kMixedStorage;
  }
  if (datastores.is_fenceable || datastores.nvram_datastore.is_set()) {
    return FenceGap::kNone;
  }
  return profile.nvram_image.empty() || datastores.current.empty() ? FenceGap::kUndeclaredStorage
                                                                   : FenceGap::kUnfencedNvram;
}

// Whether a block job's late writes to a backing image or to its target are excluded. On NFS it
// needs a lock that excludes the successor's, also after the fence. A logical unit's fence rejects
// every write of the host. On Ceph the image has a client of its own, which no inspection lists.
bool is_job_image_fenced(const DatastoreTable& table, const VmDatastores& datastores,
                         const std::string& identity) {
  const Datastore* datastore = table.find_disk_datastore(identity);
  return datastore != nullptr && datastore->spec.fencing() &&
         (datastore->spec.type() == cluster_pb::DatastoreSpec::NFS ||
          (datastore->spec.type() == cluster_pb::DatastoreSpec::SCSI &&
           std::ranges::binary_search(datastores.current, datastore->id)));
}

// The definition shows neither the target of a backup nor the base of an inactive commit.
bool has_unfenced_job_target(const ClusterState& state, const Vm& vm) {
  const DatastoreTable& table = get_datastores(state);
  return std::ranges::any_of(
      state.get_data().disk_table.get_disks(vm.id).images(), [&](const cluster_pb::Image& image) {
        return image.is_job_target() &&
               !is_job_image_fenced(table, table.get_vm_datastores(vm.id), image.source());
      });
}

}  // namespace

FenceGap find_definition_gap(const ClusterState& state, const Vm& vm) {
  const StorageProfile& profile = state.get_data().definition_index.get_storage_profile(vm);
  if (profile.gap != FenceGap::kNone) {
    return profile.gap;
  }
  const DatastoreTable& table = get_datastores(state);
  const VmDatastores& datastores = table.get_vm_datastores(vm.id);
  if (profile.uses_other_disks) {
    if (const FenceGap gap = find_top_image_gap(table, datastores, profile);
        gap != FenceGap::kNone) {
      return gap;
    }
  } else if (!profile.nvram_image.empty()) {
    return FenceGap::kUnfencedNvram;
  }
  return std::ranges::all_of(profile.backing_images,
                             [&](const std::string& image) {
                               return is_job_image_fenced(table, datastores, image);
                             })
             ? FenceGap::kNone
             : FenceGap::kUnfencedBackingImage;
}

FenceGap find_fence_gap(const ClusterState& state, const Host& host, const Vm& vm) {
  // No fence lists a migration's target, and its source would resume with a lower epoch. A source
  // is like any other instance: its target never resumes once the source's host is fenced.
  if (vm.host != host.id) {
    return FenceGap::kMigration;
  }
  if (vm.origin == InstanceOrigin::kAdoption) {
    return FenceGap::kAdoption;
  }
  if (const FenceGap gap = find_definition_gap(state, vm); gap != FenceGap::kNone) {
    return gap;
  }
  if (has_unfenced_job_target(state, vm)) {
    return FenceGap::kBlockJob;
  }
  if (!get_guest_status(vm).condition().problem().empty()) {
    return FenceGap::kGuestProblem;
  }
  const StorageProfile& profile = state.get_data().definition_index.get_storage_profile(vm);
  return profile.uses_shards ? find_shard_gap(host, profile) : find_datastore_gap(state, host, vm);
}

}  // namespace qfence

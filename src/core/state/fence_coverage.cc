#include "core/state/fence_coverage.h"

#include <algorithm>

#include "core/state/datastores/storage_access.h"
#include "core/state/datastores/storage_fence.h"
#include "core/state/guests/guest_status.h"

namespace qfence {
namespace {

// A shard accepts a mark only if it enforces epochs, and every successor has a higher one.
FenceGap find_shard_gap(const Host& host) {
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

}  // namespace

FenceGap find_definition_gap(const ClusterState& state, const Vm& vm) {
  const StorageProfile profile = state.get_data().definition_index.get_storage_profile(vm);
  if (profile.gap != FenceGap::kNone || !profile.uses_other_disks) {
    return profile.gap;
  }
  const DatastoreTable& table = get_datastores(state);
  const VmDatastores& datastores = table.get_vm_datastores(vm.id);
  if (!std::ranges::all_of(datastores.current, [&](DatastoreId id) {
        return table.find_datastore(id)->spec.fencing();
      })) {
    return FenceGap::kUnfencedDatastore;
  }
  if (profile.uses_shards && !datastores.current.empty()) {
    return FenceGap::kMixedStorage;
  }
  return datastores.is_fenceable ? FenceGap::kNone : FenceGap::kUndeclaredStorage;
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
  if (!get_guest_status(vm).condition().problem().empty()) {
    return FenceGap::kGuestProblem;
  }
  return state.get_data().definition_index.get_storage_profile(vm).uses_shards
             ? find_shard_gap(host)
             : find_datastore_gap(state, host, vm);
}

}  // namespace qfence

#pragma once

#include "core/state/datastores/storage_access.h"

namespace qfence {

// Boots with the same key compete for one storage. It is a datastore's id, or a negative value for
// the block service and for undeclared storage.
inline std::int64_t get_storage_key(const ClusterState& state, const Vm& vm) {
  constexpr std::int64_t kBlockServiceKey = -1;
  constexpr std::int64_t kUndeclaredStorageKey = -2;
  if (const auto& ids = get_datastores(state).get_vm_datastores(vm.id).current; !ids.empty()) {
    return static_cast<std::int64_t>(ids.front().get_value());
  }
  return vm.spec->libvirt_xml().empty() || vm.spec->storage_enforces_epochs()
             ? kBlockServiceKey
             : kUndeclaredStorageKey;
}

}  // namespace qfence

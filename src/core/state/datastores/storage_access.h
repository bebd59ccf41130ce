#pragma once

// Whether a host reaches the storage of a VM: the VM's datastores, and the host-wide storage that
// `storage` and `storage_probe_paths` in qfenced.toml name (Host::has_storage). Times are cluster
// time. Each function takes O(datastores of the VM).

#include <cstdint>
#include <optional>
#include <vector>

#include "core/state/cluster_state.h"

namespace qfence {

inline const DatastoreTable& get_datastores(const ClusterState& state) {
  return state.get_data().datastore_table;
}

// The datastores that a destination of `vm` must reach, ascending. Usually empty or one.
inline const std::vector<DatastoreId>& get_required_datastores(const ClusterState& state,
                                                               const Vm& vm) {
  return get_datastores(state).get_vm_datastores(vm.id).required;
}

// The datastores on which the current instance of `vm` is inspected and fenced, ascending: those of
// its disks, and that of its UEFI variables. The loss of the latter alone moves no VM.
std::vector<DatastoreId> list_fenced_datastores(const ClusterState& state, const Vm& vm);

// Returns one of `datastores` on which `host` may start no VM, or nullptr.
const Datastore* find_unavailable_datastore(const ClusterState& state,
                                            const std::vector<DatastoreId>& datastores,
                                            HostId host);
// Whether `host` may start `vm`, as far as its datastores are concerned.
bool has_datastores(const ClusterState& state, const Vm& vm, HostId host);

// Whether `host` has lost storage that the current instance of `vm` uses.
bool has_lost_storage(const ClusterState& state, const Vm& vm, const Host& host);
// Whether has_lost_storage() can hold for any VM on `host`. Takes O(datastores).
bool has_lost_any_storage(const ClusterState& state, const Host& host);

// The cluster time at which `host` lost the VM's storage, judged by its report, if it has.
std::optional<std::int64_t> find_storage_loss_ms(const ClusterState& state, const Vm& vm,
                                                 const Host& host);

// A VM leaves a host that lost its storage only from get_storage_failure_ms() of that host, and
// only for a destination whose get_storage_stable_ms() has passed too. So neither a path failover
// nor an outage that ends unevenly moves it. The first is unset unless has_lost_storage().
// The second never passes until a probe has succeeded there since the latest loss on any host.
std::optional<std::int64_t> get_storage_failure_ms(const ClusterState& state, const Vm& vm,
                                                   const Host& host);
std::int64_t get_storage_stable_ms(const ClusterState& state, const Vm& vm, const Host& host);
// The values other than 0 that get_storage_stable_ms() can have for `host`.
std::vector<std::int64_t> list_storage_stable_times(const ClusterState& state, const Host& host);

// Until then, the guests of a cluster from which a datastore of `vm` was taken over may write.
std::int64_t get_takeover_end_ms(const ClusterState& state, const Vm& vm);
// Whether a host that reaches `datastore` has yet to carry out fencing=false.
bool is_release_pending(const ClusterState& state, const Datastore& datastore);

}  // namespace qfence

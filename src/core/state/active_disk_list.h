#pragma once

#include "core/state/cluster_state.h"

namespace qfence {

// Returns a VM whose claim keeps the VM `id` from using `disk`, or null. A VM's backing images
// count only once it has run, so the order of an inventory's VMs has no effect. A start checks them
// too.
const Vm* find_conflicting_vm(const ClusterState& state, VmId id, const WritableDisk& disk);

// Names a VM that writes the same secondary storage as `vm`, which the state accepted below feature
// version 3. Empty if there is none.
std::string describe_secondary_conflict(const ClusterState& state, const Vm& vm);

}  // namespace qfence

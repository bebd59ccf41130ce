#pragma once

// Explains to the operator why VMs are not running.

#include <cstdint>
#include <string>
#include <vector>

#include "core/placement/planner.h"

namespace qfence {

// The VMs in kQueued in service order: highest priority first, then oldest first. The position of
// element i is i + 1, and its waiting time is the cluster time minus Vm::queued_since_ms.
std::vector<VmId> list_queue(const ClusterState& state);

// Why `vm` is in its state; never empty. Costs O(hosts) for a queued VM, otherwise O(1).
std::string explain_vm_state(const ClusterState& state, const HostHealth& health, const Vm& vm);

}  // namespace qfence

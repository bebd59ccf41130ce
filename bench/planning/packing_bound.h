#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "core/state/cluster_state.h"

namespace qfence {

// Numbers of VMs by priority, highest first.
using ClassCounts = std::map<std::uint32_t, int, std::greater<>>;

ClassCounts count_queued_vms(const ClusterState& state);

// For each priority, an upper bound on the number of queued VMs that any packing can place while it
// places at least `achieved` of each higher priority. The bound comes from CBC's branch and cut.
ClassCounts compute_packing_bound(const ClusterState& state, const ClassCounts& achieved);

}  // namespace qfence

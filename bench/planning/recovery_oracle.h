#pragma once

#include <optional>
#include <vector>

#include "core/state/cluster_state.h"

namespace qfence {

// Whether the queued VMs `vms` of `state` can all start, with no host getting more than
// `max_starts_per_vcpu`; empty if CBC does not decide it. It shares no code with the planner.
// Precondition: each VM is in at most one rule.
std::optional<bool> decide_placement(const ClusterState& state, const std::vector<VmId>& vms,
                                     std::optional<double> max_starts_per_vcpu = std::nullopt);

}  // namespace qfence

#pragma once

#include <functional>
#include <optional>
#include <string>

#include "core/placement/what_if.h"

namespace qfence {

// Whether an active HA VM of `after` starts after a VM that is active only in `before`.
bool has_lost_dependency(const ClusterState& before, const ClusterState& after);

// Describes the first host or rack whose loss is survivable only in `before`, or whose shortfall is
// larger in `after` because of more demand, less capacity or a rule. A silent host may return or
// not, so both cases count. Calls compute_headroom() up to twice for each, and get_before() only if
// `after` has a shortfall.
std::optional<std::string> describe_lost_headroom(
    const std::function<const ClusterState&()>& get_before, const ClusterState& after,
    const HostHealth& health, VmConstraintCache& cache);

}  // namespace qfence

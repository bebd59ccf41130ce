#pragma once

#include <optional>
#include <string>

#include "core/placement/planner.h"

namespace qfence {

// Whether an active HA VM of `after` starts after a VM that is active only in `before`.
bool has_lost_dependency(const ClusterState& before, const ClusterState& after);

// Describes the first host or rack whose loss is survivable only in `before`, or whose shortfall is
// larger in `after` because of more demand, less capacity or a rule. A silent host may return or
// not, so both cases count. Calls compute_headroom() up to twice for each.
std::optional<std::string> describe_lost_headroom(const ClusterState& before,
                                                  const ClusterState& after,
                                                  const HostHealth& health);

}  // namespace qfence

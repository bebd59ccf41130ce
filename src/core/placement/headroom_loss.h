#pragma once

#include <optional>
#include <string>

#include "core/placement/planner.h"

namespace qfence {

// Describes the first host or rack whose loss is survivable only in `before`, or whose shortfall is
// larger in `after` because of more demand, less capacity or a rule. A silent host may return or
// not, so both cases count. Calls compute_headroom() up to twice for each.
std::optional<std::string> describe_lost_headroom(const ClusterState& before,
                                                  const ClusterState& after,
                                                  const HostHealth& health);

}  // namespace qfence

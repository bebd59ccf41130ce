#pragma once

#include <optional>
#include <string>

#include "core/state/cluster_state.h"

namespace qfence {

// Describes the first host or rack whose loss is survivable only in `before`, or whose shortfall is
// larger in `after` because of more demand, less capacity or a rule. Calls compute_headroom() up to
// twice.
std::optional<std::string> describe_lost_headroom(const ClusterState& before,
                                                  const ClusterState& after);

}  // namespace qfence

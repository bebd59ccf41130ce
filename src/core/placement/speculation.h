#pragma once

#include "core/placement/planner.h"

namespace qfence {

// Applies the planner's commands to a copy of the state, and confirms each stop on a reachable
// host, until every VM that can get a host has an instance or a reservation.
void settle_placements(ClusterState& state, const HostHealth& health);

}  // namespace qfence

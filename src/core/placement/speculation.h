#pragma once

#include "core/placement/planner.h"

namespace qfence {

// A copy of `state` in which the hosts `ids` are fenced.
ClusterState fence_hosts(const ClusterState& state, const std::set<HostId>& ids);

// Applies the planner's commands to a copy of the state, and confirms each stop on a reachable
// host, until every VM that can get a host has an instance or a reservation.
void settle_placements(ClusterState& state, const HostHealth& health);

}  // namespace qfence

#pragma once

#include "core/placement/planner.h"

namespace qfence {

// What an agent reports once it has reached the goal of `desired`.
InstanceReport make_successful_report(VmId vm, const DesiredInstance& desired);

// The hosts that are revoked, or online and unreachable. Predictions count them as lost.
std::set<HostId> collect_failing_hosts(const ClusterState& state, const HostHealth& health);

// A copy of `state` in which the hosts `ids` are revoked at now_ms, and then fenced.
ClusterState fence_hosts(const ClusterState& state, const std::set<HostId>& ids,
                         std::int64_t now_ms);

// Applies the planner's commands to a copy of the state, and completes each stop and migration on
// reachable hosts, until every VM that can get a host has an instance or a reservation.
void settle_placements(ClusterState& state, const HostHealth& health);

}  // namespace qfence

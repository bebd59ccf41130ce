#pragma once

// Whether a drain is safe, and can finish.

#include "core/placement/planner.h"

namespace qfence {

// O(1). Whether check_drain() can refuse `command`.
bool is_drain_check_needed(const ClusterState& state, const cluster_pb::Command& command);

// Returns kConflict unless the hosts that are neither drained, shutting down nor failed are a
// majority of the voters.
Status check_majority_without_drained_hosts(const ClusterState& state, const HostHealth& health);

// Refuses a command that drains a further host which the majority needs, or that would leave a VM
// on a drained host or without a host. It runs the planner, so call it off the node's thread.
Status check_drain(const ClusterState& state, const HostHealth& health,
                   const cluster_pb::Command& command);

}  // namespace qfence

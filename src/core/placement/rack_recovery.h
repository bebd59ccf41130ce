#pragma once

// A rack's loss that is reported as survivable must remain so if its hosts fail one after another,
// also under different leaders.

#include <optional>

#include "core/placement/planner.h"

namespace qfence {

// Empty unless `plan` recovers VMs of one rack, and either leaves some of them queued or makes the
// loss of that rack's other hosts unsurvivable. Then it returns destinations for the whole rack
// that agree with the earlier batches, if it finds any.
std::optional<HostAssignments> find_needed_rack_solution(const ClusterState& state,
                                                         const HostHealth& health,
                                                         std::int64_t cluster_time_ms,
                                                         const Plan& plan);

// Whether the starts of `destinations` can move there without taking capacity that the VMs of
// failing hosts need, or that keeps the loss of the rest of a recovering rack survivable.
bool may_move_starts(const ClusterState& state, const HostHealth& health,
                     const HostAssignments& destinations);

}  // namespace qfence

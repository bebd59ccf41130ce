#pragma once

// A rack's loss that is reported as survivable must remain so if its hosts fail one after another,
// also under different leaders.

#include <optional>
#include <set>

#include "core/placement/planner.h"

namespace qfence {

// The hosts of the one rack whose VMs `plan` recovers, if it either leaves some of them queued or
// makes the loss of that rack's other hosts unsurvivable. Otherwise none.
std::set<HostId> find_unsurvivable_rack(const ClusterState& state, const HostHealth& health,
                                        std::int64_t cluster_time_ms, const Plan& plan);
// The result of solve_loss() for `rack` before its latest fences, if it agrees with the placements
// since then.
std::optional<HostAssignments> find_earlier_solution(const ClusterState& state,
                                                     const HostHealth& health,
                                                     const std::set<HostId>& rack);

// Whether the starts of `destinations` can move there without taking capacity that the VMs of
// failing hosts need, or that keeps the loss of the rest of a recovering rack survivable.
bool may_move_starts(const ClusterState& state, const HostHealth& health,
                     const HostAssignments& destinations);

}  // namespace qfence

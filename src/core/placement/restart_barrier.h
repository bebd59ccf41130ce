#pragma once

// The VMs that a restart has queued are placed in rounds. A round begins once every stop, start and
// migration of the previous one has ended, so the planner solves the same problems as the request's
// preview did, in whatever order the hosts report (journal/bulk-restart-order.md).

#include <optional>
#include <vector>

#include "core/placement/plan_context.h"
#include "core/placement/problem.h"

namespace qfence {

// Whether `vm` is queued by a restart whose round has not ended.
bool awaits_restart_round(PlanContext& context, const Vm& vm);

// During a round, `demands` must be postponed, and this returns only the VMs whose claimed host has
// become free. Returns nullopt between rounds, and whenever an urgent or newer demand is waiting.
std::optional<HostAssignments> continue_restart_round(PlanContext& context,
                                                      const std::vector<Demand>& demands);

}  // namespace qfence

#pragma once

#include "core/placement/packing.h"
#include "core/placement/plan_context.h"

namespace qfence {

// Frees capacity for the queued items that `packing` left unplaced, in service order: it stops VMs
// of strictly lower priority, and unassigns later items that would take the capacity. The items
// themselves are placed by a later plan, once the stops are confirmed.
void preempt_lower_priorities(PlanContext& context, Packing& packing);

}  // namespace qfence

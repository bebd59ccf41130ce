#pragma once

#include "core/placement/moves.h"
#include "core/placement/problem_builder.h"

namespace qfence {

// Frees capacity for the queued demands that `solution` leaves unplaced, in service order: by the
// fewest live migrations or else, with preemption=true, by stopping VMs of lower priority. Later
// demands of `solution` yield that capacity. A later plan places the demands themselves.
void make_room(PlanContext& context, ProblemBuilder& builder, Mover& mover, const Problem& problem,
               Solution& solution);

}  // namespace qfence

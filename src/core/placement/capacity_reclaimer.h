#pragma once

#include "core/placement/moves.h"
#include "core/placement/problem_builder.h"

namespace qfence {

// Frees capacity for the demands that `solution` leaves unplaced although they need a host, in
// service order: by the fewest live migrations or else, with preemption=true, by stopping VMs of
// lower priority. Later demands of `solution` yield that capacity and the migrations' destinations.
// Returns for each demand its host in `solution`, or else the one that it has claimed, on which a
// later plan places it.
Solution reclaim_capacity(PlanContext& context, ProblemBuilder& builder, Mover& mover,
                          const Problem& problem, Solution& solution);

}  // namespace qfence

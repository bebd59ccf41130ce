#pragma once

#include "core/placement/problem.h"

namespace qfence {

// Sets Group::home. A VM that never ran takes its initial_hosts round-robin. A VM that was enabled
// again, restored, or lost in a restart of the cluster returns to its last host.
void assign_home_hosts(const PlanContext& context, Problem& problem);

}  // namespace qfence

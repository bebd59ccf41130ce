#pragma once

#include "core/placement/problem.h"

namespace qfence {

// Sets ProblemHost::reserved, so that small VMs leave room for restarting the large enabled ones.
void reserve_capacity_for_large_vms(const ClusterState& state, Problem& problem);

}  // namespace qfence

#pragma once

#include "core/placement/plan_context.h"

namespace qfence {

// The whole plan while ClusterState::are_vms_stopped() holds: it stops each active VM once the VMs
// that start after it, directly or not, have stopped.
Plan plan_cluster_stop(PlanContext context);

}  // namespace qfence

#pragma once

// The actions for VMs that have an instance.

#include "core/placement/packing.h"
#include "core/placement/plan_context.h"

namespace qfence {

// Migrates or relocates each placed item that has an instance.
void move_placed_vms(PlanContext& context, const Packing& packing);

}  // namespace qfence

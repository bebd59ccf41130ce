#pragma once

// The actions for VMs that have an instance.

#include "core/placement/packing.h"
#include "core/placement/plan_context.h"

namespace qfence {

// Migrates or relocates each placed item that has an instance.
void move_placed_vms(PlanContext& context, const Packing& packing);
// Queues those of `moving_items` that got no destination and cannot stay: the VMs of a host that
// shuts down, and affinity groups with an unusable reservation.
void requeue_stranded_vms(PlanContext& context, const std::vector<PackingItem>& moving_items,
                          const VmIdSet& placed_vms);
// Aborts each migration that has exceeded migration_timeout_ms.
void abort_overdue_migrations(PlanContext& context);

}  // namespace qfence

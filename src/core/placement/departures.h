#pragma once

// Whether a VM must leave its host or its reservation, and how. Choosing a destination is the
// solver's job.

#include <cstdint>
#include <vector>

#include "core/placement/plan_context.h"

namespace qfence {

enum class DemandKind : std::uint8_t {
  kQueued,
  kEvacuation,  // The host is shutting down or has lost storage, or a reservation is unusable.
  kExpected,    // The VM is about to be queued. Capacity is reserved, but no command results.
  kVoluntary,   // A drain or a changed rule. It gets only the capacity that the others leave.
};

struct Departure {
  const Vm* vm = nullptr;
  DemandKind kind = DemandKind::kEvacuation;  // Or kVoluntary.
  bool needs_stable_storage = false;          // The destination must satisfy has_stable_storage().
};

// At most one for each VM. Some of them may fit nowhere.
std::vector<Departure> collect_departures(PlanContext& context);
// Whether `host` has had its storage long enough to receive `vm` from a host that lost it.
// Precondition: the result is the same for all VMs with equal HostRequirements.
bool has_stable_storage(const PlanContext& context, const Vm& vm, const Host& host);
// Repeats the plan when a quarantine ends or a host's storage has become stable.
void schedule_host_changes(PlanContext& context);

// Whether `host` has been shutting down for too long to migrate a VM.
bool is_handover_overdue(PlanContext& context, const Host& host);
// If false, the VM is stopped and started on its destination.
bool should_migrate_live(PlanContext& context, const Vm& vm, const Host& source);
// Queues those of `departures` that got no destination and cannot stay: the VMs of a host that
// shuts down, and affinity groups with an unusable reservation. A live handover waits while its VM
// is in `claiming_vms`, or lacks a destination only because a host is silent or lagging.
void requeue_unplaced_vms(PlanContext& context, const std::vector<Departure>& departures,
                          const VmIdSet& placed_vms, const VmIdSet& claiming_vms);
// Aborts each migration that has exceeded migration_timeout_ms.
void abort_overdue_migrations(PlanContext& context);

}  // namespace qfence

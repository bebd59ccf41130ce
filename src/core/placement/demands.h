#pragma once

// Which VMs need a host now.

#include <vector>

#include "core/placement/problem.h"

namespace qfence {

// The departures, the queued VMs, those that return after a drain, and the VMs of hosts whose fence
// is expected. Empty if only the latter exist.
std::vector<Demand> collect_demands(PlanContext& context, const std::vector<Departure>& departures);

// Removes the demands that would wait for a dependency that neither runs nor is in `placed_vms`.
// Returns whether it removed one.
bool remove_blocked_demands(const PlanContext& context, const VmIdSet& placed_vms,
                            std::vector<Demand>& demands);

// A loss frees no capacity, so a queued VM can get a host through it only if a rule relates it to a
// VM of a failed host. Returns those VMs by host id, ascending.
std::vector<std::vector<VmId>> index_bound_queued_vms(const ClusterState& state);

// Sets ProblemHost::start_count: the starts in progress or reserved, and in a recovery also the
// completed ones of its earlier batches and the equivalent of the leader's work.
void count_starts(const PlanContext& context, const std::vector<Demand>& demands,
                  std::vector<ProblemHost>& hosts);

}  // namespace qfence

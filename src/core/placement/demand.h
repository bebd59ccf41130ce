#pragma once

// Turns the state into a packing problem: which VMs need a host, and which hosts offer capacity.

#include <vector>

#include "core/placement/packing.h"
#include "core/placement/plan_context.h"

namespace qfence {

// At most max_count hosts, in cyclic id order from first_id modulo the number of ids.
std::vector<PackingHost> collect_usable_hosts(const PlanContext& context,
                                              std::size_t max_count = SIZE_MAX,
                                              std::uint64_t first_id = 0);

std::vector<PackingItem> make_moving_items(const PlanContext& context,
                                           const std::vector<Departure>& departures);
// The HA VMs of the hosts whose fence is expected.
std::vector<PackingItem> collect_expected_vms(const PlanContext& context);

}  // namespace qfence

#pragma once

#include <vector>

#include "simulation/simulated_cluster.h"

namespace qfence {

// Whether the log has enabled the generation that the watchdog of `host` enforces.
bool is_on_short_lease(SimulatedCluster& cluster, const Host& host);

// Throws unless each eligible host of a healthy cluster soon is on the short lease.
void wait_for_short_leases(SimulatedCluster& cluster);

// `hosts`, a minority of a healthy cluster, have just become silent on both networks. Throws unless
// each one that was on the short lease is fenced soon after its delay and its deadline.
void require_early_fences(SimulatedCluster& cluster, const std::vector<HostId>& hosts);

}  // namespace qfence

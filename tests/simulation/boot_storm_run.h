#pragma once

#include <cstdint>

#include "simulation/simulated_cluster.h"

namespace qfence {

// Loses a host whose VMs then boot from a slow storage, or wait for the readiness of those, while
// the leader changes repeatedly. Checks P3 and the order of the starts. Returns a fingerprint.
std::uint64_t run_boot_storm(const SimulationOptions& options);

}  // namespace qfence

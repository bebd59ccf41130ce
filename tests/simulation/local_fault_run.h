#pragma once

#include <cstdint>

#include "simulation/simulated_cluster.h"

namespace qfence {

// Subjects a healthy cluster to faults that concern one VM, disk or host, and to changed
// definitions. Throws if one of them stops another VM or delays a restart beyond P3. Returns a
// fingerprint of the run.
std::uint64_t run_local_faults(const SimulationOptions& options);

}  // namespace qfence

#pragma once

#include "simulation/simulated_cluster.h"

namespace qfence {

// Runs VMs on a Ceph pool and on a SCSI logical unit, under faults of the hosts, of the storage
// fences and of one datastore. Returns a fingerprint of the run, or throws if a check fails.
std::uint64_t run_datastore_faults(const SimulationOptions& options);

}  // namespace qfence

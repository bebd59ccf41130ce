#pragma once

#include "simulation/simulated_cluster.h"

namespace qfence {

// The faults that the fast fences of NFS and iSCSI must survive, on the short lease: slots that
// lose a win, slow and late fences, hosts that return at once, and sessions that nobody committed.
// Returns a fingerprint of the run.
std::uint64_t run_fast_fence_faults(std::uint64_t seed, std::size_t host_count, bool is_tracing);

}  // namespace qfence

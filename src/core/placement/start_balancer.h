#pragma once

#include "core/placement/packing.h"

namespace qfence {

// Sets ProblemHost::launch_seconds, unless an equal division of the starts would be about as fast.
void set_launch_times(const LaunchIntervals& intervals, Problem& problem);

// Lowers the longest time that a host needs for its starts. Without uses_launch_times, or if those
// are not set, a host's speed is its number of vCPUs. No group gets a higher penalty or leaves its
// home.
void balance_starts(Packing& packing, bool uses_launch_times);

}  // namespace qfence

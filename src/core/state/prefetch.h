#pragma once

#include <span>

#include "core/state/cluster_state.h"

namespace qfence {

// The records of this many commands fit in the processor's cache.
inline constexpr std::size_t kPrefetchCommandCount = 32;

// Starts loading the records that `commands` will read into the processor's cache, so that their
// cache misses overlap. It changes nothing. See journal/cluster-apply-cost.md.
void prefetch_records(const ClusterState& state,
                      std::span<const cluster_pb::Command* const> commands);

}  // namespace qfence

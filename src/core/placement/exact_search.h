#pragma once

#include <cstdint>
#include <vector>

#include "core/placement/packing.h"

namespace qfence {

enum class SearchResult : std::uint8_t { kPlaced, kInfeasible, kUndecided };

// Assigns all of `groups` anew by backtracking, while the other groups stay. It decreases
// `step_budget` by 1 for each host that it examines. Unless it returns kPlaced, `packing` is
// unchanged.
SearchResult place_exactly(Packing& packing, std::vector<GroupIndex> groups,
                           std::int64_t& step_budget);

}  // namespace qfence

#pragma once

#include <cstdint>

#include "core/placement/packing.h"

namespace qfence {

// Puts the unplaced `group` on a host that it overloads, and then moves and swaps groups until no
// host is overloaded. It decreases `step_budget` by 1 for each exchange that it examines. If it
// returns false, `packing` is unchanged.
bool place_by_exchanges(Packing& packing, GroupIndex group, std::int64_t& step_budget);

}  // namespace qfence

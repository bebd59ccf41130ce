#pragma once

#include <cstdint>

#include "placement/packing.h"

namespace qfence {

// Completes a partial packing in service order. An item displaces later items if it must, and
// rearranges earlier ones by ejection chains: it takes the room of some items, which then take the
// room of others, until all fit. `work_budget` bounds that search, in item visits.
// Postcondition, with any budget: no unplaced item would fit if the later, unpinned items were
// removed.
void complete_in_service_order(Packing& packing, std::int64_t work_budget);

}  // namespace qfence

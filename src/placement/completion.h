#pragma once

#include <cstdint>

#include "placement/packing.h"

namespace qfence {

// Completes a partial packing in service order. An item displaces later items if it must, and
// rearranges earlier ones with an OverloadSearch that has `work_budget`.
// Postcondition, with any budget: no unplaced item would fit if the later, unpinned items were
// removed.
void complete_in_service_order(Packing& packing, std::int64_t work_budget);

}  // namespace qfence

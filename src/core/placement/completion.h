#pragma once

#include <cstdint>

#include "core/placement/packing.h"

namespace qfence {

// Completes a partial packing in service order. An item displaces later items if it must, and
// rearranges earlier ones with an OverloadSearch that has `work_budget`.
// Postcondition, with any budget: no unplaced item would fit if the later, unpinned items were
// removed.
void complete_in_service_order(Packing& packing, std::int64_t work_budget);

// One pass of complete_in_service_order() over the ascending `item_indexes`, which must include
// every placed item that is not pinned. Returns whether the search rearranged an item.
bool admit_items(Packing& packing, std::span<const std::size_t> item_indexes,
                 std::int64_t work_budget);

// An item can be unplaced only because capacity is kept for the VMs of an expected fence. This
// unassigns the queued items of lower priority on the hosts where it would fit, so that none starts
// before it.
void defer_overtaking_items(Packing& packing);

}  // namespace qfence

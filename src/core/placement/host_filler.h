#pragma once

#include "core/placement/selection.h"

namespace qfence {

// Places the unconstrained items of `selection` by solving a knapsack problem for each host. While
// items are left over, it empties and refills a few hosts at a time, mostly those with waste.
// `node_budget` bounds that repair, in nodes of the knapsack search.
void fill_hosts(Packing& packing, const Selection& selection, std::int64_t node_budget);

}  // namespace qfence

#pragma once

#include "core/placement/selection.h"

namespace qfence {

// Places the selected items that fill_hosts() cannot: those that are constrained, or that take a
// large part of an average host. Then moves the unconstrained ones to leave the most usable
// capacity for the other selected items. `work_budget` is that of an OverloadSearch.
void place_large_items(Packing& packing, const Selection& selection, std::int64_t work_budget);

}  // namespace qfence

#pragma once

// Single-pass heuristics. Each takes the unplaced items heaviest first.

#include "core/placement/packing.h"

namespace qfence {

// Spreads the load and the starts, but keeps the capacity for the cluster's largest VM where it
// can. Returns false as soon as an item does not fit.
bool spread_items(Packing& packing);

// Places as many of the items at `item_indexes` as fit, by best fit.
void fit_items_tightly(Packing& packing, std::span<const std::size_t> item_indexes);

// The permitted host on which the item strands the least capacity and best matches the proportions
// of the free resources, or kNoHost. If `available` is not empty, it replaces the free resources.
std::size_t find_best_fit(const Packing& packing, const PackingItem& item,
                          std::span<const Resources> available = {});

}  // namespace qfence

#pragma once

#include <optional>

#include "core/placement/packing.h"

namespace qfence {

struct PackingProblem {
  std::vector<PackingHost> hosts;
  std::vector<PackingItem> items;  // One for each VM, in any order.
  PlacementAssumptions assumptions;
};

// The first step of solve_packing() alone. Empty unless every item fits.
std::optional<Packing> solve_by_spreading(const ClusterState& state, const PackingProblem& problem);

// Spreads the items if they all fit that way, and otherwise packs them tightly in service order.
// An affinity group is placed as one item, and split only if it does not fit. A quarantined host is
// used only for what would otherwise stay queued.
Packing solve_packing(const ClusterState& state, const PackingProblem& problem);

}  // namespace qfence

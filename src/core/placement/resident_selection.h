#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "core/placement/moves.h"

namespace qfence {

using Residents = std::vector<Resident>;
using ResidentCost = std::pair<std::size_t, std::int64_t>;  // The number of VMs, then their memory.

// Few of `candidates`, and small ones, whose sizes add up to `deficit`; earlier ones in a tie.
std::optional<Residents> select_fewest(Residents candidates, Resources deficit);
ResidentCost compute_resident_cost(const Residents& residents);

}  // namespace qfence

#pragma once

#include "core/placement/packing.h"

namespace qfence {

// Pins each VM that has initial_hosts and never ran, round-robin over those hosts that have
// capacity.
void pin_to_initial_hosts(Packing& packing);

}  // namespace qfence

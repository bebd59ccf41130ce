#pragma once

#include "core/placement/packing.h"

namespace qfence {

// Lowers the largest number of starts for each vCPU of a host. No group gets a higher penalty or
// leaves its home.
void balance_starts(Packing& packing);

}  // namespace qfence

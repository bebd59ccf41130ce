#pragma once

#include "core/placement/packing.h"

namespace qfence {

// Places as many items of each rank as it can, the earlier ranks first, within a bounded amount of
// work. Precondition: `empty` has an item, and none is placed.
Packing pack_tightly(Packing empty);

}  // namespace qfence

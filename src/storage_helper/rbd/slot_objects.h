#pragma once

#include <rados/librados.h>

#include <string>
#include <vector>

#include "base/result.h"
#include "base/slot.h"

namespace qfence {

// Runs `operations` concurrently on the slot objects in `pool`, and blocks until all have ended.
Result<SlotValues> execute_slot_operations(rados_ioctx_t pool, const std::string& cluster_id,
                                           const std::vector<SlotOperation>& operations);

}  // namespace qfence

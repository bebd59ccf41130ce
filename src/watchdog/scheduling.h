#pragma once

// Keeps busy guests and memory pressure from delaying the watchdog.

#include "base/result.h"

namespace qfence {

// Applies to the calling thread. Its children and threads do not inherit it.
Status set_real_time_priority();
Status lock_memory();

}  // namespace qfence

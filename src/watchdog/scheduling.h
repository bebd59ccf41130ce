#pragma once

// Keeps busy guests and memory pressure from delaying the watchdog's main thread.

#include "base/result.h"

namespace qfence {

// Children do not inherit this priority.
Status set_real_time_priority();
void set_normal_priority();
Status lock_memory();

}  // namespace qfence

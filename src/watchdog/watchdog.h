#pragma once

#include "base/result.h"
#include "watchdog/options.h"

namespace qfence {

// Runs until SIGTERM or SIGINT has been received and every VM is verified to be gone.
// Precondition: the caller is the main thread, and no other thread exists.
Status run_watchdog(const WatchdogOptions& options);

}  // namespace qfence

#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "base/result.h"
#include "watchdog/reset_timer.h"

namespace qfence {

// Returns the two durations for a driver's WDIOC_GETSUPPORT identity.
TimerProperties derive_device_properties(std::string_view identity, Duration timeout);

// Opens a Linux watchdog device, which starts it and cancels a pending reset. Uses the first
// timeout from requested_timeout_s upwards that the device accepts; 0 selects the driver's default.
Result<std::unique_ptr<ResetTimer>> open_device_timer(const std::filesystem::path& path,
                                                      int requested_timeout_s);

}  // namespace qfence

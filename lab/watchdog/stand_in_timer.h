#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/result.h"
#include "watchdog/reset_timer.h"

namespace qfence {

// Makes this process the leader of a process group, to which the timer sends SIGKILL.
// Calls report_warning with the reason if the timer can signal only this process.
// With a device_timeout, it has the stop budget and the countdown of an i6300ESB or IPMI device.
Result<std::unique_ptr<ResetTimer>> create_stand_in_timer(
    Duration device_timeout, std::function<void(const std::string&)> report_warning);

}  // namespace qfence

#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "base/result.h"
#include "base/time.h"

namespace qfence {

// Resets the host without the help of any user-space code. Destruction leaves it running.
class ResetTimer {
 public:
  // The longest permitted interval between calls of set_reset_time().
  static constexpr Duration kUpdateInterval = 400ms;

  virtual ~ResetTimer() = default;
  // The host has stopped writing by reset_time + get_latency(), unless this is called again.
  virtual void set_reset_time(std::optional<MonotonicTime> reset_time) = 0;
  virtual Duration get_latency() const = 0;
  // Precondition: no VM exists.
  virtual void stop_timer() = 0;
};

// Makes this process the leader of a process group, to which the timer sends SIGKILL.
// Calls report_warning with the reason if the timer can signal only this process.
Result<std::unique_ptr<ResetTimer>> create_stand_in_timer(
    std::function<void(const std::string&)> report_warning);

// Opens a Linux watchdog device, which starts it and cancels a pending reset.
Result<std::unique_ptr<ResetTimer>> open_device_timer(const std::filesystem::path& path,
                                                      int requested_timeout_s);

}  // namespace qfence

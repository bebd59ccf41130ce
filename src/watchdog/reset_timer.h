#pragma once

#include <optional>
#include <string>

#include "base/time.h"

namespace qfence {

struct TimerProperties {
  std::string device;  // Its path, driver and timeout. Empty if the timer is no device.
  // See WatchdogCoreConfig.
  Duration reset_latency{};
  Duration extra_stop_budget{};
  Duration min_stop_budget{};
  bool has_reset_host = false;  // The device reports that it caused the last boot.
};

// Resets the host without the help of any user-space code. Destruction leaves it running.
class ResetTimer {
 public:
  // The longest permitted interval between calls of set_reset_time().
  static constexpr Duration kUpdateInterval = 400ms;

  virtual ~ResetTimer() = default;
  // The host has stopped writing by reset_time + reset_latency, unless this is called again.
  virtual void set_reset_time(std::optional<MonotonicTime> reset_time) = 0;
  virtual TimerProperties get_properties() const = 0;
  // Why the timer may not reset the host at present, or empty.
  virtual std::string get_error() const { return {}; }
  // Precondition: no VM exists.
  virtual void stop_timer() = 0;
};

}  // namespace qfence

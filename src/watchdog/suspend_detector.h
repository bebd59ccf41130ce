#pragma once

#include "base/os/clock.h"

namespace qfence {

// Detects a suspend of the host, during which the lease clock stands still.
class SuspendDetector {
 public:
  // Returns true once for each suspend.
  bool detect_suspend() {
    if (read_min_suspended_time() <= suspended_time_ + kThreshold) {
      return false;
    }
    suspended_time_ = read_max_suspended_time();
    return true;
  }

 private:
  static constexpr Duration kThreshold = 10ms;

  // Both functions bound the total time spent in suspend. A stall between the two readings only
  // loosens the bound.
  static Duration read_min_suspended_time() {
    const Duration boot_time = read_clock(CLOCK_BOOTTIME);
    return boot_time - read_clock(CLOCK_MONOTONIC);
  }

  static Duration read_max_suspended_time() {
    const Duration monotonic_time = read_clock(CLOCK_MONOTONIC);
    return read_clock(CLOCK_BOOTTIME) - monotonic_time;
  }

  Duration suspended_time_ = read_max_suspended_time();
};

}  // namespace qfence

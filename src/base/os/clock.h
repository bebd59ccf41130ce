#pragma once

#include <ctime>

#include "base/time.h"

namespace qfence {

inline Duration read_clock(clockid_t clock_id) {
  timespec value{};
  clock_gettime(clock_id, &value);
  return std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec);
}

// The clock of all protocol logic. NTP neither steps nor slews it.
inline MonotonicTime read_monotonic_time() {
  return MonotonicTime(read_clock(CLOCK_MONOTONIC_RAW));
}

}  // namespace qfence

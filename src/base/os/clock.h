#pragma once

#include <sys/types.h>

#include <ctime>

#include "base/time.h"

namespace qfence {

inline Duration read_clock(clockid_t clock_id) {
  timespec value{};
  clock_gettime(clock_id, &value);
  return std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec);
}

// Of all threads, without children. Zero if the process does not exist, or has been reaped.
inline Duration read_process_cpu_time(pid_t pid) {
  clockid_t clock_id = 0;
  return clock_getcpuclockid(pid, &clock_id) == 0 ? read_clock(clock_id) : Duration();
}

// The clock of all protocol logic. NTP neither steps nor slews it.
inline MonotonicTime read_monotonic_time() {
  return MonotonicTime(read_clock(CLOCK_MONOTONIC_RAW));
}

}  // namespace qfence

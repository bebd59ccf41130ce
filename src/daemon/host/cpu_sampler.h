#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/launch_status.h"

namespace qfence {

// The sums over all processors since the boot, in clock ticks.
struct CpuTicks {
  std::uint64_t idle = 0;  // Includes the waits for I/O.
  std::uint64_t total = 0;
};

// Reads the first line of /proc/stat.
std::optional<CpuTicks> parse_cpu_ticks(std::string_view text);

// Measures the machine's idle time, at most five times a second.
class CpuSampler {
 public:
  std::optional<CpuSample> take_sample_if_due(MonotonicTime now);

 private:
  MonotonicTime next_time_;
  std::optional<CpuTicks> previous_;
};

}  // namespace qfence

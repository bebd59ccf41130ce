#pragma once

#include <chrono>
#include <cstdint>

namespace qfence {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// One host's CLOCK_MONOTONIC_RAW. It has no now(): the core receives the time as a parameter.
// Values of different hosts are not comparable.
struct MonotonicClock {
  using duration = Duration;
};
using MonotonicTime = std::chrono::time_point<MonotonicClock, Duration>;

constexpr std::int64_t to_milliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

template <typename Integer>
constexpr Duration from_milliseconds(Integer milliseconds) {
  return std::chrono::milliseconds(static_cast<std::int64_t>(milliseconds));
}

}  // namespace qfence

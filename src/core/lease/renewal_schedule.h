#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace qfence {

// A clock that all hosts share, so that they renew at the same moments and agree on the collector.
// It starts at zero, and advances to any later reading that a peer sends. Delay therefore never
// moves it. Safety does not depend on it: no deadline or expiry is measured with it.
class RenewalSchedule {
 public:
  explicit RenewalSchedule(MonotonicTime start_time) : origin_(start_time) {}

  std::uint64_t get_reading_us(MonotonicTime now) const { return get_slot(1us, now); }

  // Returns how far the schedule advanced.
  Duration adopt_reading(std::uint64_t reading_us, MonotonicTime now) {
    const MonotonicTime previous_origin = origin_;
    if (reading_us < kMaxReadingUs) {
      origin_ = std::min(origin_, now - static_cast<std::int64_t>(reading_us) * 1us);
    }
    return previous_origin - origin_;
  }

  // The time since a peer took `reading_us`. Too long if that peer had not adopted this host's
  // schedule yet.
  Duration estimate_delay(std::uint64_t reading_us, MonotonicTime now) const {
    const std::uint64_t own_reading_us = get_reading_us(now);
    return reading_us == 0 || reading_us > own_reading_us
               ? 0us
               : static_cast<std::int64_t>(own_reading_us - reading_us) * 1us;
  }

  // The number of whole intervals before `time`.
  std::int64_t get_slot(Duration interval, MonotonicTime time) const {
    return (time - origin_) / interval;
  }

  MonotonicTime get_next_slot_time(Duration interval, MonotonicTime time) const {
    return origin_ + (get_slot(interval, time) + 1) * interval;
  }

 private:
  static constexpr std::uint64_t kMaxReadingUs = std::uint64_t{1} << 51;  // 71 years.

  MonotonicTime origin_;
};

}  // namespace qfence

#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.h"
#include "base/time.h"

namespace qfence {

// A lower bound of the cluster time, which each leader continues from the last entry of its log.
// Time without a leader is not counted, so a wait in cluster time is never too short.
class ClusterClock {
 public:
  void observe_time(Term term, std::int64_t cluster_time_ms, MonotonicTime now) {
    const std::int64_t offset_ms = std::clamp<std::int64_t>(cluster_time_ms, 0, kMaxTimeMs) -
                                   to_milliseconds(now.time_since_epoch());
    if (term > term_ || (term == term_ && offset_ms > offset_ms_)) {
      term_ = term;
      offset_ms_ = offset_ms;
    }
  }

  std::int64_t get_time_ms(MonotonicTime now) const {
    return term_.is_set() ? to_milliseconds(now.time_since_epoch()) + offset_ms_ : 0;
  }

 private:
  static constexpr std::int64_t kMaxTimeMs = std::int64_t{1} << 42;  // 139 years.

  Term term_;
  std::int64_t offset_ms_ = 0;
};

}  // namespace qfence

#pragma once

#include <algorithm>
#include <vector>

#include "base/time.h"

namespace qfence {

// Counts recent term changes. A new leader first connects to every voter; if that starves its
// heartbeats, each election causes the next one until the election timeout grows.
class ElectionBackoff {
 public:
  void record_term_change(MonotonicTime now) { change_times_.push_back(now); }

  void expire_term_changes(MonotonicTime now) {
    std::erase_if(change_times_, [&](MonotonicTime time) { return time + kWindow <= now; });
  }

  std::int64_t get_level() const {
    return std::clamp<std::int64_t>(std::ssize(change_times_) - kExemptChangeCount, 0, kMaxLevel);
  }

 private:
  static constexpr Duration kWindow = 60s;
  static constexpr std::int64_t kExemptChangeCount = 2;
  static constexpr std::int64_t kMaxLevel = 4;

  std::vector<MonotonicTime> change_times_;
};

}  // namespace qfence

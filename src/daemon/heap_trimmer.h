#pragma once

#include <malloc.h>

#include <utility>

#include "base/ids.h"
#include "base/time.h"

namespace qfence {

// glibc keeps the memory that a bulk request or a snapshot has freed. This returns it to the
// kernel, but only while the log is idle, so that no recovery waits for it.
class HeapTrimmer {
 public:
  void trim_if_idle(LogIndex revision, MonotonicTime now) {
    constexpr Duration kIdleDelay = 3s;
    constexpr Duration kRepeatInterval = 30s;  // Reads of the API free memory too.
    if (std::exchange(last_revision_, revision) != revision) {
      trim_time_ = now + kIdleDelay;
    } else if (now >= trim_time_) {
      ::malloc_trim(0);
      trim_time_ = now + kRepeatInterval;
    }
  }

 private:
  LogIndex last_revision_;
  MonotonicTime trim_time_;
};

// By default this threshold grows to twice the largest freed block, and malloc_trim does not shrink
// the end of another thread's arena.
inline void limit_heap_retention() {
  ::mallopt(M_TRIM_THRESHOLD, 512 << 10);
  ::mallopt(M_MMAP_THRESHOLD, 4 << 20);
}

}  // namespace qfence

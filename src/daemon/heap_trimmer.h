#pragma once

#include <malloc.h>

#include "base/ids.h"
#include "base/time.h"

namespace qfence {

// glibc keeps the memory that a bulk request or a snapshot has freed. This returns it to the
// kernel, but only while the log is idle, so that no recovery waits for it.
class HeapTrimmer {
 public:
  void trim_if_idle(LogIndex revision, MonotonicTime now) {
    constexpr Duration kInterval = 3s;
    if (now < next_check_time_) {
      return;
    }
    if (revision == last_revision_) {
      ::malloc_trim(0);
    }
    last_revision_ = revision;
    next_check_time_ = now + kInterval;
  }

 private:
  LogIndex last_revision_;
  MonotonicTime next_check_time_;
};

// By default this threshold grows to twice the largest freed block, and malloc_trim does not shrink
// the end of another thread's arena.
inline void limit_heap_retention() {
  ::mallopt(M_TRIM_THRESHOLD, 512 << 10);
  ::mallopt(M_MMAP_THRESHOLD, 4 << 20);
}

}  // namespace qfence

#pragma once

#include <functional>

#include "base/time.h"

namespace qfence {

using Task = std::function<void()>;

// The API's threads and clock. Tests replace them with a virtual clock and one thread.
class Scheduler {
 public:
  virtual ~Scheduler() = default;

  virtual MonotonicTime get_time() = 0;
  // The CPU time that the calling thread has used.
  virtual Duration get_cpu_time() = 0;
  // Runs `task` on the API thread after `delay`. Thread-safe.
  virtual void post_task(Task task, Duration delay) = 0;
  // Runs `task` on the background thread, in order of submission.
  virtual void post_background_task(Task task) = 0;
};

}  // namespace qfence

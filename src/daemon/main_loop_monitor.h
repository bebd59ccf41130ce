#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include "base/os/task_queue.h"
#include "base/time.h"

namespace qfence {

// Detects a main loop that hangs while the lease thread keeps renewing, and then replaces the
// process by a new daemon. A restart stops no VM. It counts its own unanswered rounds, not time, so
// a pause of the whole process is not a hang.
class MainLoopMonitor {
 public:
  // `tasks` is the main loop's queue. Calls publish_stall once a second, on another thread.
  MainLoopMonitor(TaskQueue& tasks, std::function<void(Duration)> publish_stall);

 private:
  std::jthread thread_;
};

}  // namespace qfence

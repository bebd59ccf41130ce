#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "daemon/api/scheduler.h"

namespace qfence {

// Runs tasks in order on a thread that starts with the first task. The destructor waits for the
// running task and drops the others.
class BackgroundWorker {
 public:
  void post_task(Task task);

 private:
  void run_tasks(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<Task> tasks_;
  std::jthread thread_;
};

}  // namespace qfence

#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/os/task_queue.h"
#include "base/result.h"

namespace qfence {

// Runs blocking writes in order, and retries each until it succeeds.
class DiskThread {
 public:
  explicit DiskThread(TaskQueue& completions);
  // Finishes the submitted writes, unless they fail.
  ~DiskThread();

  // After `write` succeeds, posts `done` to the queue of completions.
  void submit_write(std::function<Status()> write, TaskQueue::Task done);

 private:
  bool retry_write(const std::function<Status()>& write) const;
  void run_loop();

  TaskQueue& completions_;
  TaskQueue tasks_;
  std::atomic<bool> may_retry_ = true;
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace qfence

#pragma once

#include <atomic>
#include <functional>

#include "base/os/task_queue.h"
#include "base/os/thread_pool.h"
#include "base/result.h"
#include "daemon/raft_store/state_files.h"

namespace qfence {

// Runs blocking writes in order, and retries each until it succeeds.
class DiskThread {
 public:
  explicit DiskThread(TaskQueue& completions) : completions_(completions) {}
  // Finishes the submitted writes, unless they fail.
  ~DiskThread() { may_retry_ = false; }

  // After `write` succeeds, posts `done` to the queue of completions.
  void submit_write(std::function<Status()> write, TaskQueue::Task done);

 private:
  bool retry_write(const std::function<Status()>& write) const;

  TaskQueue& completions_;
  std::atomic<bool> may_retry_ = true;
  ThreadPool thread_{kDiskThreadName, 1, ThreadPool::PendingTasks::kFinish};
};

}  // namespace qfence

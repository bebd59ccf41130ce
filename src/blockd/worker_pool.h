#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/os/task_queue.h"
#include "base/result.h"

namespace qfence::blockd {

// Runs blocking calls off the event loop.
class WorkerPool {
 public:
  explicit WorkerPool(std::size_t thread_count);

  // `work` runs on a worker thread; `completion` then runs inside run_completions().
  void submit_job(std::function<Status()> work, std::function<void(const Status&)> completion);
  // Readable while completions are pending.
  int get_descriptor() const { return completions_.get_descriptor(); }
  void run_completions() { completions_.run_tasks(); }

 private:
  struct Job {
    std::function<Status()> work;
    std::function<void(const Status&)> completion;
  };

  void run_worker(const std::stop_token& stop_token);

  TaskQueue completions_;
  std::mutex mutex_;
  std::condition_variable_any job_available_;
  std::deque<Job> pending_jobs_;
  std::vector<std::jthread> threads_;  // Last, so that they end before the other members.
};

}  // namespace qfence::blockd

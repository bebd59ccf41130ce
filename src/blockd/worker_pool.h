#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/result.h"
#include "system/file_descriptor.h"

namespace qfence::blockd {

// Runs blocking calls off the event loop.
class WorkerPool {
 public:
  explicit WorkerPool(std::size_t thread_count);

  // `work` runs on a worker thread; `completion` then runs inside run_completions().
  void submit_job(std::function<Status()> work, std::function<void(const Status&)> completion);
  // Readable while completions are pending.
  int get_descriptor() const { return completion_event_.get(); }
  void run_completions();

 private:
  struct Job {
    std::function<Status()> work;
    std::function<void(const Status&)> completion;
    Status status;
  };

  void run_worker(const std::stop_token& stop_token);

  FileDescriptor completion_event_;
  std::mutex mutex_;
  std::condition_variable_any job_available_;
  std::deque<Job> pending_jobs_;
  std::vector<Job> finished_jobs_;
  std::vector<std::jthread> threads_;  // Last, so that they end before the other members.
};

}  // namespace qfence::blockd

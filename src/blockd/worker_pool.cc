#include "blockd/worker_pool.h"

#include <sys/eventfd.h>

namespace qfence::blockd {

WorkerPool::WorkerPool(std::size_t thread_count)
    : completion_event_(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  while (threads_.size() < thread_count) {
    threads_.emplace_back([this](const std::stop_token& stop_token) { run_worker(stop_token); });
  }
}

void WorkerPool::submit_job(std::function<Status()> work,
                            std::function<void(const Status&)> completion) {
  const std::scoped_lock lock(mutex_);
  pending_jobs_.push_back({std::move(work), std::move(completion)});
  job_available_.notify_one();
}

void WorkerPool::run_completions() {
  eventfd_t event_count = 0;
  ::eventfd_read(completion_event_.get(), &event_count);
  std::unique_lock lock(mutex_);
  const std::vector<Job> jobs = std::exchange(finished_jobs_, {});
  lock.unlock();
  for (const Job& job : jobs) {
    job.completion(job.status);
  }
}

void WorkerPool::run_worker(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (job_available_.wait(lock, stop_token, [this] { return !pending_jobs_.empty(); })) {
    Job job = std::move(pending_jobs_.front());
    pending_jobs_.pop_front();
    lock.unlock();
    job.status = job.work();
    lock.lock();
    finished_jobs_.push_back(std::move(job));
    ::eventfd_write(completion_event_.get(), 1);
  }
}

}  // namespace qfence::blockd

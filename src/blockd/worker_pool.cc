#include "blockd/worker_pool.h"

#include "base/os/threads.h"

namespace qfence::blockd {

WorkerPool::WorkerPool(std::size_t thread_count) {
  while (threads_.size() < thread_count) {
    threads_.push_back(start_thread(
        "blockd-worker", [this](const std::stop_token& stop_token) { run_worker(stop_token); }));
  }
}

void WorkerPool::submit_job(std::function<Status()> work,
                            std::function<void(const Status&)> completion) {
  const std::scoped_lock lock(mutex_);
  pending_jobs_.push_back({std::move(work), std::move(completion)});
  job_available_.notify_one();
}

void WorkerPool::run_worker(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (job_available_.wait(lock, stop_token, [this] { return !pending_jobs_.empty(); })) {
    Job job = std::move(pending_jobs_.front());
    pending_jobs_.pop_front();
    lock.unlock();
    Status status = job.work();
    // The task owns the whole job, so that its captures are destroyed on the event loop.
    completions_.post_task(
        [job = std::move(job), status = std::move(status)] { job.completion(status); });
    lock.lock();
  }
}

}  // namespace qfence::blockd

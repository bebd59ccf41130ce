#include "daemon/api/background_worker.h"

#include <utility>

#include "base/os/threads.h"

namespace qfence {

void BackgroundWorker::post_task(Task task) {
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
  if (!thread_.joinable()) {
    thread_ = start_thread("api-analysis",
                           [this](const std::stop_token& stop_token) { run_tasks(stop_token); });
  }
  condition_.notify_one();
}

void BackgroundWorker::run_tasks(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [this] { return !tasks_.empty(); }) &&
         !stop_token.stop_requested()) {
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
  }
}

}  // namespace qfence

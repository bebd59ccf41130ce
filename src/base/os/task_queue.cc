#include "base/os/task_queue.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "base/check.h"
#include "base/os/clock.h"

namespace qfence {

TaskQueue::TaskQueue() : event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  QFENCE_CHECK(event_.is_open(), "eventfd failed: errno={}", errno);
}

void TaskQueue::post_task(Task task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (tasks_.size() == 1) {
    lock.unlock();
    ::eventfd_write(event_.get(), 1);
  }
}

std::size_t TaskQueue::count_tasks() const {
  const std::lock_guard lock(mutex_);
  return tasks_.size();
}

void TaskQueue::run_tasks() {
  for (const Task& task : take_tasks()) {
    task();
  }
}

void TaskQueue::discard_tasks() { take_tasks(); }

std::vector<TaskQueue::Task> TaskQueue::take_tasks() {
  eventfd_t count = 0;
  ::eventfd_read(event_.get(), &count);
  const std::lock_guard lock(mutex_);
  return std::exchange(tasks_, {});
}

std::vector<int> wait_until_readable(const std::vector<int>& descriptors, MonotonicTime deadline) {
  std::vector<pollfd> entries(descriptors.size());
  std::ranges::transform(descriptors, entries.begin(),
                         [](int descriptor) { return pollfd{descriptor, POLLIN}; });
  const MonotonicTime now = read_monotonic_time();
  const Duration timeout = std::clamp<MonotonicTime>(deadline, now, now + 1h) - now;
  const timespec timeout_parts{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  ::ppoll(entries.data(), entries.size(), &timeout_parts, nullptr);
  std::vector<int> readable;
  for (const pollfd& entry : entries) {
    if (entry.revents != 0) {
      readable.push_back(entry.fd);
    }
  }
  return readable;
}

}  // namespace qfence

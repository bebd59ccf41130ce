#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "base/os/file_descriptor.h"
#include "base/time.h"

namespace qfence {

// Passes tasks from any thread to the one thread that runs them, in order.
class TaskQueue {
 public:
  using Task = std::function<void()>;

  TaskQueue();

  void post_task(Task task);
  std::size_t count_tasks() const;
  // Readable while tasks are pending.
  int get_descriptor() const { return event_.get(); }
  void run_tasks();
  void discard_tasks();

 private:
  std::vector<Task> take_tasks();

  FileDescriptor event_;
  mutable std::mutex mutex_;
  std::vector<Task> tasks_;
};

// Blocks until one of `descriptors` is readable, or until `deadline`. Returns the readable ones.
// Ignores negative descriptors.
std::vector<int> wait_until_readable(const std::vector<int>& descriptors, MonotonicTime deadline);

}  // namespace qfence

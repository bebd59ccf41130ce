#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/os/threads.h"
#include "base/result.h"
#include "base/time.h"

namespace qfence {

// Runs file writes in order on its own thread, so that a stalled disk cannot block the caller.
// Destruction waits for the queued writes.
class BackgroundWriter {
 public:
  static constexpr const char* kThreadName = "file-writer";

  // Waits up to `timeout` for the write to finish, unless an earlier wait timed out and the queue
  // has not been empty since. Drops the write if thousands are queued.
  void submit_write(std::function<Status()> write, Duration timeout = 0s);
  // Whether every submitted write has finished.
  bool is_idle();

 private:
  void run_writes(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<std::function<Status()>> writes_;  // The front one may be in progress.
  bool is_stalled_ = false;
  std::jthread thread_ = start_thread(
      kThreadName, [this](const std::stop_token& stop_token) { run_writes(stop_token); });
};

}  // namespace qfence

#include "base/os/background_writer.h"

#include <cerrno>
#include <cstdio>

namespace qfence {

void BackgroundWriter::submit_write(std::function<Status()> write, Duration timeout) {
  constexpr std::size_t kMaxQueuedWrites = 10'000;
  std::unique_lock lock(mutex_);
  if (writes_.size() >= kMaxQueuedWrites) {
    return;
  }
  writes_.push_back(std::move(write));
  changed_.notify_all();
  if (timeout > 0s && !is_stalled_) {
    is_stalled_ = !changed_.wait_for(lock, timeout, [this] { return writes_.empty(); });
  }
}

bool BackgroundWriter::is_idle() {
  const std::scoped_lock lock(mutex_);
  return writes_.empty();
}

void BackgroundWriter::run_writes(const std::stop_token& stop_token) {
  std::string last_error;
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop_token, [this] { return !writes_.empty(); })) {
    const std::function<Status()> write = std::move(writes_.front());
    lock.unlock();
    if (const Status status = write(); !status && status.error().message != last_error) {
      last_error = status.error().message;
      std::fprintf(stderr, "%s: log or fence reason: %s\n", program_invocation_short_name,
                   last_error.c_str());
    }
    lock.lock();
    writes_.pop_front();
    is_stalled_ = is_stalled_ && !writes_.empty();
    changed_.notify_all();
  }
}

}  // namespace qfence

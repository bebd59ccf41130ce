#include "daemon/state_disk_monitor.h"

#include "daemon/log.h"

namespace qfence {

// A check queues behind a write that is being retried, so its timeout covers that write too. Its
// synchronization has a thread of its own, so that no commit waits for it.
void StateDiskMonitor::start_check(DiskThread& disk, StateStore& store) {
  const auto promise = std::make_shared<std::promise<Status>>();
  result_ = promise->get_future();
  const auto renew_reserve = [this, &store, promise] {
    test_thread_.post_task([promise, test = store.renew_reserve()] {
      promise->set_value(test.and_then([](const DiskTest& run_test) { return run_test(); }));
    });
    return Status();
  };
  disk.submit_write(renew_reserve, [] {});
}

std::string StateDiskMonitor::check_disk(DiskThread& disk, StateStore& store, MonotonicTime now) {
  constexpr Duration kCheckInterval = 5s;
  constexpr Duration kCheckTimeout = 5s;
  if (result_.valid() && result_.wait_for(0s) == std::future_status::ready) {
    const Status result = result_.get();
    if (!result && last_error_.empty()) {
      write_log(LogLevel::kError, "the state disk is failing", {{"error", result.error().message}});
    }
    last_error_ = result ? "" : result.error().message;
  }
  if (!result_.valid() && now >= next_check_time_) {
    check_start_time_ = now;
    next_check_time_ = now + kCheckInterval;
    start_check(disk, store);
  }
  if (result_.valid() && now > check_start_time_ + kCheckTimeout) {
    return fmt::format("no write has succeeded for {} ms",
                       to_milliseconds(now - check_start_time_));
  }
  return last_error_;
}

}  // namespace qfence

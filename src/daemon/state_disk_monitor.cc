#include "daemon/state_disk_monitor.h"

#include "daemon/log.h"

namespace qfence {

// A check queues behind a write that is being retried, so its timeout covers that write too.
std::string StateDiskMonitor::check_disk(DiskThread& disk, StateStore& store, MonotonicTime now) {
  constexpr Duration kCheckInterval = 5s;
  constexpr Duration kCheckTimeout = 5s;
  if (!check_start_time_ && now >= next_check_time_) {
    check_start_time_ = now;
    next_check_time_ = now + kCheckInterval;
    const auto result = std::make_shared<Status>();
    const auto run_check = [&store, result] {
      *result = store.check_disk();
      return Status();
    };
    disk.submit_write(run_check, [this, result] {
      if (!*result && last_error_.empty()) {
        write_log(LogLevel::kError, "the state disk is failing",
                  {{"error", result->error().message}});
      }
      last_error_ = *result ? "" : result->error().message;
      check_start_time_.reset();
    });
  }
  if (check_start_time_ && now > *check_start_time_ + kCheckTimeout) {
    return fmt::format("no write has succeeded for {} ms",
                       to_milliseconds(now - *check_start_time_));
  }
  return last_error_;
}

}  // namespace qfence

#include "watchdog/recorder.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <nlohmann/json.hpp>
#include <tuple>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/text.h"
#include "watchdog/scheduling.h"

namespace qfence {
namespace {

constexpr Duration kLeaseRowTimeout = 20ms;
constexpr Duration kLeaseRowBatchInterval = 2s;
constexpr std::size_t kMaxFenceReasonBytes = 65536;

Status open_log(const std::filesystem::path& path, FileDescriptor& log) {
  if (!path.empty()) {
    log.reset(::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
    if (!log.is_open()) {
      return make_errno_error("open " + path.string());
    }
  }
  return {};
}

Status open_memory_log(const std::filesystem::path& path, FileDescriptor& log) {
  QFENCE_RETURN_IF_ERROR(open_log(path, log));
  struct statfs file_system{};
  if (::fstatfs(log.get(), &file_system) == 0 && file_system.f_type != TMPFS_MAGIC) {
    return make_error(ErrorCode::kInvalidArgument, "--pending-lease-log {} is not on tmpfs",
                      path.string());
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<WatchdogRecorder>> WatchdogRecorder::create(const WatchdogOptions& options) {
  std::filesystem::create_directories(options.state_directory);
  auto recorder = std::make_unique<WatchdogRecorder>();
  recorder->host_ = options.host;
  recorder->fence_reason_path_ = options.state_directory / "fence-reason";
  QFENCE_RETURN_IF_ERROR(open_log(options.lease_log, recorder->lease_log_));
  QFENCE_RETURN_IF_ERROR(open_memory_log(options.pending_lease_log, recorder->pending_lease_log_));
  QFENCE_RETURN_IF_ERROR(open_log(options.event_log, recorder->event_log_));
  recorder->log_writer_.submit_write([] {
    std::ignore = set_real_time_priority();
    return Status();
  });
  return recorder;
}

std::string WatchdogRecorder::read_fence_reason() const {
  const std::string text = read_file(fence_reason_path_, kMaxFenceReasonBytes).value_or("");
  return sanitize_text(text.substr(0, text.find('\n')));
}

void WatchdogRecorder::record_extension(const LeaseExtension& extension) {
  if (!lease_log_.is_open()) {
    return;
  }
  // A stall between the two clock readings would understate the deadline, so it causes a retry.
  Duration time{};
  Duration remaining{};
  do {
    time = read_clock(CLOCK_MONOTONIC);
    remaining = extension.deadline - read_monotonic_time();
  } while (read_clock(CLOCK_MONOTONIC) - time > 100us);
  const std::string row = fmt::format("{},{},{},{}\n", time.count(), host_, extension.incarnation,
                                      (time + remaining).count());
  const bool is_copied = copy_pending_row(row);
  lease_rows_ += row;
  if (!is_copied || time >= next_batch_time_) {
    next_batch_time_ = time + kLeaseRowBatchInterval;
    submit_lease_rows(is_copied ? 0s : kLeaseRowTimeout);
  }
}

bool WatchdogRecorder::copy_pending_row(const std::string& row) {
  if (!pending_lease_log_.is_open()) {
    return false;
  }
  if (lease_rows_.empty() && log_writer_.is_idle()) {
    std::ignore = ::ftruncate(pending_lease_log_.get(), 0);
  }
  return write_all(pending_lease_log_.get(), row).has_value();
}

void WatchdogRecorder::submit_lease_rows(Duration timeout) {
  if (!lease_rows_.empty()) {
    log_writer_.submit_write(
        [this, rows = std::exchange(lease_rows_, {})] { return write_all(lease_log_.get(), rows); },
        timeout);
  }
}

void WatchdogRecorder::record_status(const WatchdogStatus& status, bool is_shutting_down) {
  submit_lease_rows();
  if (status.is_disarmed != status_.is_disarmed && status.incarnation.is_set()) {
    append_event(status.is_disarmed ? "disarmed" : "armed",
                 fmt::format("arm generation {}", status.arm_generation));
  }
  // The first status has no event, and must leave the previous run's reason in place.
  if (status_.join_token != 0) {
    record_phase(status, is_shutting_down);
  }
  status_ = status;
  has_recorded_reset_ = false;
}

// A reset leaves no time to write, so the file always holds what is true if the host resets now.
void WatchdogRecorder::record_phase(const WatchdogStatus& status, bool is_shutting_down) {
  using enum WatchdogPhase;
  const auto has_entered = [&](WatchdogPhase phase) {
    return status.phase == phase && status_.phase != phase;
  };
  // Without VMs, an incarnation ends with no status in kStopping.
  const bool has_stopped = status.join_token != status_.join_token;
  const std::string& reason = status.last_fence_reason;
  if (has_entered(kStopping) || (has_stopped && status_.phase != kStopping)) {
    append_event(is_shutting_down ? "shutdown" : "lease_lost", reason);
  }
  if (has_stopped) {
    append_event("vms_stopped", reason);
    store_fence_reason(reason);
  } else if (has_entered(kStopping)) {
    store_fence_reason(reason + "; the host was reset before the exit of its VMs was verified");
  } else if (has_entered(kFrozen)) {
    append_event("frozen", "no majority of the voters renewed the lease in time");
  } else if (has_entered(kLeased) && status_.phase == kFrozen) {
    append_event("thawed", status.is_disarmed ? "the host is disarmed" : "the lease was renewed");
  } else if (has_entered(kLeased)) {
    store_fence_reason(fmt::format(
        "incarnation {}: the host lost power, or was reset because its watchdog died or froze",
        status.incarnation));
  }
}

void WatchdogRecorder::record_imminent_reset() {
  if (!std::exchange(has_recorded_reset_, true)) {
    append_event("reset", "a VM was not verified to have stopped within the stop budget");
  }
}

void WatchdogRecorder::append_event(std::string_view event, const std::string& reason) {
  const nlohmann::ordered_json object{{"time_ns", read_clock(CLOCK_MONOTONIC).count()},
                                      {"host", host_},
                                      {"event", event},
                                      {"reason", sanitize_text(reason)}};
  const int log = event_log_.is_open() ? event_log_.get() : STDERR_FILENO;
  log_writer_.submit_write([log, row = object.dump() + "\n"] { return write_all(log, row); });
}

void WatchdogRecorder::store_fence_reason(const std::string& reason) {
  fence_reason_writer_.submit_write([this, line = reason + "\n"] {
    return write_file_atomically(fence_reason_path_, line, 0644);
  });
}

}  // namespace qfence

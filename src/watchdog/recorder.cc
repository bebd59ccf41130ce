#include "watchdog/recorder.h"

#include <fcntl.h>

#include <array>
#include <nlohmann/json.hpp>
#include <tuple>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/text.h"
#include "watchdog/scheduling.h"

namespace qfence {
namespace {

constexpr Duration kLeaseRowTimeout = 20ms;
constexpr std::string_view kUnknownEnd =
    "cause unknown: the host lost power, its kernel failed, or its watchdog died or froze";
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

}  // namespace

Result<std::unique_ptr<WatchdogRecorder>> WatchdogRecorder::create(const WatchdogOptions& options) {
  std::filesystem::create_directories(options.state_directory);
  auto recorder = std::make_unique<WatchdogRecorder>();
  recorder->host_ = options.host;
  recorder->fence_reason_path_ = options.state_directory / "fence-reason";
  QFENCE_RETURN_IF_ERROR(open_log(options.lease_log, recorder->lease_log_));
  const std::string text =
      read_file(recorder->fence_reason_path_, kMaxFenceReasonBytes).value_or("");
  recorder->stored_fence_reason_ = sanitize_text(text.substr(0, text.find('\n')));
  QFENCE_RETURN_IF_ERROR(open_log(options.event_log, recorder->event_log_));
  recorder->log_writer_.submit_write([] {
    std::ignore = set_real_time_priority();
    return Status();
  });
  return recorder;
}

// Several drivers never set the flag, so its absence proves nothing.
std::string WatchdogRecorder::get_last_fence_reason(bool has_device_reset_host) const {
  const std::size_t position = stored_fence_reason_.find(kUnknownEnd);
  return has_device_reset_host && position != std::string::npos
             ? stored_fence_reason_.substr(0, position) +
                   "the watchdog device reset the host, because qfence-watchdog died or froze or "
                   "the kernel hung"
             : stored_fence_reason_;
}

std::string format_lease_row(const std::string& host, const LeaseExtension& extension) {
  // A stall between the two clock readings would understate the deadline, so it causes a retry.
  Duration time{};
  Duration remaining{};
  do {
    time = read_clock(CLOCK_MONOTONIC);
    remaining = extension.deadline - read_monotonic_time();
  } while (read_clock(CLOCK_MONOTONIC) - time > 100us);
  return fmt::format("{},{},{},{}\n", time.count(), host, extension.incarnation,
                     (time + remaining).count());
}

void WatchdogRecorder::record_extension(const LeaseExtension& extension) {
  if (lease_log_.is_open()) {
    log_writer_.submit_write(
        [this, row = format_lease_row(host_, extension)] {
          return write_all(lease_log_.get(), row);
        },
        kLeaseRowTimeout);
  }
}

void WatchdogRecorder::record_status(const WatchdogStatus& status, bool is_shutting_down) {
  if (status.device_error != status_.device_error) {
    append_event(status.device_error.empty() ? "device_restored" : "device_failed",
                 status.device_error);
  }
  if (status.is_disarmed != status_.is_disarmed && status.incarnation.is_set()) {
    append_event(status.is_disarmed ? "disarmed" : "armed",
                 fmt::format("arm generation {}", status.arm_generation));
  }
  // The first status has no event, and must leave the previous run's reason in place.
  if (status_.join_token != 0) {
    record_phase(status, is_shutting_down);
  }
  // The blockers of the short lease also change during a stop.
  has_recorded_reset_ &= status.phase == status_.phase;
  status_ = status;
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
    const std::string cause = "no majority of the voters renewed the lease in time";
    append_row("lease_lost", cause, /*is_paused=*/true);
    append_event("frozen", cause);
    store_fence_reason(
        fmt::format("incarnation {}: the host was reset or lost power while it was freezing its "
                    "VMs or they were frozen",
                    status.incarnation));
  } else if (has_entered(kLeased)) {
    if (status_.phase == kFrozen) {
      append_event("thawed",
                   status.is_disarmed ? "the host is disarmed" : "the lease was extended");
    }
    store_fence_reason(fmt::format("incarnation {}: {}", status.incarnation, kUnknownEnd));
  }
}

void WatchdogRecorder::record_short_lease_event(const ShortLeaseEvent& event) {
  constexpr std::array kNames{"generation_began", "slot_won", "generation_disabled"};
  append_event(kNames.at(static_cast<std::size_t>(event.kind)), event.reason);
}

void WatchdogRecorder::record_filter_state(bool is_sealed) {
  if (!std::exchange(is_filter_sealed_, is_sealed) && is_sealed) {
    append_event("blocked", "the storage filter is sealed");
  }
}

void WatchdogRecorder::record_instance_with_pending_io(const InstanceAction& action) {
  const bool is_killed = action.operation == InstanceOperation::kKill;
  if (is_killed || action.operation == InstanceOperation::kBlock) {
    append_event("undrained", fmt::format("VM id {} epoch {} did not drain, so {}",
                                          action.request.vm, action.request.epoch,
                                          is_killed ? "it is killed" : "its writes are blocked"));
  }
}

void WatchdogRecorder::record_imminent_reset() {
  if (!std::exchange(has_recorded_reset_, true)) {
    append_event("reset", "a VM was not verified to have stopped within the stop budget");
  }
}

void WatchdogRecorder::append_event(std::string_view event, const std::string& reason) {
  append_row(event, reason, /*is_paused=*/false);
}

void WatchdogRecorder::append_row(std::string_view event, const std::string& reason,
                                  bool is_paused) {
  nlohmann::ordered_json object{{"time_ns", read_clock(CLOCK_MONOTONIC).count()},
                                {"host", host_},
                                {"event", event},
                                {"reason", sanitize_text(reason)}};
  if (is_paused) {
    object["is_paused"] = true;
  }
  const int log = event_log_.is_open() ? event_log_.get() : STDERR_FILENO;
  log_writer_.submit_write([log, row = object.dump() + "\n"] { return write_all(log, row); });
}

void WatchdogRecorder::store_fence_reason(const std::string& reason) {
  fence_reason_writer_.submit_write([this, line = reason + "\n"] {
    return write_file_atomically(fence_reason_path_, line, 0644);
  });
}

}  // namespace qfence

#include "watchdog/reset_timer.h"

#include <fcntl.h>
#include <linux/watchdog.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <csignal>
#include <tuple>

#include "base/check.h"
#include "base/os/clock.h"
#include "base/os/file_descriptor.h"
#include "base/os/files.h"
#include "watchdog/group_kill_timer.h"

namespace qfence {
namespace {

// GroupKillTimer kills the VMs even if this process gets no CPU. A POSIX timer backs it up: that
// one also counts a suspend and needs no network, but the VMs die only once this process runs its
// exit.
class StandInTimer : public ResetTimer {
 public:
  StandInTimer(timer_t timer, std::function<void(const std::string&)> report_warning)
      : timer_(timer), report_warning_(std::move(report_warning)) {}

  // No timer runs on CLOCK_MONOTONIC_RAW, and NTP can slow CLOCK_BOOTTIME by just over 10%. So the
  // timer covers 89% of the remaining time, and each update brings it closer to reset_time.
  // CLOCK_BOOTTIME is read first and the expiry is absolute, so a stall here cannot delay it.
  void set_reset_time(std::optional<MonotonicTime> reset_time) override {
    Duration expiry{};
    Duration remaining{};
    if (reset_time) {
      const Duration boot_time = read_clock(CLOCK_BOOTTIME);
      remaining = std::max(*reset_time - read_monotonic_time(), 0ns);
      expiry = boot_time + remaining / 100 * 89;
    }
    const itimerspec setting{.it_value = {.tv_sec = expiry / 1s, .tv_nsec = (expiry % 1s).count()}};
    const int result = ::timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr);
    QFENCE_CHECK(result == 0, "timer_settime failed: errno={}", errno);
    // Setting group_timer_ takes a new connection, so it may stay early by slightly more than the
    // interval of aggregated renewals at a short lease.
    const Duration tolerance = std::min<Duration>(remaining / 28, 300ms);
    if (expiry < group_expiry_ || expiry > group_expiry_ + tolerance) {
      set_group_expiry(expiry, remaining);
    }
  }

  // The time that the kernel needs to deliver SIGKILL to the watchdog, and then to its VMs.
  Duration get_latency() const override { return 50ms; }
  void stop_timer() override { set_reset_time(std::nullopt); }

 private:
  // A failure is retried at the next update. The previous expiry would reset a healthy host, so it
  // is cancelled if the failure persists, or if it is early by half of the `remaining` time.
  void set_group_expiry(Duration expiry, Duration remaining) {
    constexpr int kMaxFailureCount = 5;
    if (expiry == 0s) {
      group_timer_.cancel_expiry();
    } else if (const Status status = group_timer_.set_expiry(expiry); !status) {
      if (++failure_count_ == kMaxFailureCount) {
        group_timer_.cancel_expiry();
        report_warning_(status.error().message);
      } else if (expiry - group_expiry_ > remaining / 2) {
        group_timer_.cancel_expiry();
      }
      return;
    }
    group_expiry_ = expiry;
    failure_count_ = 0;
  }

  timer_t timer_;
  std::function<void(const std::string&)> report_warning_;
  GroupKillTimer group_timer_;
  Duration group_expiry_{};  // 0 while the timer is off.
  std::int64_t failure_count_ = 0;
};

Status check_device(const std::string& path, const watchdog_info& info) {
  const auto refuse = [&](std::string_view problem) {
    return make_error(ErrorCode::kInvalidArgument, "{} {}; pass another --device", path, problem);
  };
  const std::string identity(std::begin(info.identity), std::ranges::find(info.identity, 0));
  if (identity == "Software Watchdog") {
    return refuse("is softdog, which cannot reset a hung kernel");
  }
  if ((info.options & WDIOF_ALARMONLY) != 0) {
    return refuse("has WDIOF_ALARMONLY, so it does not reset the host");
  }
  // ipmi_watchdog reports no options, although it implements magic close.
  if (identity == "IPMI") {
    const std::string action =
        read_file("/sys/module/ipmi_watchdog/parameters/action", 64).value_or("");
    return action.starts_with("reset") || action.starts_with("power_")
               ? Status()
               : refuse("does not reset the host unless ipmi_watchdog has action=reset");
  }
  if ((info.options & WDIOF_MAGICCLOSE) == 0) {
    return refuse("lacks WDIOF_MAGICCLOSE, so a crash of qfence-watchdog would stop it");
  }
  return {};
}

class DeviceTimer : public ResetTimer {
 public:
  explicit DeviceTimer(FileDescriptor device) : device_(std::move(device)) {}

  Status configure_timeout(const std::string& path, int timeout_s) {
    watchdog_info info{};
    if (::ioctl(device_.get(), WDIOC_GETSUPPORT, &info) != 0) {
      return make_errno_error(fmt::format("use {} as a watchdog device", path));
    }
    if (Status status = check_device(path, info); !status) {
      stop_timer();
      return status;
    }
    // A device may round or refuse the value; only the one that it reports back counts.
    ::ioctl(device_.get(), WDIOC_SETTIMEOUT, &timeout_s);
    if (::ioctl(device_.get(), WDIOC_GETTIMEOUT, &timeout_s) != 0) {
      auto error = make_errno_error("read the timeout of " + path);
      stop_timer();
      return error;
    }
    timeout_ = std::chrono::seconds(timeout_s);
    return {};
  }

  void set_reset_time(std::optional<MonotonicTime> reset_time) override {
    if (!reset_time || read_monotonic_time() < *reset_time) {
      ::ioctl(device_.get(), WDIOC_KEEPALIVE, 0);
    }
  }

  // Some devices fire at twice their timeout. The exit of this process just before that is one
  // more keepalive, which doubles the time again.
  Duration get_latency() const override { return 4 * timeout_ + 500ms; }

  void stop_timer() override {
    std::ignore = write_all(device_.get(), "V");
    device_.reset();
  }

 private:
  FileDescriptor device_;
  Duration timeout_{};
};

}  // namespace

Result<std::unique_ptr<ResetTimer>> create_stand_in_timer(
    std::function<void(const std::string&)> report_warning) {
  if (::getpgrp() != ::getpid() && ::setpgid(0, 0) != 0) {
    return make_errno_error("create a process group");
  }
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGKILL;
  timer_t timer{};
  if (::timer_create(CLOCK_BOOTTIME, &event, &timer) != 0) {
    return make_errno_error("create the stand-in timer");
  }
  return std::make_unique<StandInTimer>(timer, std::move(report_warning));
}

Result<std::unique_ptr<ResetTimer>> open_device_timer(const std::filesystem::path& path,
                                                      int requested_timeout_s) {
  FileDescriptor device(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!device.is_open()) {
    return make_errno_error("open the watchdog device " + path.string());
  }
  auto timer = std::make_unique<DeviceTimer>(std::move(device));
  QFENCE_RETURN_IF_ERROR(timer->configure_timeout(path.string(), requested_timeout_s));
  return timer;
}

}  // namespace qfence

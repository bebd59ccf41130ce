#include "watchdog/stand_in_timer.h"

#include <algorithm>
#include <csignal>

#include "base/check.h"
#include "base/os/clock.h"
#include "base/os/files.h"
#include "watchdog/device_timer.h"
#include "watchdog/group_kill_timer.h"

namespace qfence {
namespace {

// GroupKillTimer kills the VMs even if this process gets no CPU. A POSIX timer backs it up: that
// one also counts a suspend and needs no network, but the VMs die only once this process runs its
// exit.
class StandInTimer : public ResetTimer {
 public:
  StandInTimer(timer_t timer, Duration device_timeout,
               std::function<void(const std::string&)> report_warning)
      : timer_(timer),
        device_timeout_(device_timeout),
        report_warning_(std::move(report_warning)) {}

  // No timer runs on CLOCK_MONOTONIC_RAW, and NTP can slow CLOCK_BOOTTIME by just over 10%. So the
  // timer covers 89% of the remaining time, and each update brings it closer to reset_time.
  // CLOCK_BOOTTIME is read first and the expiry is absolute, so a stall here cannot delay it.
  void set_reset_time(std::optional<MonotonicTime> reset_time) override {
    Duration expiry{};
    Duration remaining{};
    if (reset_time) {
      const Duration boot_time = read_clock(CLOCK_BOOTTIME);
      remaining = std::max(*reset_time + device_timeout_ - read_monotonic_time(), 0ns);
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

  // The latency is the time that the kernel needs to deliver SIGKILL to the watchdog and its VMs.
  TimerProperties get_properties() const override {
    return device_timeout_ == 0s ? TimerProperties{.reset_latency = 50ms}
                                 : derive_device_properties("IPMI", device_timeout_);
  }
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
  Duration device_timeout_;
  std::function<void(const std::string&)> report_warning_;
  GroupKillTimer group_timer_;
  Duration group_expiry_{};  // 0 while the timer is off.
  std::int64_t failure_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<ResetTimer>> create_stand_in_timer(
    Duration device_timeout, std::function<void(const std::string&)> report_warning) {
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
  return std::make_unique<StandInTimer>(timer, device_timeout, std::move(report_warning));
}

}  // namespace qfence

#include "watchdog/device_timer.h"

#include <fcntl.h>
#include <linux/watchdog.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <cstring>
#include <mutex>
#include <tuple>

#include "base/os/clock.h"
#include "base/os/file_descriptor.h"
#include "base/os/files.h"
#include "base/os/threads.h"
#include "watchdog/scheduling.h"

namespace qfence {
namespace {

constexpr int kDefaultTimeoutS = 3;
// A BMC can take seconds to answer, and the device must outlast that.
constexpr int kDefaultIpmiTimeoutS = 6;
// Draining real guests and sealing the storage filter take as long at any lease.
constexpr Duration kMinStopBudget = 2500ms;
constexpr int kMaxTimeoutS = 600;

Status check_device(const std::string& path, const std::string& identity, std::uint32_t options) {
  const auto refuse = [&](std::string_view problem) {
    return make_error(ErrorCode::kInvalidArgument, "{} {}; pass another --device", path, problem);
  };
  if (identity == "Software Watchdog") {
    return refuse("is softdog, which cannot reset a hung kernel");
  }
  if ((options & WDIOF_ALARMONLY) != 0) {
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
  if ((options & WDIOF_MAGICCLOSE) == 0) {
    return refuse("lacks WDIOF_MAGICCLOSE, so a crash of qfence-watchdog would stop it");
  }
  return {};
}

// A device refuses a timeout below its minimum with EINVAL, and may round another. Returns the one
// that it reports back.
Result<int> set_timeout(int device, const std::string& path, int timeout_s) {
  for (; timeout_s <= kMaxTimeoutS; ++timeout_s) {
    int argument = timeout_s;
    if (::ioctl(device, WDIOC_SETTIMEOUT, &argument) == 0 || errno == EOPNOTSUPP) {
      break;
    }
    if (errno != EINVAL) {
      return make_errno_error(fmt::format("set the timeout of {} to {} s", path, timeout_s));
    }
  }
  if (::ioctl(device, WDIOC_GETTIMEOUT, &timeout_s) != 0) {
    return make_errno_error("read the timeout of " + path);
  }
  return timeout_s;
}

Result<TimerProperties> configure_device(int device, const std::string& path,
                                         int requested_timeout_s) {
  watchdog_info info{};
  if (::ioctl(device, WDIOC_GETSUPPORT, &info) != 0) {
    return make_errno_error(fmt::format("use {} as a watchdog device", path));
  }
  const std::string identity(std::begin(info.identity), std::ranges::find(info.identity, 0));
  QFENCE_RETURN_IF_ERROR(check_device(path, identity, info.options));
  const int default_timeout_s = identity == "IPMI" ? kDefaultIpmiTimeoutS : kDefaultTimeoutS;
  const Result<int> timeout_s =
      set_timeout(device, path, requested_timeout_s != 0 ? requested_timeout_s : default_timeout_s);
  QFENCE_RETURN_IF_ERROR(timeout_s);
  // ipmi_watchdog starts at its first keepalive, and reports a BMC's error nowhere else.
  if (::ioctl(device, WDIOC_KEEPALIVE, 0) != 0) {
    return make_errno_error("send the first keepalive to " + path);
  }
  TimerProperties properties = derive_device_properties(identity, std::chrono::seconds(*timeout_s));
  properties.device = fmt::format("{} ({}, timeout {} s)", path, identity, *timeout_s);
  int boot_status = 0;
  properties.has_reset_host = ::ioctl(device, WDIOC_GETBOOTSTATUS, &boot_status) == 0 &&
                              (boot_status & WDIOF_CARDRESET) != 0;
  return properties;
}

void stop_device(FileDescriptor device) { std::ignore = write_all(device.get(), "V"); }

// Sends the keepalives on its own thread, so that a slow BMC delays no freeze and no kill.
class DeviceTimer : public ResetTimer {
 public:
  DeviceTimer(FileDescriptor device, TimerProperties properties)
      : device_(std::move(device)), properties_(std::move(properties)) {}

  void set_reset_time(std::optional<MonotonicTime> reset_time) override {
    const std::scoped_lock lock(mutex_);
    reset_time_ = reset_time.value_or(MonotonicTime::max());
    has_request_ = true;
    changed_.notify_all();
  }

  TimerProperties get_properties() const override { return properties_; }

  std::string get_error() const override {
    const int error_number = error_number_;
    return error_number == 0 ? ""
                             : fmt::format("keepalives to {} fail: {}", properties_.device,
                                           std::strerror(error_number));
  }

  void stop_timer() override {
    thread_ = {};
    backup_thread_ = {};
    stop_device(std::move(device_));
  }

 private:
  // Each keepalive needs a new call of set_reset_time(), so a hung main thread resets the host.
  // The last one is sent just before reset_time_, which leaves the most time to verify a stop.
  void send_keepalives(const std::stop_token& stop_token) {
    constexpr Duration kMinInterval = 250ms;
    constexpr Duration kLastKeepaliveLead = 20ms;
    std::ignore = set_real_time_priority();
    std::unique_lock lock(mutex_);
    while (changed_.wait(lock, stop_token, [this] { return has_request_; })) {
      const MonotonicTime final_time = reset_time_ - kLastKeepaliveLead;
      const bool is_final = keepalive_time_ < final_time &&
                            final_time < keepalive_time_ + kMinInterval + kUpdateInterval;
      const MonotonicTime due_time = is_final ? final_time : keepalive_time_ + kMinInterval;
      const MonotonicTime now = read_monotonic_time();
      if (now < due_time) {
        changed_.wait_for(lock, due_time - now);
        continue;
      }
      has_request_ = false;
      if (now < reset_time_) {
        keepalive_time_ = now;
        lock.unlock();
        error_number_ = ::ioctl(device_.get(), WDIOC_KEEPALIVE, 0) == 0 ? 0 : errno;
        lock.lock();
      }
    }
  }

  // A keepalive that a BMC or a stall delays postpones the device's reset, and the exit of this
  // process would then postpone it beyond reset_latency. So the kernel resets the host once the
  // device is overdue. reboot(2) would first stop the device, and could then hang.
  void reset_host_when_overdue(const std::stop_token& stop_token) {
    std::ignore = set_real_time_priority();
    const Duration timeout = properties_.reset_latency / 2;  // One countdown and half the margin.
    std::unique_lock lock(mutex_);
    while (!stop_token.stop_requested()) {
      const MonotonicTime now = read_monotonic_time();
      const MonotonicTime start_time = std::min(now, std::max(reset_time_, keepalive_time_));
      if (now >= start_time + timeout) {
        std::ignore = write_all(sysrq_trigger_.get(), "b");
        return;
      }
      changed_.wait_for(lock, stop_token, start_time + timeout - now,
                        [&, reset_time = reset_time_] { return reset_time_ < reset_time; });
    }
  }

  FileDescriptor device_;
  FileDescriptor sysrq_trigger_{::open("/proc/sysrq-trigger", O_WRONLY | O_CLOEXEC)};
  TimerProperties properties_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  MonotonicTime reset_time_;
  MonotonicTime keepalive_time_ = read_monotonic_time();  // When the last one began.
  bool has_request_ = false;
  std::atomic<int> error_number_ = 0;
  std::jthread thread_ = start_thread("watchdog-device", [this](const std::stop_token& stop_token) {
    send_keepalives(stop_token);
  });
  std::jthread backup_thread_ = start_thread(
      "watchdog-reset",
      [this](const std::stop_token& stop_token) { reset_host_when_overdue(stop_token); });
};

}  // namespace

// journal/device-stop-budget.md has the evidence for each driver.
TimerProperties derive_device_properties(std::string_view identity, Duration timeout) {
  // From a keepalive to the reset.
  Duration shortest{};
  Duration longest = 2 * timeout;
  if (identity == "i6300ESB timer" || identity == "SP5100 TCO timer" ||
      identity == "HPE iLO2+ HW Watchdog Timer" || identity == "IPMI") {
    shortest = longest = timeout;
  } else if (identity == "iTCO_wdt") {
    // The versions that accept 3 s count down twice. Versions 1 and 3 may reset at the timeout.
    shortest = timeout <= 3s ? longest : timeout;
  }
  // The exit of this process just before the reset is one more keepalive, which doubles the time.
  // The margin covers the oscillator: the i6300ESB's second is 1.7% long.
  const Duration latency = 2 * longest + std::max<Duration>(500ms, longest / 16);
  return {.reset_latency = latency,
          .extra_stop_budget = latency - shortest,
          .min_stop_budget = kMinStopBudget};
}

Result<std::unique_ptr<ResetTimer>> open_device_timer(const std::filesystem::path& path,
                                                      int requested_timeout_s) {
  FileDescriptor device(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!device.is_open()) {
    return make_errno_error("open the watchdog device " + path.string());
  }
  const Result<TimerProperties> properties =
      configure_device(device.get(), path, requested_timeout_s);
  if (!properties) {
    stop_device(std::move(device));
    return tl::unexpected(properties.error());
  }
  return std::make_unique<DeviceTimer>(std::move(device), *properties);
}

}  // namespace qfence

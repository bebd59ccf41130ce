#include "core/agent/launch_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace qfence {
namespace {

// One launch computes while the other one waits for the hypervisor, the storage or a commit.
constexpr std::size_t kMinWindow = 2;
// A burst ends after this time without a launch. The firmware of its guests runs until then.
constexpr Duration kBurstGap = 3s;
constexpr Duration kQuickLaunchTime = 1s;
constexpr Duration kSlowLaunchTime = 3s;
constexpr double kWideningIdleCoreCount = 0.25;
constexpr double kSaturatedIdleCoreCount = 0.05;
constexpr Duration kSlotTimeout = 3s;
// Without idle time, a launch that shows no progress is more likely to wait for a processor.
constexpr Duration kSaturatedSlotTimeout = 15s;

constexpr Duration kTypicalLaunchCpuTime = 600ms;
// The scheduler gives launches this part of the processors of a host that has no idle time.
constexpr double kMinAvailableFraction = 0.1;
constexpr Duration kCpuAveragingTime = 3s;
constexpr Duration kMeasurementLifetime = 10min;
constexpr Duration kFailureLifetime = 2min;
constexpr int kAveragedLaunchCount = 3;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

void LaunchPacer::handle_cpu_sample(const CpuSample& sample, MonotonicTime now) {
  const Duration period = now - std::exchange(sample_time_, now);
  const bool was_busy = std::exchange(was_busy_at_sample_, !launches_.empty());
  is_saturated_ = sample.idle_core_count < kSaturatedIdleCoreCount;
  if (!calm_cpu_) {
    calm_cpu_ = sample;
  } else if (!is_in_burst(now)) {
    const double weight = std::min(1.0, to_seconds(period) / to_seconds(kCpuAveragingTime));
    calm_cpu_->core_count = sample.core_count;
    calm_cpu_->idle_core_count += weight * (sample.idle_core_count - calm_cpu_->idle_core_count);
  } else if (was_busy && is_saturated_) {
    window_ = std::max(get_initial_window(), std::min(window_, launches_.size() + 1) - 1);
  } else if (was_busy && sample.idle_core_count >= kWideningIdleCoreCount &&
             launches_.size() >= window_ && now < success_time_ + kSlowLaunchTime) {
    // Without a recent success, the idle time may be that of a hung hypervisor.
    window_ += static_cast<std::size_t>(std::ceil(sample.idle_core_count));
  }
}

void LaunchPacer::begin_launch(VmId vm, MonotonicTime now) {
  if (!is_in_burst(now)) {
    window_ = get_initial_window();
    is_measured_ = false;
  }
  advance_share(now);
  launches_.try_emplace(vm, Launch{now, share_});
}

void LaunchPacer::record_stall(VmId vm) {
  window_ += std::exchange(launches_.at(vm).has_stalled, true) ? 0 : 1;
}

void LaunchPacer::end_launch(VmId vm, Outcome outcome, MonotonicTime now) {
  advance_share(now);
  const Launch launch = launches_.extract(vm).mapped();
  const Duration duration = now - launch.begin_time;
  if (duration < kQuickLaunchTime) {
    ++window_;
  } else if (duration > kSlowLaunchTime) {
    window_ = std::max(get_initial_window(), window_ - 1);
  }
  if (outcome == Outcome::kSucceeded) {
    const Duration interval = share_ - launch.share_at_begin;
    const bool is_averaged = is_measured_ && measurement_time_ == success_time_;
    measured_interval_ =
        is_averaged ? *measured_interval_ + (interval - *measured_interval_) / kAveragedLaunchCount
                    : interval;
    success_time_ = now;
  } else if (outcome == Outcome::kFailed && duration > kSlowLaunchTime) {
    measured_interval_ = duration;
  } else {
    return;  // A launch that fails at once does not show a fast host.
  }
  is_measured_ = true;
  measurement_time_ = now;
}

std::vector<VmId> LaunchPacer::list_launches() const {
  std::vector<VmId> ids;
  ids.reserve(launches_.size());
  for (const auto& [id, launch] : launches_) {
    ids.push_back(id);
  }
  return ids;
}

std::size_t LaunchPacer::get_window(MonotonicTime now) const {
  return is_in_burst(now) ? window_ : get_initial_window();
}

Duration LaunchPacer::get_slot_timeout() const {
  return is_saturated_ ? kSaturatedSlotTimeout : kSlotTimeout;
}

// A launch costs at least what it has already used, so a hung host's interval keeps growing.
LaunchStatus LaunchPacer::get_status(MonotonicTime now) const {
  LaunchStatus status{.is_measured = is_measured_ && is_in_burst(now),
                      .active_count = launches_.size()};
  status.launch_interval = status.is_measured ? *measured_interval_ : predict_interval(now);
  for (const auto& [id, launch] : launches_) {
    status.launch_interval =
        std::max(status.launch_interval, get_share(now) - launch.share_at_begin);
  }
  for (const auto& [id, launch] : launches_) {
    const Duration used_time = get_share(now) - launch.share_at_begin;
    status.remaining_time += std::max(status.launch_interval - used_time, used_time / 4);
  }
  return status;
}

bool LaunchPacer::is_in_burst(MonotonicTime now) const {
  return !launches_.empty() || (change_time_ && now < *change_time_ + kBurstGap);
}

// On a large host without idle time, more launches get a larger part of the processors.
std::size_t LaunchPacer::get_initial_window() const {
  if (!calm_cpu_) {
    return kMinWindow;
  }
  return std::max({kMinWindow, calm_cpu_->core_count / 2,
                   static_cast<std::size_t>(std::ceil(calm_cpu_->idle_core_count)) + 1});
}

// A host that has more idle processors than launches could have run more in the same time.
Duration LaunchPacer::get_share(MonotonicTime now) const {
  if (launches_.empty()) {
    return share_;
  }
  const double divisor =
      std::max(static_cast<double>(launches_.size()), calm_cpu_ ? calm_cpu_->idle_core_count : 0);
  return share_ + scale_duration(now - *change_time_, 1 / divisor);
}

void LaunchPacer::advance_share(MonotonicTime now) {
  share_ = get_share(now);
  change_time_ = now;
}

// The idle time shows the present load, and an earlier burst the speed of the processors and of the
// hypervisor. If both are known, their geometric mean is used. A hung launch outweighs any idle
// time.
Duration LaunchPacer::predict_interval(MonotonicTime now) const {
  const bool has_failed = measurement_time_ != success_time_;
  const bool has_measurement =
      measured_interval_ &&
      now < measurement_time_ + (has_failed ? kFailureLifetime : kMeasurementLifetime);
  if (!calm_cpu_ || (has_measurement && has_failed)) {
    return has_measurement ? *measured_interval_ : Duration();
  }
  const double available_core_count =
      std::max(calm_cpu_->idle_core_count,
               kMinAvailableFraction * static_cast<double>(calm_cpu_->core_count));
  const Duration interval = scale_duration(kTypicalLaunchCpuTime, 1 / available_core_count);
  return has_measurement
             ? scale_duration(1s, std::sqrt(to_seconds(interval) * to_seconds(*measured_interval_)))
             : interval;
}

}  // namespace qfence

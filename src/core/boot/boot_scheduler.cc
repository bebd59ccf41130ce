#include "core/boot/boot_scheduler.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <tuple>

namespace qfence {
namespace {

// Multiples of the saturating count, which are also the latency as a multiple of the base latency.
// journal/boot-admission.md has the effect of each constant.
constexpr double kLowerPriorityGain = 1.5;
constexpr double kMinGain = 3;
constexpr double kMaxGain = 10;
// The wider window absorbs the delay of a round, but only up to this part of the storm, which
// bounds the latency relative to that without admission.
constexpr double kMaxStormFraction = 0.2;
// Whatever the estimate, this part of a storm runs, so that every server of a storage has work.
constexpr double kMinStormFraction = 0.1;
// The same while the top priority boots, if that is smaller.
constexpr double kLowerPriorityStormFraction = 0.05;
// The boots of the top priority run together once they are at most this part of the storm, so that
// none of them runs alone afterwards.
constexpr double kTopStormFraction = 0.25;
// One boot uses the storage while the end of the other one is detected.
constexpr double kMinWindow = 2;
constexpr double kFirstWriteMargin = 1.3;

// Within a priority, a boot that runs stays ahead of the throttled ones.
auto get_rank(const Boot& boot) {
  return std::tuple(boot.priority, boot.load.request_count, boot.load.vm);
}

}  // namespace

std::vector<VmId> BootScheduler::choose_throttled_vms(std::vector<Boot> boots,
                                                      std::size_t hard_limit, bool is_adaptive) {
  std::vector<BootLoad> loads(boots.size());
  std::ranges::transform(boots, loads.begin(), &Boot::load);
  estimator_.handle_loads(loads);
  update_first_write_cost(boots);
  const auto is_exempt = [](const Boot& boot) {
    return !boot.load.is_busy || boot.load.is_overdue;
  };
  if (hard_limit == 0) {
    std::erase_if(boots, is_exempt);
  }
  if (boots.empty()) {
    return {};
  }
  std::ranges::sort(boots, std::greater(), get_rank);
  top_priority_ = std::max(top_priority_, boots.front().priority);
  const Windows windows = compute_windows(boots, hard_limit != 0);
  const Duration lead_time = estimate_time_to_first_writes(boots);
  for (const Boot& boot : boots) {
    if (boot.remaining_time <= lead_time) {
      due_vms_.insert(boot.load.vm);
    }
  }
  const auto is_released = [&](const Boot& boot) {
    return !is_adaptive || boot.remaining_time <= 0s || boot.load.needs_release ||
           (boot.load.requests_to_first_write == 0 && due_vms_.contains(boot.load.vm));
  };
  // They fill the window first: the deep queues of other guests would delay their boot loaders.
  auto admitted_count = static_cast<double>(std::ranges::count_if(boots, is_released));
  std::size_t free_count = 0;
  std::vector<VmId> throttled_vms;
  for (const Boot& boot : boots) {
    const double window =
        boot.priority == boots.front().priority ? windows.first_priority : windows.lower_priority;
    const bool is_admitted =
        is_released(boot) || is_exempt(boot) || admitted_count++ < std::round(window);
    if (is_admitted && (hard_limit == 0 || free_count < hard_limit)) {
      ++free_count;
    } else {
      throttled_vms.push_back(boot.load.vm);
    }
  }
  return throttled_vms;
}

// Until a boot has written, the most advanced one gives a lower bound.
void BootScheduler::update_first_write_cost(const std::vector<Boot>& boots) {
  double sum = 0;
  double count = 0;
  for (const Boot& boot : boots) {
    sum += static_cast<double>(boot.load.requests_to_first_write);
    count += boot.load.requests_to_first_write != 0 ? 1 : 0;
    if (!has_seen_first_write_) {
      first_write_request_count_ =
          std::max(first_write_request_count_, static_cast<double>(boot.load.request_count));
    }
  }
  if (count > 0) {
    has_seen_first_write_ = true;
    first_write_request_count_ = sum / count;
  }
}

// If every boot were released now. A boot loader has one request pending at a time.
Duration BootScheduler::estimate_time_to_first_writes(const std::vector<Boot>& boots) const {
  double request_count = 0;
  for (const Boot& boot : boots) {
    if (boot.load.requests_to_first_write == 0) {
      request_count +=
          std::max(0.0, first_write_request_count_ - static_cast<double>(boot.load.request_count));
    }
  }
  const double request_rate = estimator_.get_request_rate();
  const double time_s = (request_rate > 0 ? request_count / request_rate : 0) +
                        first_write_request_count_ * estimator_.get_base_latency_s();
  return from_milliseconds(std::min(kFirstWriteMargin * time_s, to_seconds(1h)) * 1000);
}

// Precondition: `boots` is sorted by rank.
BootScheduler::Windows BootScheduler::compute_windows(const std::vector<Boot>& boots,
                                                      bool has_hard_limit) const {
  const double saturating_count = get_estimate().saturating_count;
  if (saturating_count == 0) {
    // Until there is an estimate, as many boots run as do now. A hard limit throttles each at
    // first.
    const auto free_count = std::ranges::count_if(
        boots, [&](const Boot& boot) { return has_hard_limit || !boot.load.is_throttled; });
    const double window = std::max(kMinWindow, static_cast<double>(free_count));
    return {window, window};
  }
  const double peak_count = get_estimate().peak_count;
  const double independent_count = estimator_.get_independent_count();
  const double window =
      std::max({kMinWindow,
                std::clamp(kMaxGain * saturating_count, kMinStormFraction * peak_count,
                           kMaxStormFraction * peak_count),
                kMinGain * saturating_count, independent_count});
  if (boots.front().priority < top_priority_) {
    return {window, window};
  }
  const auto top_count =
      static_cast<double>(std::ranges::count(boots, top_priority_, &Boot::priority));
  return {top_count <= kTopStormFraction * peak_count ? std::max(window, top_count) : window,
          std::max({1.0, kLowerPriorityStormFraction * peak_count,
                    kLowerPriorityGain * saturating_count, independent_count})};
}

}  // namespace qfence

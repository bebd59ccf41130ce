#include "core/boot/boot_scheduler.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <tuple>
#include <utility>

namespace qfence {
namespace {

// Multiples of the saturating count, which are also the latency as a multiple of the base latency.
// journal/boot-admission.md has the effect of each constant.
constexpr double kLowerPriorityGain = 1.15;
constexpr double kMinGain = 3;
constexpr double kMaxGain = 10;
// The wider window absorbs the delay of a round, but only up to this part of the storm, which
// bounds the latency relative to that without admission.
constexpr double kMaxStormFraction = 0.2;
// Whatever the estimate, this part of a storm runs, so that every server of a storage has work.
constexpr double kMinStormFraction = 0.125;
// The same while the top priority boots, if that is smaller.
constexpr double kLowerPriorityStormFraction = 0.05;
// The boots of the top priority run together once they are at most this part of the storm, so that
// none of them runs alone afterwards.
constexpr double kFinalStormFraction = 0.25;
// The same beside a slow boot, which the latency of so many would delay further.
constexpr double kFinalStormFractionWithSlowBoot = 0.15;
// The mean excess latency of Pace::kBelowMedian and of Pace::kSlow.
constexpr double kBelowMedianExcess = 0.05;
constexpr double kSlowExcess = 0.25;
// A boot that begins late runs for this many rounds, which show whether its host is slow.
constexpr double kPaceRoundCount = 5;
// One boot uses the storage while the end of the other one is detected.
constexpr double kMinWindow = 2;
constexpr double kFirstWriteMargin = 1.3;
// While a leader is replaced, a guest that has written is not throttled, and delays the others.
constexpr double kLeaderChangeAllowanceS = 5;
// A guest that has not written after this multiple of the usual requests may never do so.
constexpr double kMaxLoaderCostFactor = 3;

bool is_loading(const Boot& boot) { return boot.load.is_busy && !boot.load.has_written; }

}  // namespace

BootScheduler::BootScheduler(const StormEstimate& estimate, MonotonicTime now)
    : estimator_(estimate.storage),
      first_write_request_count_(estimate.first_write_request_count),
      due_time_(now + estimate.lead_time) {}

StormEstimate BootScheduler::get_estimate(MonotonicTime now) const {
  return {estimator_.get_estimate(), first_write_request_count_, std::max(due_time_, now) - now};
}

std::vector<VmId> BootScheduler::choose_throttled_vms(std::vector<Boot> boots, MonotonicTime now,
                                                      std::size_t hard_limit, bool is_adaptive) {
  std::vector<BootLoad> loads(boots.size());
  std::ranges::transform(boots, loads.begin(), &Boot::load);
  estimator_.handle_loads(loads);
  update_first_write_cost(boots);
  update_excess_latencies(boots);
  due_time_ = std::max(due_time_, now + estimate_time_to_first_writes(boots));
  const auto is_due = [&](const Boot& boot) {
    return boot.load.is_due || get_throttle_allowance(boot.load, due_time_ - now) <= 0s;
  };
  // A boot loader has one request pending, so one guest with a deep queue can starve it. Until the
  // due guests have written, no other has a claim on the storage.
  const auto is_due_loader = [&](const Boot& boot) {
    return is_loading(boot) && is_due(boot) && boot.load.remaining_time > 0s &&
           (first_write_request_count_ == 0 ||
            static_cast<double>(boot.load.request_count) <
                kMaxLoaderCostFactor * first_write_request_count_);
  };
  const bool has_due_loaders = hard_limit == 0 && std::ranges::any_of(boots, is_due_loader);
  const auto is_exempt = [&](const Boot& boot) {
    return !boot.load.is_busy || (boot.load.is_overdue && !has_due_loaders);
  };
  if (hard_limit == 0) {
    std::erase_if(boots, is_exempt);
  }
  if (boots.empty()) {
    return {};
  }
  sort_by_rank(boots);
  top_priority_ = std::max(top_priority_, boots.front().priority);
  const Windows windows = compute_windows(boots, hard_limit != 0, has_due_loaders);
  const auto is_released = [&](const Boot& boot) {
    return !is_adaptive || is_due(boot) || (boot.load.needs_release && !has_due_loaders);
  };
  // P3 does not rest on the estimate, which a leader change can distort.
  const bool holds_writers = has_due_loaders && std::ranges::any_of(loads, &BootLoad::is_throttled);
  // The released boots fill the window first.
  auto admitted_count = static_cast<double>(std::ranges::count_if(boots, is_released));
  std::size_t free_count = 0;
  std::vector<VmId> throttled_vms;
  for (const Boot& boot : boots) {
    const double window =
        boot.priority == boots.front().priority ? windows.first_priority : windows.lower_priority;
    const bool is_admitted =
        is_released(boot) || is_exempt(boot) ||
        (!(holds_writers && boot.load.has_written) && admitted_count++ < std::round(window));
    if (is_admitted && (hard_limit == 0 || free_count < hard_limit)) {
      ++free_count;
    } else {
      throttled_vms.push_back(boot.load.vm);
    }
  }
  return throttled_vms;
}

// After a restart of every daemon, the least advanced boot that has written gives an upper bound.
void BootScheduler::update_first_write_cost(const std::vector<Boot>& boots) {
  double sum = 0;
  double count = 0;
  std::int64_t min_written_count = INT64_MAX;
  for (const Boot& boot : boots) {
    if (boot.load.has_written) {
      min_written_count = std::min(min_written_count, boot.load.request_count);
    }
    sum += static_cast<double>(boot.load.requests_to_first_write);
    count += boot.load.requests_to_first_write != 0 ? 1 : 0;
  }
  if (count > 0) {
    first_write_request_count_ = sum / count;
  } else if (first_write_request_count_ == 0 && min_written_count != INT64_MAX) {
    first_write_request_count_ = static_cast<double>(min_written_count);
  }
}

// Also forgets the boots that have ended.
void BootScheduler::update_excess_latencies(const std::vector<Boot>& boots) {
  std::map<VmId, ExcessLatency> previous = std::exchange(excess_latencies_, {});
  for (const Boot& boot : boots) {
    ExcessLatency& excess = excess_latencies_[boot.load.vm] = previous[boot.load.vm];
    if (const double latency_s = get_read_latency_s(boot.load); latency_s > 0) {
      excess.sum += std::min(1.0, latency_s / estimator_.get_latency_s() - 1);
      ++excess.round_count;
    }
  }
}

// The added rounds keep one sample from deciding.
BootScheduler::Pace BootScheduler::get_pace(const Boot& boot) const {
  const ExcessLatency& excess = excess_latencies_.at(boot.load.vm);
  if (excess.sum > kSlowExcess * (excess.round_count + 3)) {
    return Pace::kSlow;
  }
  const bool is_being_measured = !boot.load.is_throttled && excess.round_count < kPaceRoundCount;
  return is_being_measured || excess.sum > kBelowMedianExcess * (excess.round_count + 1)
             ? Pace::kBelowMedian
             : Pace::kNormal;
}

// Within a priority, a boot on a slow host or server is first, since it needs the most time and the
// least of the storage. Among the others, one that runs stays ahead of the throttled ones.
void BootScheduler::sort_by_rank(std::vector<Boot>& boots) const {
  std::ranges::sort(boots, std::greater(), [](const Boot& boot) {
    return std::tuple(boot.load.request_count, boot.load.vm);
  });
  std::ranges::stable_sort(boots, std::greater(), [&](const Boot& boot) {
    return std::pair(boot.priority, get_pace(boot));
  });
}

// If every boot were released now. A boot loader has one request pending at a time. The result is
// at most the latest deadline, so it has no effect on a later storm.
Duration BootScheduler::estimate_time_to_first_writes(const std::vector<Boot>& boots) const {
  double cost = first_write_request_count_;
  Duration min_time{};
  Duration max_time{};
  for (const Boot& boot : boots) {
    max_time = std::max(max_time, boot.load.remaining_time);
    // Without a measured cost, the most advanced boot gives a lower bound, and half of the time is
    // kept in reserve.
    if (first_write_request_count_ == 0 && is_loading(boot)) {
      cost = std::max(cost, static_cast<double>(boot.load.request_count));
      min_time = std::max(min_time, std::min(boot.load.age, boot.load.remaining_time));
    }
  }
  double request_count = 0;
  for (const Boot& boot : boots) {
    if (is_loading(boot)) {
      request_count += std::max(0.0, cost - static_cast<double>(boot.load.request_count));
    }
  }
  const double request_rate = estimator_.get_estimate().request_rate;
  const double storage_time_s = std::max(request_rate > 0 ? request_count / request_rate : 0,
                                         cost * estimator_.get_base_latency_s());
  const double time_s = kFirstWriteMargin * storage_time_s +
                        (first_write_request_count_ > 0 ? kLeaderChangeAllowanceS : 0);
  return std::max<Duration>(min_time,
                            from_milliseconds(std::min(time_s, to_seconds(max_time)) * 1000));
}

// Precondition: `boots` is sorted by rank.
BootScheduler::Windows BootScheduler::compute_windows(const std::vector<Boot>& boots,
                                                      bool has_hard_limit,
                                                      bool has_due_loaders) const {
  const double saturating_count = estimator_.get_estimate().saturating_count;
  if (saturating_count == 0) {
    // Until there is an estimate, as many boots run as do now. A hard limit throttles each at
    // first.
    const auto free_count = std::ranges::count_if(
        boots, [&](const Boot& boot) { return has_hard_limit || !boot.load.is_throttled; });
    const double window = std::max(kMinWindow, static_cast<double>(free_count));
    return {window, window};
  }
  const double peak_count = estimator_.get_estimate().peak_count;
  const double independent_count = estimator_.get_independent_count();
  const double spare_window = std::max(kLowerPriorityGain * saturating_count, independent_count);
  if (has_due_loaders) {
    return {spare_window, spare_window};
  }
  const double window =
      std::max({kMinWindow,
                std::clamp(kMaxGain * saturating_count, kMinStormFraction * peak_count,
                           kMaxStormFraction * peak_count),
                kMinGain * saturating_count, independent_count});
  if (boots.front().priority < top_priority_) {
    return {window, window};
  }
  double top_count = 0;
  double final_fraction = kFinalStormFraction;
  for (const Boot& boot : boots) {
    if (boot.priority == top_priority_) {
      ++top_count;
      final_fraction =
          get_pace(boot) == Pace::kSlow ? kFinalStormFractionWithSlowBoot : final_fraction;
    }
  }
  const double first_window =
      top_count <= final_fraction * peak_count ? std::max(window, top_count) : window;
  // Launches and phases of low throughput can inflate the saturating count for a few seconds.
  const double max_lower_window = estimator_.has_seen_queue()
                                      ? std::max(kMinStormFraction * peak_count, independent_count)
                                      : peak_count;
  return {first_window, std::max({1.0, kLowerPriorityStormFraction * peak_count,
                                  std::min(spare_window, max_lower_window)})};
}

}  // namespace qfence

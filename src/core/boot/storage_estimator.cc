#include "core/boot/storage_estimator.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <vector>

namespace qfence {
namespace {

constexpr std::size_t kRoundCount = 25;
// After this many rounds, every guest that was running in the first one has been sampled.
constexpr std::size_t kSamplingRoundCount = 4;
// A higher base latency needs evidence, since the first reads of a storm may already be queued.
constexpr double kAssumedBaseLatencyS = 0.0005;
// A storage that delivers less than this part of its highest throughput is not saturated.
constexpr double kUnsaturatedUtilization = 0.6;
// A decision takes effect on the samples within this many rounds.
constexpr int kDecisionRoundCount = 4;
// Boots are independent if this part of them has gained less than this factor, in this many rounds.
constexpr double kComparedFraction = 0.5;
constexpr double kMaxIndependentGain = 1.25;
constexpr int kComparedRoundCount = 3;
// That evidence lasts for this long, and three times as long at each repetition.
constexpr int kFirstHoldRoundCount = 40;
constexpr double kIdleLatencyFactor = 1.1;
constexpr double kLatencyTolerance = 1.3;
// The consecutive rounds that refute an assumed base latency while boots are throttled, and a
// measured one. A single round can pair the latency before a decision with the throughput after it.
constexpr int kAssumptionRefutationCount = 2;
constexpr int kMeasurementRefutationCount = 8;

}  // namespace

StorageEstimator::StorageEstimator(const StorageEstimate& estimate)
    : estimate_(estimate), rate_round_count_(estimate.request_rate > 0 ? kRoundCount : 0) {}

void StorageEstimator::handle_loads(std::span<const BootLoad> loads) {
  Round round{.reported_count = static_cast<double>(loads.size()),
              .has_throttled_boots = std::ranges::any_of(loads, &BootLoad::is_throttled)};
  std::vector<double> latencies_s;
  for (const BootLoad& load : loads) {
    round.request_rate += load.request_rate;
    round.byte_rate += load.byte_rate;
    round.write_depth += load.write_depth;
    round.boot_count += load.is_busy && load.request_rate > 0 ? 1 : 0;
    if (const double latency_s = get_read_latency_s(load); latency_s > 0) {
      latencies_s.push_back(latency_s);
    }
  }
  estimate_.peak_count = std::max(
      estimate_.peak_count, static_cast<double>(std::ranges::count_if(loads, &BootLoad::is_busy)));
  if (round.boot_count > 0) {
    const double weight = 1.0 / static_cast<double>(std::min(++rate_round_count_, kRoundCount));
    estimate_.request_rate += weight * (round.request_rate - estimate_.request_rate);
  }
  if (latencies_s.empty()) {
    return;
  }
  // The median disregards a slow host, and a guest that reads from a cache.
  const auto median = latencies_s.begin() + (std::ssize(latencies_s) - 1) / 2;
  std::ranges::nth_element(latencies_s, median);
  round.latency_s = *median;
  min_latency_s_ = std::min(min_latency_s_, round.latency_s);
  max_latency_s_ = std::max(max_latency_s_, round.latency_s);
  rounds_.push_back(round);
  if (rounds_.size() > kRoundCount) {
    rounds_.pop_front();
  }
  count_started_boots(loads);
  evaluate_trial();
  update_independent_count();
  const double max_request_rate = max_request_rate_;
  const double previous_base_s = get_base_latency_s();
  const bool is_refuted = update_base_latency();
  const double count = round.boot_count * get_base_latency_s() / round.latency_s;
  double& average = estimate_.saturating_count;
  if (is_refuted && get_base_latency_s() > kLatencyTolerance * previous_base_s) {
    average = count * max_request_rate / compute_mean(kRoundCount).request_rate;
  } else if (average > 0 && round.has_throttled_boots) {
    // Without a queue, the count is only a lower bound.
    average = round.latency_s <= kIdleLatencyFactor * get_base_latency_s()
                  ? std::max(average, count)
                  : std::sqrt(average * count);
  } else if (rounds_.size() >= kSamplingRoundCount || estimate_.base_latency_s > 0 ||
             round.latency_s > 2 * rounds_.front().latency_s) {
    average = count;  // Earlier rounds only show whether the latency rises with the load.
  }
}

StorageEstimator::Round StorageEstimator::compute_mean(std::size_t round_count) const {
  const auto count =
      std::min<std::ptrdiff_t>(std::ssize(rounds_), static_cast<std::ptrdiff_t>(round_count));
  const double weight = 1 / static_cast<double>(count);
  Round mean;
  for (const Round& round : rounds_ | std::views::reverse | std::views::take(count)) {
    mean.request_rate += weight * round.request_rate;
    mean.byte_rate += weight * round.byte_rate;
    mean.boot_count += weight * round.boot_count;
  }
  return mean;
}

// If far more boots get no more throughput, then the storage has become slower, and was saturated.
void StorageEstimator::evaluate_trial() {
  const Round mean = compute_mean(kComparedRoundCount);
  if (!trial_ || kComparedFraction * mean.boot_count < trial_->before.boot_count) {
    return;
  }
  if (mean.request_rate < kMaxIndependentGain * trial_->before.request_rate &&
      mean.byte_rate < kMaxIndependentGain * trial_->before.byte_rate) {
    estimate_.base_latency_s = trial_->previous_base_latency_s;
  }
  trial_.reset();
}

// A limit for each disk, or a server that executes a client's requests in turn, also makes reads
// wait. But the guests that remain after a throttle are then no faster than before.
void StorageEstimator::update_independent_count() {
  hold_round_count_ = std::max(0, hold_round_count_ - 1);
  if (hold_round_count_ > 0 || rounds_.size() <= kComparedRoundCount) {
    return;
  }
  const auto latest = rounds_.end() - kComparedRoundCount;
  const Round& before = *std::ranges::max_element(
      latest - std::min<std::ptrdiff_t>(kDecisionRoundCount, latest - rounds_.begin()), latest, {},
      &Round::boot_count);
  const auto has_gained_nothing = [&](const Round& round) {
    const double fraction = round.boot_count / before.boot_count;
    const double gain = round.request_rate / before.request_rate / fraction;
    return round.has_throttled_boots && fraction <= kComparedFraction &&
           gain <= kMaxIndependentGain && gain >= 1 / kMaxIndependentGain;
  };
  if (std::all_of(latest, rounds_.end(), has_gained_nothing)) {
    independent_count_ = before.boot_count;
    hold_round_count_ = last_hold_round_count_ =
        std::max(kFirstHoldRoundCount, 3 * last_hold_round_count_);
  }
}

void StorageEstimator::count_started_boots(std::span<const BootLoad> loads) {
  Duration elapsed_time{};
  for (Round& round : rounds_ | std::views::reverse | std::views::take(kSamplingRoundCount)) {
    const auto count = std::ranges::count_if(
        loads, [&](const BootLoad& load) { return load.age >= elapsed_time; });
    round.started_count = std::max(round.started_count, static_cast<double>(count));
    elapsed_time += kBootRoundInterval;
  }
}

// The base latency falls with any lower measurement. It rises to the latency of rounds that left
// throughput unused, because no queue can then have caused it.
bool StorageEstimator::update_base_latency() {
  max_request_rate_ = std::max(max_request_rate_, rounds_.back().request_rate);
  max_byte_rate_ = std::max(max_byte_rate_, rounds_.back().byte_rate);
  const bool is_assumed = estimate_.base_latency_s == 0;
  const bool is_below_assumption = get_base_latency_s() < kAssumedBaseLatencyS;  // As by a cache.
  const auto is_unsaturated = [&](const Round& round) {
    const double limit = kUnsaturatedUtilization * round.reported_count / round.started_count;
    // Replicated writes can saturate a storage at a fraction of the throughput of its reads.
    return (is_below_assumption || round.write_depth < round.boot_count) &&
           round.request_rate < limit * max_request_rate_ &&
           round.byte_rate < limit * max_byte_rate_;
  };
  const auto latest =
      std::ranges::find_if_not(rounds_ | std::views::reverse, [&](const Round& round) {
        return round.has_throttled_boots && is_unsaturated(round);
      }).base();
  const bool is_refuted = rounds_.end() - latest >=
                          (is_assumed ? kAssumptionRefutationCount : kMeasurementRefutationCount);
  if (is_refuted) {
    // The storage may have become slower, so its earlier throughput is evidence only once.
    rounds_.erase(rounds_.begin(), latest);
    max_request_rate_ = max_byte_rate_ = 0;
    trial_ = {estimate_.base_latency_s, compute_mean(kRoundCount)};
  }
  const double min_latency_s = std::ranges::min(rounds_, {}, &Round::latency_s).latency_s;
  const bool has_seen_idle_storage =
      is_assumed && std::ranges::any_of(rounds_, [&](const Round& round) {
        return !round.has_throttled_boots && is_unsaturated(round) &&
               round.latency_s <= kLatencyTolerance * min_latency_s;
      });
  if (is_refuted || has_seen_idle_storage || min_latency_s < get_base_latency_s()) {
    estimate_.base_latency_s = min_latency_s;
  }
  return is_refuted;
}

double StorageEstimator::get_base_latency_s() const {
  return estimate_.base_latency_s > 0 ? estimate_.base_latency_s : kAssumedBaseLatencyS;
}

}  // namespace qfence

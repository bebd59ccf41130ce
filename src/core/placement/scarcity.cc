#include "core/placement/scarcity.h"

#include <cmath>
#include <limits>
#include <numeric>

namespace qfence {
namespace {

double get_ratio(int index) { return std::bit_cast<float>(index << kDroppedMantissaBits); }

double compute_usage(const Resources& amount, double ratio) {
  return std::min(static_cast<double>(amount.memory_mib),
                  ratio * static_cast<double>(amount.vcpus));
}

double compute_barrier_term(double slack) {
  constexpr double kMinSlack = 1e-3;
  const double square = std::max(slack, kMinSlack) * std::max(slack, kMinSlack);
  return 1 / (square * square);
}

}  // namespace

Scarcity::Scarcity(int first_ratio_index, std::span<const double> weights)
    : first_ratio_index_(first_ratio_index), prices_(weights.size() + 1) {
  for (std::size_t index = 0; index < weights.size(); ++index) {
    const double ratio = get_ratio(first_ratio_index + static_cast<int>(index));
    prices_[index + 1].vcpu = prices_[index].vcpu + weights[index] * ratio;
  }
  for (std::size_t index = weights.size(); index > 0; --index) {
    prices_[index - 1].memory = prices_[index].memory + weights[index - 1];
  }
}

Relaxation::Relaxation(std::span<const Resources> supply, std::span<const Resources> sizes) {
  const auto [lowest, highest] = std::ranges::minmax(sizes, {}, get_ratio_index);
  first_ratio_index_ = get_ratio_index(lowest);
  for (int index = first_ratio_index_; index <= get_ratio_index(highest) + 1; ++index) {
    ratios_.push_back(get_ratio(index));
  }
  slacks_.resize(ratios_.size());
  for (const Resources& free : supply) {
    add_slack(free);
  }
  supplies_ = slacks_;
}

void Relaxation::change_slacks(const Resources& amount, double factor) {
  std::ranges::transform(slacks_, ratios_, slacks_.begin(), [&](double slack, double ratio) {
    return slack + factor * compute_usage(amount, ratio);
  });
}

std::size_t Relaxation::subtract_up_to(const Resources& size, std::size_t count) {
  auto factor = static_cast<double>(count);
  for (std::size_t index = 0; index < slacks_.size() && factor > 0; ++index) {
    if (const double usage = compute_usage(size, ratios_[index]); factor * usage > slacks_[index]) {
      factor = std::floor(slacks_[index] / usage);
    }
  }
  if (factor <= 0) {
    return 0;
  }
  change_slacks(size, -factor);
  return static_cast<std::size_t>(factor);
}

void Relaxation::subtract_largest_multiple(std::span<const Resources> amounts) {
  Relaxation remainder = *this;
  for (const Resources& amount : amounts) {
    remainder.subtract_slack(amount);
  }
  double factor = std::numeric_limits<double>::max();
  for (std::size_t index = 0; index < slacks_.size(); ++index) {
    factor = std::min(factor, slacks_[index] / (slacks_[index] - remainder.slacks_[index]));
  }
  std::ranges::transform(
      slacks_, remainder.slacks_, slacks_.begin(),
      [&](double slack, double remaining) { return slack - factor * (slack - remaining); });
}

double Relaxation::compute_barrier(double smoothing_mib) const {
  return std::accumulate(slacks_.begin(), slacks_.end(), 0.0, [&](double sum, double slack) {
    return sum + compute_barrier_term(slack + smoothing_mib);
  });
}

Scarcity Relaxation::estimate_scarcity(double smoothing_mib) const {
  const double offset = get_deficit_mib() + smoothing_mib;
  std::vector<double> weights(slacks_.size());
  std::ranges::transform(slacks_, weights.begin(),
                         [&](double slack) { return compute_barrier_term(slack + offset); });
  const double total = std::inner_product(weights.begin(), weights.end(), supplies_.begin(), 0.0);
  for (double& weight : weights) {
    weight /= total > 0 ? total : 1;
  }
  return {first_ratio_index_, weights};
}

}  // namespace qfence

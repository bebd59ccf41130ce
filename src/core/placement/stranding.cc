#include "core/placement/stranding.h"

#include <cmath>
#include <set>

namespace qfence {
namespace {

// The slack, as a share of the supply, that is added to a bound's own in its weight.
constexpr double kForecastSmoothing = 0.03;
constexpr double kTrackingSmoothing = 0.005;

// `slack_share` is a share of `supply`.
double compute_bound_weight(double supply, double slack_share, double smoothing) {
  return 1 / (supply * std::pow(std::max(slack_share, 0.0) + smoothing, 2));
}

}  // namespace

StrandingModel::StrandingModel(const std::map<Resources, std::size_t>& vm_counts,
                               std::span<const Resources> free) {
  std::set<double> ratios;  // Those of the VMs, rounded to powers of the square root of 2.
  for (const auto& [size, count] : vm_counts) {
    ratios.insert(std::exp2(std::round(2 * std::log2(static_cast<double>(size.memory_mib) /
                                                     static_cast<double>(size.vcpus))) /
                            2));
  }
  std::vector<double> pressures;
  for (const double ratio : ratios) {
    Bound& bound = bounds_.emplace_back(ratio, 0.5);  // The half absorbs rounding errors.
    for (const Resources& amount : free) {
      bound.supply += bound.compute_term(amount);
    }
    bound.slack = bound.supply;
    double& pressure = pressures.emplace_back();
    for (const auto& [size, count] : vm_counts) {
      pressure += static_cast<double>(count) * bound.compute_term(size) / bound.supply;
    }
    pressure_ = std::max(pressure_, pressure);
  }
  for (std::size_t index = 0; index < bounds_.size(); ++index) {
    bounds_[index].weight = compute_bound_weight(
        bounds_[index].supply, 1 - pressures[index] / pressure_, kForecastSmoothing);
  }
}

bool StrandingModel::has_slack_for(const Resources& size) const {
  return std::ranges::all_of(
      bounds_, [&](const Bound& bound) { return bound.compute_term(size) <= bound.slack; });
}

void StrandingModel::subtract_vm(const Resources& size) {
  for (Bound& bound : bounds_) {
    bound.slack -= bound.compute_term(size);
  }
}

void StrandingModel::subtract_stranded(const Resources& size, const Resources& free) {
  for (Bound& bound : bounds_) {
    bound.slack -=
        bound.compute_term(free) - bound.compute_term(free - size) - bound.compute_term(size);
    bound.weight =
        compute_bound_weight(bound.supply, bound.slack / bound.supply, kTrackingSmoothing);
  }
}

}  // namespace qfence

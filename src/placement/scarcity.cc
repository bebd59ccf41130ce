#include "placement/scarcity.h"

#include <cmath>
#include <utility>

namespace qfence {
namespace {

constexpr std::size_t kQuantileCount = 32;
constexpr int kIterationCount = 40;
constexpr double kInitialStepSize = 12;
constexpr double kStepSizeFactor = 1.05;
// A constraint with a smaller share of the hosts' value is dropped, to keep compute_value() fast.
// It is below 1 / (kQuantileCount + 2), so at least one constraint remains.
constexpr double kMinValueShare = 0.025;

// Quantiles of the VMs' ratios, with each VM counted by its memory, and both extremes.
std::vector<double> choose_ratios(std::span<const std::vector<Resources>> demand) {
  std::vector<std::pair<double, double>> entries;  // (ratio, memory)
  double total_memory = 0;
  for (const std::vector<Resources>& sizes : demand) {
    for (const Resources& size : sizes) {
      const auto memory = static_cast<double>(size.memory_mib);
      entries.emplace_back(memory / static_cast<double>(size.vcpus), memory);
      total_memory += memory;
    }
  }
  std::ranges::sort(entries);
  std::vector<double> ratios;
  double skipped_memory = total_memory;
  for (const auto& [ratio, memory] : entries) {
    skipped_memory += memory;
    if (skipped_memory * kQuantileCount >= total_memory || ratio == entries.back().first) {
      ratios.push_back(ratio);
      skipped_memory = 0;
    }
  }
  ratios.erase(std::unique(ratios.begin(), ratios.end()), ratios.end());
  return ratios;
}

}  // namespace

double Scarcity::Constraint::sum_usages(std::span<const Resources> amounts) const {
  double total = 0;
  for (const Resources& amount : amounts) {
    total += compute_usage(amount);
  }
  return total;
}

Scarcity::Scarcity(std::span<const Resources> supply,
                   std::span<const std::vector<Resources>> demand) {
  for (const double ratio : choose_ratios(demand)) {
    Constraint& constraint = constraints_.emplace_back(Constraint{.mib_per_vcpu = ratio});
    constraint.slack = constraint.sum_usages(supply);
    constraint.supply = std::max(constraint.slack, 1.0);
    constraint.weight = 1 / constraint.supply;
  }
  const std::vector<Resources> marginal_sizes = subtract_feasible_ranks(demand);
  double step_size = kInitialStepSize;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    adjust_weights(select_feasible_sizes(marginal_sizes), step_size);
    step_size *= kStepSizeFactor;
  }
  std::erase_if(constraints_, [](const Constraint& constraint) {
    return constraint.weight * constraint.supply < kMinValueShare;
  });
}

// Returns the sizes of the first rank that does not fit entirely, if any.
std::vector<Resources> Scarcity::subtract_feasible_ranks(
    std::span<const std::vector<Resources>> demand) {
  for (const std::vector<Resources>& sizes : demand) {
    if (std::ranges::any_of(constraints_, [&](const Constraint& constraint) {
          return constraint.sum_usages(sizes) > constraint.slack;
        })) {
      return sizes;
    }
    for (Constraint& constraint : constraints_) {
      constraint.slack -= constraint.sum_usages(sizes);
    }
  }
  return {};
}

// The largest subset of `sizes` that satisfies the weighted sum of the constraints.
std::vector<Resources> Scarcity::select_feasible_sizes(std::span<const Resources> sizes) const {
  std::vector<std::pair<double, Resources>> entries;
  entries.reserve(sizes.size());
  for (const Resources& size : sizes) {
    entries.emplace_back(compute_value(size), size);
  }
  std::ranges::sort(entries);
  double available = 0;
  for (const Constraint& constraint : constraints_) {
    available += constraint.weight * constraint.slack;
  }
  std::vector<Resources> selected_sizes;
  for (const auto& [value, size] : entries) {
    available -= value;
    if (available >= 0) {
      selected_sizes.push_back(size);
    }
  }
  return selected_sizes;
}

// One multiplicative-weights step: a constraint loses weight by its slack after `selected_sizes`.
// Afterwards, the values of all hosts sum to 1.
void Scarcity::adjust_weights(std::span<const Resources> selected_sizes, double step_size) {
  double total_value = 0;
  for (Constraint& constraint : constraints_) {
    const double change =
        step_size * (constraint.sum_usages(selected_sizes) - constraint.slack) / constraint.supply;
    constraint.weight *= change > 0 ? 1 + change : 1 / (1 - change);
    total_value += constraint.weight * constraint.supply;
  }
  for (Constraint& constraint : constraints_) {
    constraint.weight /= total_value;
  }
}

}  // namespace qfence

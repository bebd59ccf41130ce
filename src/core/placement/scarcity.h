#pragma once

// The relaxation of a packing in which a VM may be divided among hosts. It has a solution exactly
// if, for every ratio r of memory to vCPUs, the sum of min(memory, r * vcpus) over the VMs is at
// most that sum over the hosts' free resources.

#include <algorithm>
#include <bit>
#include <span>
#include <vector>

#include "core/state/resources.h"

namespace qfence {

// The constraints' ratios are the floats that have 5 mantissa bits: 32 for each power of two.
inline constexpr int kDroppedMantissaBits = 18;

// The index of the largest such ratio that does not exceed that of `amount`.
inline int get_ratio_index(const Resources& amount) {
  const float ratio =
      static_cast<float>(amount.memory_mib) / std::max(static_cast<float>(amount.vcpus), 1e-12F);
  return std::bit_cast<int>(ratio) >> kDroppedMantissaBits;
}

// A weighted sum of the relaxation's constraints, in which the binding ones dominate.
class Scarcity {
 public:
  // The values of all hosts sum to about 1; a smaller difference than this is a rounding error.
  static constexpr double kValueTolerance = 1e-12;

  // Every value is 0.
  Scarcity() = default;
  // `weights` belong to consecutive ratios.
  Scarcity(int first_ratio_index, std::span<const double> weights);

  // How much of the binding constraints a VM of size `amount` needs, or a host with `amount` free
  // provides. It is concave, so an assignment lowers a host's value by at least the VM's value; any
  // more is capacity that the remaining VMs cannot use.
  double compute_value(const Resources& amount) const {
    const Prices& prices = prices_[std::clamp<std::ptrdiff_t>(
        get_ratio_index(amount) - first_ratio_index_ + 1, 0, std::ssize(prices_) - 1)];
    return prices.memory * static_cast<double>(amount.memory_mib) +
           prices.vcpu * static_cast<double>(amount.vcpus);
  }
  double compute_lost_value(const Resources& free, const Resources& size) const {
    return compute_value(free) - compute_value(free - size);
  }

 private:
  struct Prices {
    double memory = 0;
    double vcpu = 0;
  };

  int first_ratio_index_ = 0;
  std::vector<Prices> prices_ = {{}};  // The sum is linear between two ratios.
};

// The slack of each constraint, in MiB.
class Relaxation {
 public:
  // `supply` has each host's free resources. `sizes` only select the ratios, and must not be empty.
  Relaxation(std::span<const Resources> supply, std::span<const Resources> sizes);

  void add_slack(const Resources& amount) { change_slacks(amount, 1); }
  void subtract_slack(const Resources& amount) { change_slacks(amount, -1); }
  // Subtracts `size` at most `count` times, while no slack becomes negative. Returns how often.
  std::size_t subtract_up_to(const Resources& size, std::size_t count);
  // Subtracts the largest multiple of `amounts`, also a fractional one, that leaves no slack
  // negative.
  void subtract_largest_multiple(std::span<const Resources> amounts);

  // A barrier function, which rises steeply as a slack approaches -smoothing_mib.
  double compute_barrier(double smoothing_mib) const;
  // A constraint with `smoothing_mib` more slack than the tightest has 1/16 of its weight.
  Scarcity estimate_scarcity(double smoothing_mib) const;
  // How far the smallest slack is below 0.
  double get_deficit_mib() const { return std::max(0.0, -std::ranges::min(slacks_)); }

 private:
  void change_slacks(const Resources& amount, double factor);

  int first_ratio_index_ = 0;
  std::vector<double> ratios_;
  std::vector<double> supplies_;
  std::vector<double> slacks_;
};

}  // namespace qfence

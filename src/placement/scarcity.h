#pragma once

// The relaxation of a packing in which a VM may be divided among hosts. It has a solution exactly
// if, for every ratio r of memory to vCPUs, the sum of min(memory, r * vcpus) over the VMs is at
// most that sum over the hosts' free resources. Only the VMs' own ratios can be binding.

#include <algorithm>
#include <span>
#include <vector>

#include "cluster/resources.h"

namespace qfence {

// A weighted sum of the relaxation's constraints, in which the binding ones dominate.
class Scarcity {
 public:
  // The values of all hosts sum to about 1; a smaller difference than this is a rounding error.
  static constexpr double kValueTolerance = 1e-12;

  // Every value is 0.
  Scarcity() = default;
  // `supply` has each host's free resources. `demand` has each rank's VM sizes, in service order.
  Scarcity(std::span<const Resources> supply, std::span<const std::vector<Resources>> demand);

  // How much of the binding constraints a VM of size `amount` needs, or a host with `amount` free
  // provides. It is concave, so an assignment lowers a host's value by at least the VM's value; any
  // more is capacity that the remaining VMs cannot use.
  double compute_value(const Resources& amount) const {
    double value = 0;
    for (const Constraint& constraint : constraints_) {
      value += constraint.weight * constraint.compute_usage(amount);
    }
    return value;
  }

 private:
  struct Constraint {
    double mib_per_vcpu = 0;
    double weight = 0;
    double supply = 0;
    double slack = 0;  // The supply minus the ranks that fit entirely.

    double compute_usage(const Resources& amount) const {
      return std::min(static_cast<double>(amount.memory_mib),
                      mib_per_vcpu * static_cast<double>(amount.vcpus));
    }
    double sum_usages(std::span<const Resources> amounts) const;
  };

  std::vector<Resources> subtract_feasible_ranks(std::span<const std::vector<Resources>> demand);
  std::vector<Resources> select_feasible_sizes(std::span<const Resources> sizes) const;
  void adjust_weights(std::span<const Resources> selected_sizes, double step_size);

  std::vector<Constraint> constraints_;
};

}  // namespace qfence

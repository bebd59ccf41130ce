#pragma once

#include <map>
#include <span>
#include <vector>

#include "core/state/resources.h"

namespace qfence {

// If VMs were divisible, they would fit exactly if, for each ratio r, their sum of
// min(memory_mib, r * vcpus) were at most that of the hosts. This tracks the slack of those bounds.
// A VM on a host whose free resources have other proportions uses up slack: it strands capacity.
class StrandingModel {
 public:
  StrandingModel() = default;
  // The weights suit hosts that are filled with VMs in the proportions of `vm_counts`.
  StrandingModel(const std::map<Resources, std::size_t>& vm_counts,
                 std::span<const Resources> free);

  // The largest quotient of the sum over vm_counts and that of the hosts.
  double get_pressure() const { return pressure_; }
  // A scalar size, in which the bounds with the least slack count most.
  double compute_value(const Resources& amount) const {
    double value = 0;
    for (const Bound& bound : bounds_) {
      value += bound.weight * bound.compute_term(amount);
    }
    return value;
  }

  bool has_slack_for(const Resources& size) const;
  void subtract_vm(const Resources& size);
  // Subtracts what a VM of `size` strands on a host that has `free`, and adapts the weights.
  void subtract_stranded(const Resources& size, const Resources& free);

 private:
  struct Bound {
    double ratio = 0;
    double supply = 0;
    double slack = 0;
    double weight = 0;

    double compute_term(const Resources& amount) const {
      return std::min(static_cast<double>(amount.memory_mib),
                      ratio * static_cast<double>(amount.vcpus));
    }
  };

  std::vector<Bound> bounds_;
  double pressure_ = 0;
};

}  // namespace qfence

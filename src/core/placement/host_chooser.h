#pragma once

#include <span>

#include "core/placement/packing.h"

namespace qfence {

// Spreads groups over the hosts that have capacity for them. It refers to both arguments.
class HostChooser {
 public:
  HostChooser(const Packing& packing, const StrandingModel& stranding);

  // The best host for the unplaced `group`, or kNoHost. If possible, it leaves each host's element
  // of `reserved` free.
  HostIndex choose_host(GroupIndex group, std::span<const Resources> reserved);

 private:
  double compute_cost(const Resources& size, double memory_share, double value,
                      HostIndex host) const;

  const Packing& packing_;
  const StrandingModel& stranding_;
  Resources total_capacity_{1, 1};
  std::size_t candidate_limit_;
  HostIndex cursor_;
};

}  // namespace qfence

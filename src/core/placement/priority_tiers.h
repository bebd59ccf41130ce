#pragma once

#include <cstdint>
#include <vector>

#include "core/placement/problem.h"

namespace qfence {

// Divides the VMs of a problem's hosts by priority, and counts the upper tiers in each rack. With
// the tiers above it, each tier has at least a quarter more VMs than those alone, so they are few.
class PriorityTiers {
 public:
  PriorityTiers(const ClusterState& state, const std::vector<ProblemHost>& hosts);

  std::size_t get_tier_count() const { return tiers_.size(); }
  // Tier 0 has the lowest priorities.
  std::size_t get_tier(std::uint32_t priority) const;
  // Whether the tier and those above it have at most half of the VMs.
  bool is_upper_tier(std::size_t tier) const { return !tiers_[tier].rack_counts.empty(); }

  struct RackMove {
    std::size_t tier = 0;
    std::int64_t vm_count = 0;
    std::uint32_t source_rack = 0;
    std::uint32_t destination_rack = 0;
  };
  // Whether the destination would exceed its share, by memory capacity and rounded up, of the VMs
  // from some upper tier upward.
  bool would_concentrate(const RackMove& move) const;
  void record_move(const RackMove& move);

 private:
  // The counts include the tiers above it.
  struct Tier {
    std::uint32_t min_priority = 0;
    std::int64_t vm_count = 0;
    std::vector<std::int64_t> rack_counts;  // Empty unless it is an upper tier.
  };

  std::vector<Tier> tiers_;
  std::vector<std::int64_t> rack_memory_mib_;
  std::int64_t total_memory_mib_ = 0;
};

}  // namespace qfence

#pragma once

#include <optional>
#include <vector>

#include "core/placement/packing.h"
#include "core/placement/priority_tiers.h"

namespace qfence {

// A host counts as balanced if its utilization is this close to the mean.
inline constexpr double kBalanceTolerance = 0.05;

// Chooses the moves of a rebalancing: those for soft rules, and then those for the load, lowest
// priority first. Each one lowers the sum of the penalties, or keeps it and leaves both hosts less
// utilized than the source was. So no sequence of moves returns to an earlier placement.
class RebalancingSearch {
 public:
  struct Move {
    const Demand* demand = nullptr;
    HostIndex source = kNoHost;
    HostIndex destination = kNoHost;
    std::size_t tier = 0;
    bool is_for_rule = false;
  };

  // Each movable VM is a demand of `problem`, to which this object refers.
  RebalancingSearch(const ClusterState& state, const Problem& problem);

  const std::vector<double>& get_utilizations() const { return utilizations_; }
  const PriorityTiers& get_tiers() const { return tiers_; }
  // A VM moves at most once.
  std::optional<Move> take_move();

 private:
  double get_utilization(HostIndex host, const Resources& added) const;
  double compute_excess(double utilization) const;
  Move make_move(GroupIndex group, HostIndex destination) const;
  PriorityTiers::RackMove make_rack_move(GroupIndex group, HostIndex destination) const;
  std::optional<Move> find_rule_move();
  std::optional<Move> find_balancing_move();
  std::optional<Move> find_move_from(HostIndex source) const;

  // The last moves may put migratable VMs into the capacity that is reserved for large VMs.
  bool may_use_reserved_capacity_;
  bool uses_reserved_capacity_ = false;
  const Problem& problem_;
  Packing packing_;
  PriorityTiers tiers_;
  std::vector<const Demand*> demands_;    // By group; null once it has moved.
  std::vector<std::size_t> group_tiers_;  // That of its highest priority.
  std::vector<double> utilizations_;
  std::vector<HostIndex> hosts_;    // Emptiest first.
  std::size_t current_tier_ = 0;    // Of the balancing moves.
  std::vector<bool> is_exhausted_;  // In that tier.
  double mean_ = 0;
  GroupIndex next_group_ = 0;
};

}  // namespace qfence

#include "core/placement/rebalancing_search.h"

#include <algorithm>
#include <cmath>

namespace qfence {
namespace {

constexpr std::size_t kDestinationCount = 8;  // The emptiest permitted hosts that a VM compares.
constexpr double kMinGain = 0.0005;           // Of one move, in utilization.

}  // namespace

RebalancingSearch::RebalancingSearch(const ClusterState& state, const Problem& problem)
    : may_use_reserved_capacity_(!state.get_settings().admission_control()),
      problem_(problem),
      packing_(problem),
      tiers_(state, problem.hosts),
      demands_(problem.groups.size()),
      group_tiers_(problem.groups.size()),
      is_exhausted_(problem.hosts.size()) {
  for (const Demand& demand : problem.demands) {
    demands_[demand.group_index] = &demand;
    std::size_t& tier = group_tiers_[demand.group_index];
    demand.visit_vms([&](const Vm& vm) {
      tier = std::max(tier, tiers_.get_tier(state.get_rule_set().get_effective_priority(vm)));
    });
    packing_.add_demand(demand);
    packing_.move_group(demand.group_index, problem.find_host(demand.vm->host));
  }
  for (HostIndex host = 0; host < problem.hosts.size(); ++host) {
    utilizations_.push_back(get_utilization(host, {}));
    hosts_.push_back(host);
    mean_ += utilizations_.back() / static_cast<double>(problem.hosts.size());
  }
  std::ranges::stable_sort(hosts_, {}, [&](HostIndex host) { return utilizations_[host]; });
}

std::optional<RebalancingSearch::Move> RebalancingSearch::take_move() {
  std::optional<Move> move = find_rule_move();
  move = move ? move : find_balancing_move();
  if (!move) {
    return std::nullopt;
  }
  const GroupIndex group = move->demand->group_index;
  tiers_.record_move(make_rack_move(group, move->destination));
  packing_.move_group(group, move->destination);
  demands_[group] = nullptr;
  for (const HostIndex host : {move->source, move->destination}) {
    std::erase(hosts_, host);
    utilizations_[host] = get_utilization(host, {});
    hosts_.insert(std::ranges::lower_bound(hosts_, utilizations_[host], {},
                                           [&](HostIndex other) { return utilizations_[other]; }),
                  host);
  }
  return move;
}

double RebalancingSearch::get_utilization(HostIndex host, const Resources& added) const {
  const Resources& capacity = problem_.hosts[host].capacity;
  const Resources used = capacity - packing_.get_host(host).free + added;
  return std::max(static_cast<double>(used.memory_mib) / static_cast<double>(capacity.memory_mib),
                  static_cast<double>(used.vcpus) / static_cast<double>(capacity.vcpus));
}

double RebalancingSearch::compute_excess(double utilization) const {
  return std::max(0.0, std::abs(utilization - mean_) - kBalanceTolerance);
}

RebalancingSearch::Move RebalancingSearch::make_move(GroupIndex group,
                                                     HostIndex destination) const {
  return {demands_[group], packing_.get_group(group).host, destination, group_tiers_[group]};
}

PriorityTiers::RackMove RebalancingSearch::make_rack_move(GroupIndex group,
                                                          HostIndex destination) const {
  const Packing::GroupUsage& usage = packing_.get_group(group);
  return {group_tiers_[group], usage.vm_count, problem_.hosts[usage.host].rack,
          problem_.hosts[destination].rack};
}

// The operator's rule wins if each of its best hosts concentrates the upper tiers.
std::optional<RebalancingSearch::Move> RebalancingSearch::find_rule_move() {
  for (; next_group_ < demands_.size(); ++next_group_) {
    const int penalty = packing_.get_penalty(next_group_, packing_.get_group(next_group_).host);
    if (penalty == 0 || demands_[next_group_] == nullptr) {
      continue;
    }
    const auto get_rank = [&](HostIndex host) {
      return std::pair(packing_.can_place(next_group_, host)
                           ? packing_.get_penalty(next_group_, host)
                           : kForbidden,
                       tiers_.would_concentrate(make_rack_move(next_group_, host)));
    };
    if (const HostIndex host = std::ranges::min(hosts_, {}, get_rank);
        get_rank(host).first < penalty) {
      Move move = make_move(next_group_, host);
      move.is_for_rule = true;
      return move;
    }
  }
  return std::nullopt;
}

std::optional<RebalancingSearch::Move> RebalancingSearch::find_balancing_move() {
  while (current_tier_ < tiers_.get_tier_count()) {
    for (auto source = hosts_.rbegin(); source != hosts_.rend(); ++source) {
      if (const auto move = is_exhausted_[*source] ? std::nullopt : find_move_from(*source)) {
        return move;
      }
      is_exhausted_[*source] = true;
    }
    is_exhausted_.assign(is_exhausted_.size(), false);
    if (++current_tier_ == tiers_.get_tier_count() && may_use_reserved_capacity_ &&
        !std::exchange(uses_reserved_capacity_, true)) {
      current_tier_ = 0;
    }
  }
  return std::nullopt;
}

// The move that brings its two hosts closest to the tolerated range; in a tie, the lightest VM.
std::optional<RebalancingSearch::Move> RebalancingSearch::find_move_from(HostIndex source) const {
  std::optional<Move> best;
  double best_gain = 0;
  for (const GroupIndex group : packing_.get_host(source).group_indexes) {
    if (demands_[group] == nullptr || group_tiers_[group] != current_tier_) {
      continue;
    }
    const Resources& size = packing_.get_group(group).size;
    const double remaining = get_utilization(source, Resources{} - size);
    const double relief = compute_excess(utilizations_[source]) - compute_excess(remaining);
    const int penalty = packing_.get_penalty(group, source);
    const auto is_permitted = [&](HostIndex host) {
      const bool ignores_reserved =
          uses_reserved_capacity_ && demands_[group]->vm->spec->live_migration();
      return (ignores_reserved ? size : size + problem_.hosts[host].reserved)
                 .fits_in(packing_.get_host(host).free) &&
             packing_.get_penalty(group, host) <= penalty && packing_.permits_host(group, host) &&
             !tiers_.would_concentrate(make_rack_move(group, host));
    };
    std::size_t count = 0;
    for (auto host = hosts_.begin(); *host != source && count < kDestinationCount; ++host) {
      if (!is_permitted(*host)) {
        continue;
      }
      ++count;
      const double resulting = get_utilization(*host, size);
      const double gain =
          (relief + compute_excess(utilizations_[*host]) - compute_excess(resulting)) /
          packing_.get_group(group).vm_count;
      if (resulting < utilizations_[source] && gain > best_gain + kMinGain) {
        best = make_move(group, *host);
        best_gain = gain;
      }
    }
  }
  return best;
}

}  // namespace qfence

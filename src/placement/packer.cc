#include "placement/packer.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <span>
#include <tuple>
#include <utility>

#include "base/instrumentation.h"
#include "placement/completion.h"
#include "placement/greedy.h"
#include "placement/initial_hosts.h"

namespace qfence {
namespace {

// The local search's budget, in evaluated moves. It bounds the time for which a plan occupies the
// node's thread. Only an item that can result in a command earns budget.
constexpr std::int64_t kWorkPerItem = 50'000;
constexpr std::int64_t kMaxWork = 2'000'000;

struct Weighting {
  double vcpu_factor = 1;
  bool uses_scarcity = true;  // The relaxation misleads if items are nearly as large as hosts.
};

// An incomplete packing is repeated with these weightings if it has a fragmented rank, or at most
// kSmallPairCount pairs of an item and a host.
constexpr std::array<Weighting, 4> kAlternativeWeightings = {
    {{1.0 / 32, false}, {32, false}, {1.0 / 3, true}, {3, true}}};
constexpr std::int64_t kSmallPairCount = 5'000;

// Merges the members of each affinity group into their most urgent one, except for `split_vms`.
std::vector<PackingItem> group_items(const ClusterState& state, std::vector<PackingItem> items,
                                     const std::set<VmId>& split_vms) {
  std::ranges::sort(items, [](const PackingItem& left, const PackingItem& right) {
    return std::tuple<bool, const ServiceOrder&>(left.kind == DemandKind::kVoluntary, left.order) <
           std::tuple<bool, const ServiceOrder&>(right.kind == DemandKind::kVoluntary, right.order);
  });
  if (state.get_rule_set().affinity_groups.empty()) {
    return items;
  }
  std::vector<PackingItem> grouped;
  std::map<std::tuple<VmId, DemandKind, HostId>, std::size_t> indexes;
  for (PackingItem& item : items) {
    const std::span<const VmId> group = state.get_rule_set().get_affinity_group(item.vm->id);
    std::size_t index = grouped.size();
    if (!group.empty() && !split_vms.contains(item.vm->id)) {
      index = indexes.try_emplace({group.front(), item.kind, item.vm->host}, index).first->second;
    }
    if (index == grouped.size()) {
      grouped.push_back(std::move(item));
    } else {
      grouped[index].companions.push_back(item.vm);
      grouped[index].size += item.size;
    }
  }
  return grouped;
}

std::vector<PackingHost> exclude_quarantined_hosts(std::vector<PackingHost> hosts) {
  std::erase_if(hosts, [](const PackingHost& host) { return host.is_quarantined; });
  return hosts;
}

// The length of the longest prefix of the items that the free capacity could hold if items were
// divisible. An item that is larger than every host's free resources needs none.
std::size_t count_items_within_total_capacity(const Packing& packing) {
  const Scarcity& scarcity = packing.get_scarcity();
  Resources available = packing.sum_free_resources();
  double available_value = Scarcity::kValueTolerance;
  for (const PackingHost& host : packing.get_hosts()) {
    available_value += scarcity.compute_value(host.free);
  }
  std::size_t item_count = 0;
  for (const PackingItem& item : packing.get_items()) {
    if (!item.is_placed() && packing.has_capacity_for(item.size)) {
      available -= item.size;
      available_value -= scarcity.compute_value(item.size);
    }
    if (available_value < 0 || !Resources{}.fits_in(available)) {
      break;
    }
    ++item_count;
  }
  return item_count;
}

// Unpins the items that hold capacity at the expense of an earlier rank. Returns whether there was
// one.
bool unpin_outranked_items(Packing& packing) {
  const std::vector<PackingItem>& items = packing.get_items();
  const auto first_unplaced = std::ranges::find_if_not(items, &PackingItem::is_placed);
  bool has_unpinned = false;
  for (auto item = first_unplaced; item != items.end(); ++item) {
    if (item->is_pinned && item->get_rank() > first_unplaced->get_rank()) {
      const std::size_t host_index = item->host_index;
      packing.unassign_item(item - items.begin());
      packing.assign_item(item - items.begin(), host_index);
      has_unpinned = true;
    }
  }
  return has_unpinned;
}

bool spread_all_items(Packing& packing) {
  pin_to_initial_hosts(packing);
  return packing.sum_unplaced_sizes().fits_in(packing.sum_free_resources()) &&
         spread_items(packing);
}

struct TightPacking {
  Packing packing;
  // Fragmentation left an item unplaced although the capacity suffices for a later rank.
  bool has_fragmented_rank = false;
};

TightPacking pack_tightly(const Packing& empty, const Weighting& weighting,
                          std::int64_t work_budget) {
  Packing packing = empty;
  packing.reweigh_items(weighting.vcpu_factor,
                        weighting.uses_scarcity ? empty.estimate_scarcity() : Scarcity());
  pin_to_initial_hosts(packing);
  const auto feasible_items =
      std::span(packing.get_items()).first(count_items_within_total_capacity(packing));
  fit_items_tightly(packing, feasible_items.size());
  complete_in_service_order(packing, work_budget);
  if (unpin_outranked_items(packing)) {
    complete_in_service_order(packing, 0);
  }
  const bool has_fragmented_rank =
      std::ranges::any_of(feasible_items, [&](const PackingItem& item) {
        return !item.is_placed() && item.get_rank() < feasible_items.back().get_rank() &&
               empty.has_capacity_for(item.size);
      });
  return {std::move(packing), has_fragmented_rank};
}

// The number of unplaced items of each rank, in service order. Lexicographically less is better.
std::vector<std::size_t> count_unplaced_by_rank(const Packing& packing) {
  const std::vector<PackingItem>& items = packing.get_items();
  std::vector<std::size_t> counts;
  for (std::size_t index = 0; index < items.size(); ++index) {
    if (index == 0 || items[index].get_rank() != items[index - 1].get_rank()) {
      counts.push_back(0);
    }
    counts.back() += items[index].is_placed() ? 0 : 1;
  }
  return counts;
}

Packing pack_items(const Packing& empty) {
  if (Packing spread = empty; spread_all_items(spread)) {
    return spread;
  }
  QFENCE_PROBE("tight_packing");
  const auto actionable_count = std::ranges::count_if(
      empty.get_items(),
      [](const PackingItem& item) { return item.kind != DemandKind::kExpected; });
  const std::int64_t work_budget = std::min(kWorkPerItem * actionable_count, kMaxWork);
  const std::size_t pair_count = empty.get_items().size() * empty.get_hosts().size();
  TightPacking best = pack_tightly(empty, {}, work_budget);
  for (const Weighting& weighting : kAlternativeWeightings) {
    const std::int64_t max_pair_count =
        best.has_fragmented_rank ? work_budget : std::min(work_budget, kSmallPairCount);
    if (std::cmp_greater(pair_count, max_pair_count) ||
        std::ranges::all_of(best.packing.get_items(), &PackingItem::is_placed)) {
      break;
    }
    TightPacking alternative = pack_tightly(empty, weighting, work_budget);
    if (count_unplaced_by_rank(alternative.packing) < count_unplaced_by_rank(best.packing)) {
      best = std::move(alternative);
    }
  }
  return std::move(best.packing);
}

bool has_urgent_unplaced_item(const Packing& packing) {
  return std::ranges::any_of(packing.get_items(), [](const PackingItem& item) {
    return !item.is_placed() &&
           (item.kind == DemandKind::kQueued || item.kind == DemandKind::kEvacuation);
  });
}

Packing pack_groups(const ClusterState& state, const PackingProblem& problem,
                    const std::set<VmId>& split_vms) {
  const std::vector<PackingItem> items = group_items(state, problem.items, split_vms);
  Packing packing =
      pack_items({state, exclude_quarantined_hosts(problem.hosts), items, problem.assumptions});
  if (packing.get_hosts().size() < problem.hosts.size() && has_urgent_unplaced_item(packing)) {
    QFENCE_PROBE("quarantined_hosts_considered");
    return pack_items({state, problem.hosts, items, problem.assumptions});
  }
  return packing;
}

// Returns whether `split_vms` grew. A group that still runs is never split.
bool split_unplaced_groups(const Packing& packing, std::set<VmId>& split_vms) {
  const std::size_t previous_count = split_vms.size();
  for (const PackingItem& item : packing.get_items()) {
    const bool is_stopped = item.kind == DemandKind::kQueued || item.kind == DemandKind::kExpected;
    if (is_stopped && !item.is_placed() && !item.companions.empty()) {
      QFENCE_PROBE("affinity_group_split");
      item.visit_vms([&](const Vm& vm) { split_vms.insert(vm.id); });
    }
  }
  return split_vms.size() > previous_count;
}

}  // namespace

std::optional<Packing> solve_by_spreading(const ClusterState& state,
                                          const PackingProblem& problem) {
  Packing packing(state, exclude_quarantined_hosts(problem.hosts),
                  group_items(state, problem.items, {}), problem.assumptions);
  return spread_all_items(packing) ? std::optional(std::move(packing)) : std::nullopt;
}

Packing solve_packing(const ClusterState& state, const PackingProblem& problem) {
  std::set<VmId> split_vms;
  Packing packing = pack_groups(state, problem, split_vms);
  while (split_unplaced_groups(packing, split_vms)) {
    packing = pack_groups(state, problem, split_vms);
  }
  return packing;
}

}  // namespace qfence

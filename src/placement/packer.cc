#include "placement/packer.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "base/instrumentation.h"
#include "placement/ejection_search.h"
#include "placement/greedy.h"
#include "placement/initial_hosts.h"

namespace qfence {
namespace {

// The ejection search's budget, in item visits. It bounds the time for which a plan occupies the
// node's thread. Only an item that can result in a command earns budget.
constexpr std::int64_t kWorkPerItem = 50'000;
constexpr std::int64_t kMaxWork = 5'000'000;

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

// The length of the longest prefix of the items that the total free capacity could hold.
std::size_t count_affordable_items(const Packing& packing) {
  Resources available = packing.sum_free_resources();
  std::size_t item_count = 0;
  for (const PackingItem& item : packing.get_items()) {
    available -= item.is_placed() ? Resources{} : item.size;
    if (!Resources{}.fits_in(available)) {
      break;
    }
    ++item_count;
  }
  return item_count;
}

// Unpins the items that hold room at the expense of a higher priority. Returns whether there was
// one.
bool unpin_outranked_items(Packing& packing) {
  const std::vector<PackingItem>& items = packing.get_items();
  const auto first_unplaced = std::ranges::find_if_not(items, &PackingItem::is_placed);
  bool has_unpinned = false;
  for (auto item = first_unplaced; item != items.end(); ++item) {
    if (item->is_pinned && item->order.negated_priority > first_unplaced->order.negated_priority) {
      const std::size_t host_index = item->host_index;
      packing.unassign_item(item - items.begin());
      packing.assign_item(item - items.begin(), host_index);
      has_unpinned = true;
    }
  }
  return has_unpinned;
}

void pack_items(Packing& packing) {
  pin_to_initial_hosts(packing);
  const std::size_t affordable_count = count_affordable_items(packing);
  if (affordable_count == packing.get_items().size() && spread_items(packing)) {
    return;
  }
  QFENCE_PROBE("tight_packing");
  packing.unassign_unpinned_items();
  fit_items_tightly(packing, affordable_count);
  const auto actionable_count = std::ranges::count_if(
      packing.get_items(),
      [](const PackingItem& item) { return item.kind != DemandKind::kExpected; });
  const std::int64_t work_budget = std::min(kWorkPerItem * actionable_count, kMaxWork);
  complete_in_service_order(packing, work_budget);
  if (unpin_outranked_items(packing)) {
    complete_in_service_order(packing, 0);
  }
}

bool has_urgent_unplaced_item(const Packing& packing) {
  return std::ranges::any_of(packing.get_items(), [](const PackingItem& item) {
    return !item.is_placed() &&
           (item.kind == DemandKind::kQueued || item.kind == DemandKind::kEvacuation);
  });
}

Packing pack_groups(const ClusterState& state, const PackingProblem& problem,
                    const std::set<VmId>& split_vms) {
  Packing packing(state, exclude_quarantined_hosts(problem.hosts),
                  group_items(state, problem.items, split_vms), problem.assumptions);
  pack_items(packing);
  if (packing.get_hosts().size() < problem.hosts.size() && has_urgent_unplaced_item(packing)) {
    QFENCE_PROBE("quarantined_hosts_considered");
    packing = Packing(state, problem.hosts, group_items(state, problem.items, split_vms),
                      problem.assumptions);
    pack_items(packing);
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
  pin_to_initial_hosts(packing);
  return spread_items(packing) ? std::optional(std::move(packing)) : std::nullopt;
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

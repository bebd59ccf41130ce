#include "core/placement/tight_packing.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/instrumentation.h"
#include "core/placement/completion.h"
#include "core/placement/greedy.h"
#include "core/placement/host_filler.h"
#include "core/placement/initial_hosts.h"
#include "core/placement/large_items.h"

namespace qfence {
namespace {

// The budget of an OverloadSearch, in evaluated moves. It bounds the time for which a plan occupies
// the node's thread. Only an item that can result in a command earns budget.
constexpr std::int64_t kSearchWorkPerItem = 50'000;
constexpr std::int64_t kMaxWork = 2'000'000;
// Each step gets a fraction of that budget.
constexpr std::int64_t kSearchDivisor = 8;       // fill_hosts(), or the search after best fit.
constexpr std::int64_t kCompletionDivisor = 20;  // The search after fill_hosts().
constexpr std::int64_t kSecondAttemptDivisor = 3;
// With this many more hosts, fill_hosts() and the search after it get their fractions once more.
constexpr std::int64_t kHostsPerBudget = 100;

struct Weighting {
  double vcpu_factor = 1;
  bool uses_scarcity = true;
};

// The relaxation misleads if items are nearly as large as hosts. So an incomplete packing of at
// most kSmallPairCount pairs of an item and a host is repeated by best fit, with these weightings.
constexpr std::array<Weighting, 5> kWeightings = {
    {{1, true}, {1.0 / 32, false}, {32, false}, {1.0 / 3, true}, {3, true}}};
constexpr std::size_t kSmallPairCount = 5'000;

std::int64_t count_actionable_items(const Packing& packing) {
  const std::vector<PackingItem>& items = packing.get_items();
  return std::ssize(items) - std::ranges::count(items, DemandKind::kExpected, &PackingItem::kind);
}

std::int64_t get_work_budget(const Packing& packing, std::int64_t max_work = kMaxWork) {
  return std::min(kSearchWorkPerItem * count_actionable_items(packing), max_work);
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

void complete_packing(Packing& packing, std::int64_t work_budget) {
  complete_in_service_order(packing, work_budget);
  if (unpin_outranked_items(packing)) {
    complete_in_service_order(packing, 0);
  }
}

Packing pack_by_best_fit(Packing packing, const Weighting& weighting) {
  packing.reweigh_items(weighting.vcpu_factor,
                        weighting.uses_scarcity ? estimate_scarcity(packing) : Scarcity());
  pin_to_initial_hosts(packing);
  fit_items_tightly(packing, select_items(packing, {}).item_indexes);
  complete_packing(packing, get_work_budget(packing) / kSearchDivisor);
  return packing;
}

Packing pack_by_filling(Packing packing, const Selection& selection,
                        const std::set<VmId>& excluded_vms, std::int64_t work_budget) {
  place_large_items(packing, selection, work_budget);
  work_budget *= 1 + std::ssize(packing.get_hosts()) / kHostsPerBudget;
  fill_hosts(packing, select_items(packing, excluded_vms), work_budget / kSearchDivisor);
  const bool is_complete = packing.list_unplaced_by_weight(selection.item_indexes).empty();
  complete_packing(packing, is_complete ? 0 : work_budget / kCompletionDivisor);
  return packing;
}

// A selected item that stays unplaced leaves its capacity to later ranks, whose items were not
// selected. If that happened, returns the VMs that a better selection would exclude.
std::set<VmId> collect_overtaken_vms(const Packing& packing, const Selection& selection) {
  const std::vector<PackingItem>& items = packing.get_items();
  const auto last_placed =
      std::find_if(items.rbegin(), items.rend(), std::mem_fn(&PackingItem::is_placed));
  std::set<VmId> ids;
  bool is_any_selected = false;
  for (std::size_t index = 0;
       last_placed != items.rend() && items[index].get_rank() < last_placed->get_rank(); ++index) {
    if (!items[index].is_placed()) {
      ids.insert(items[index].order.vm);
      is_any_selected |= std::ranges::binary_search(selection.item_indexes, index);
    }
  }
  return is_any_selected ? ids : std::set<VmId>();
}

// The number of unplaced items of each rank, in service order. Lexicographically less is better.
std::vector<std::size_t> count_unplaced_by_rank(const Packing& packing) {
  const std::vector<PackingItem>& items = packing.get_items();
  std::vector<std::size_t> counts;
  for (std::size_t index = 0; index < items.size(); ++index) {
    if (packing.is_first_of_rank(index)) {
      counts.push_back(0);
    }
    counts.back() += items[index].is_placed() ? 0 : 1;
  }
  return counts;
}

void keep_better_packing(Packing& best, Packing alternative) {
  if (count_unplaced_by_rank(alternative) < count_unplaced_by_rank(best)) {
    best = std::move(alternative);
  }
}

Packing pack_by_relaxation(Packing packing) {
  packing.reweigh_items(1, estimate_scarcity(packing));
  pin_to_initial_hosts(packing);
  const Selection selection = select_items(packing, {});
  Packing best = pack_by_filling(packing, selection, {}, get_work_budget(packing));
  if (const std::set<VmId> ids = collect_overtaken_vms(best, selection); !ids.empty()) {
    QFENCE_PROBE("selection_repeated");
    keep_better_packing(best, pack_by_filling(packing, select_items(packing, ids), ids,
                                              get_work_budget(packing) / kSecondAttemptDivisor));
  }
  return best;
}

}  // namespace

Packing pack_tightly(Packing empty) {
  empty.round_down_free_resources();
  // Filling treats all hosts alike, but a quarantined host is a last resort.
  Packing best = std::ranges::any_of(empty.get_hosts(), &PackingHost::is_quarantined)
                     ? pack_by_best_fit(empty, {})
                     : pack_by_relaxation(empty);
  const bool is_small = empty.get_items().size() * empty.get_hosts().size() <= kSmallPairCount;
  for (const Weighting& weighting : kWeightings) {
    if (is_small && !std::ranges::all_of(best.get_items(), &PackingItem::is_placed)) {
      keep_better_packing(best, pack_by_best_fit(empty, weighting));
    }
  }
  return best;
}

}  // namespace qfence

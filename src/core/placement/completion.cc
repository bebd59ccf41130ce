#include "core/placement/completion.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "core/placement/greedy.h"
#include "core/placement/overload_search.h"

namespace qfence {
namespace {

// The admitted items fit by themselves, so only later ones are removed.
void unassign_excess_items(Packing& packing, const PackingHost& host) {
  while (!Resources{}.fits_in(host.free)) {
    packing.unassign_item(std::ranges::max(host.item_indexes, {}, [&](std::size_t index) {
      return std::pair(!packing.get_items()[index].is_pinned, index);
    }));
  }
}

// A later item must not block an earlier one through a rule either.
void unassign_items_with_rules(Packing& packing, std::size_t first_index) {
  for (std::size_t index = first_index; index < packing.get_items().size(); ++index) {
    if (const PackingItem& item = packing.get_items()[index];
        item.has_rules && item.is_placed() && !item.is_pinned) {
      packing.unassign_item(index);
    }
  }
}

// Returns whether the search rearranged earlier items.
bool admit_unplaced_item(Packing& packing, OverloadSearch& search, std::size_t index) {
  const PackingItem& item = packing.get_items()[index];
  const std::size_t displacing_host =
      find_best_fit(packing, item, search.get_unclaimed_resources());
  if (displacing_host != kNoHost) {
    const std::size_t free_host = find_best_fit(packing, item);
    packing.assign_item(index, free_host != kNoHost ? free_host : displacing_host);
    search.admit_item(index);
    unassign_excess_items(packing, packing.get_hosts()[item.host_index]);
    return false;
  }
  if (!search.insert_item(index)) {
    return false;
  }
  QFENCE_PROBE("overload_search_succeeded");
  for (const PackingHost& host : packing.get_hosts()) {
    unassign_excess_items(packing, host);
  }
  return true;
}

}  // namespace

bool admit_items(Packing& packing, std::span<const std::size_t> item_indexes,
                 std::int64_t work_budget) {
  const std::vector<PackingItem>& items = packing.get_items();
  OverloadSearch search(packing, work_budget);
  for (std::size_t index = 0; index < items.size(); ++index) {
    if (items[index].is_pinned) {
      search.admit_item(index);
    }
  }
  bool has_rearranged = false;
  bool may_rules_block = true;
  for (const std::size_t index : item_indexes) {
    if (!items[index].is_placed()) {
      if (items[index].has_rules && std::exchange(may_rules_block, false)) {
        unassign_items_with_rules(packing, index);
      }
      has_rearranged |= admit_unplaced_item(packing, search, index);
    } else if (!items[index].is_pinned) {
      search.admit_item(index);
    }
  }
  return has_rearranged;
}

void complete_in_service_order(Packing& packing, std::int64_t work_budget) {
  // A rearrangement can free capacity for an item that was rejected before it, so a pass that moves
  // no admitted item must come last.
  const std::vector<std::size_t> indexes = packing.list_item_indexes();
  if (admit_items(packing, indexes, work_budget)) {
    admit_items(packing, indexes, 0);
  }
}

void defer_overtaking_items(Packing& packing) {
  const std::vector<PackingHost>& hosts = packing.get_hosts();
  std::vector<Resources> available(hosts.size());  // As if no capacity were kept.
  std::ranges::transform(hosts, available.begin(),
                         [](const PackingHost& host) { return host.record->get_free_resources(); });
  std::vector<std::int64_t> minimum_priorities(hosts.size());
  for (std::size_t index = 0; index < packing.get_items().size(); ++index) {
    const PackingItem& item = packing.get_items()[index];
    const std::int64_t priority = -item.order.negated_priority;
    if (item.kind != DemandKind::kQueued) {
      continue;
    }
    if (!item.is_placed()) {
      const HostFilter filter(packing, item);
      for (std::size_t host = 0; host < hosts.size(); ++host) {
        if (priority > minimum_priorities[host] && item.size.fits_in(available[host]) &&
            filter.permits_host(hosts[host])) {
          minimum_priorities[host] = priority;
        }
      }
    } else if (priority < minimum_priorities[item.host_index]) {
      QFENCE_PROBE("overtaking_start_deferred");
      packing.unassign_item(index);
    } else {
      available[item.host_index] -= item.size;
    }
  }
}

}  // namespace qfence

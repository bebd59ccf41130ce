#include "core/placement/exact_search.h"

#include <algorithm>
#include <span>
#include <tuple>

namespace qfence {
namespace {

// The hosts that can take `group` now, best first: by penalty, then tightest.
std::vector<HostIndex> list_feasible_hosts(const Packing& packing, GroupIndex group) {
  std::vector<HostIndex> hosts;
  for (HostIndex host = 0; host < packing.get_host_count(); ++host) {
    if (packing.can_place(group, host)) {
      hosts.push_back(host);
    }
  }
  std::ranges::sort(hosts, {}, [&](HostIndex host) {
    return std::tuple(packing.get_penalty(group, host),
                      packing.get_problem().weights.compute_weight(packing.get_host(host).free),
                      host);
  });
  return hosts;
}

// `tried_hosts` have failed for a group that is interchangeable with groups[0].
bool assign_groups(Packing& packing, std::span<const GroupIndex> groups,
                   std::vector<HostIndex> tried_hosts, std::int64_t& step_budget) {
  if (groups.empty()) {
    return true;
  }
  const GroupIndex group = groups.front();
  const bool has_twin = groups.size() > 1 && packing.are_interchangeable(group, groups[1]);
  step_budget -= packing.get_host_count();
  for (const HostIndex host : list_feasible_hosts(packing, group)) {
    if (step_budget > 0 && std::ranges::count(tried_hosts, host) == 0) {
      packing.move_group(group, host);
      if (assign_groups(packing, groups.subspan(1),
                        has_twin ? tried_hosts : std::vector<HostIndex>(), step_budget)) {
        return true;
      }
      packing.move_group(group, kNoHost);
      tried_hosts.push_back(host);
    }
  }
  return false;
}

}  // namespace

SearchResult place_exactly(Packing& packing, std::vector<GroupIndex> groups,
                           std::int64_t& step_budget) {
  std::vector<std::pair<GroupIndex, HostIndex>> previous_hosts;
  for (const GroupIndex group : groups) {
    previous_hosts.emplace_back(group, packing.get_group(group).host);
    packing.move_group(group, kNoHost);
  }
  // The groups with the fewest hosts go first, so that a contradiction shows near the root.
  std::vector<std::tuple<HostIndex, double, GroupIndex>> keys;
  for (const GroupIndex group : groups) {
    HostIndex host_count = 0;
    for (HostIndex host = 0; host < packing.get_host_count(); ++host) {
      host_count += packing.can_place(group, host) ? 1 : 0;
    }
    keys.emplace_back(host_count, -packing.get_group(group).weight, group);
  }
  step_budget -= std::ssize(groups) * packing.get_host_count();
  std::ranges::sort(keys);
  std::ranges::transform(keys, groups.begin(), [](const auto& key) { return std::get<2>(key); });
  if (assign_groups(packing, groups, {}, step_budget)) {
    return SearchResult::kPlaced;
  }
  for (const auto& [group, host] : previous_hosts) {
    packing.move_group(group, host);
  }
  return step_budget > 0 ? SearchResult::kInfeasible : SearchResult::kUndecided;
}

}  // namespace qfence

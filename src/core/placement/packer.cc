#include "core/placement/packer.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <tuple>
#include <utility>

#include "base/instrumentation.h"
#include "core/placement/greedy.h"
#include "core/placement/initial_hosts.h"
#include "core/placement/tight_packing.h"

namespace qfence {
namespace {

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

bool spread_all_items(Packing& packing) {
  pin_to_initial_hosts(packing);
  return packing.sum_unplaced_sizes().fits_in(packing.sum_free_resources()) &&
         spread_items(packing);
}

// Builds the empty packing again if spreading fails, so that the usual case holds only one.
Packing pack_items(const ClusterState& state, const PackingProblem& problem,
                   const std::vector<PackingHost>& hosts, const std::set<VmId>& split_vms) {
  const auto make_empty_packing = [&] {
    return Packing(state, hosts, group_items(state, problem.items, split_vms), problem.assumptions);
  };
  if (Packing spread = make_empty_packing(); spread_all_items(spread)) {
    return spread;
  }
  QFENCE_PROBE("tight_packing");
  return pack_tightly(make_empty_packing());
}

bool has_urgent_unplaced_item(const Packing& packing) {
  return std::ranges::any_of(packing.get_items(), [](const PackingItem& item) {
    return !item.is_placed() &&
           (item.kind == DemandKind::kQueued || item.kind == DemandKind::kEvacuation);
  });
}

Packing pack_groups(const ClusterState& state, const PackingProblem& problem,
                    const std::set<VmId>& split_vms) {
  Packing packing = pack_items(state, problem, exclude_quarantined_hosts(problem.hosts), split_vms);
  if (packing.get_hosts().size() < problem.hosts.size() && has_urgent_unplaced_item(packing)) {
    QFENCE_PROBE("quarantined_hosts_considered");
    return pack_items(state, problem, problem.hosts, split_vms);
  }
  return packing;
}

// Returns whether `split_vms` grew. A group that still runs is never split.
bool split_unplaced_groups(const Packing& packing, std::set<VmId>& split_vms) {
  const std::size_t previous_count = split_vms.size();
  for (const PackingItem& item : packing.get_items()) {
    if (is_for_stopped_vm(item.kind) && !item.is_placed() && !item.companions.empty()) {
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

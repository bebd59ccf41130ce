#include "core/placement/packing.h"

#include <algorithm>

namespace qfence {

Packing::Packing(const Problem& problem)
    : problem_(&problem),
      groups_(problem.groups.size()),
      separations_(problem.separations),
      pools_(problem.pools),
      pool_needs_(pools_.slots.empty() ? 0 : groups_.size()) {
  hosts_.reserve(problem.hosts.size());
  for (const ProblemHost& host : problem.hosts) {
    hosts_.push_back({host.free, host.start_count});
  }
}

std::vector<GroupIndex> Packing::list_placed_groups() const {
  std::vector<GroupIndex> indexes;
  for (const HostUsage& host : hosts_) {
    indexes.insert(indexes.end(), host.group_indexes.begin(), host.group_indexes.end());
  }
  std::ranges::stable_sort(indexes, std::greater(),
                           [&](GroupIndex index) { return groups_[index].weight; });
  return indexes;
}

void Packing::change_group(const Demand& demand, int sign) {
  GroupUsage& group = groups_[demand.group_index];
  group.size += {sign * demand.size.memory_mib, sign * demand.size.vcpus};
  group.weight = problem_->weights.compute_weight(group.size);
  group.vm_count += sign * (1 + demand.other_members.size());
  for (const PoolNeed& need : demand.pool_needs) {
    if (sign > 0) {
      pool_needs_[demand.group_index].push_back(need);
    } else {
      pool_needs_[demand.group_index].pop_back();
    }
  }
}

void Packing::move_group(GroupIndex group, HostIndex host) {
  GroupUsage& usage = groups_[group];
  if (usage.host != kNoHost) {
    HostUsage& source = hosts_[usage.host];
    source.free += usage.size;
    source.start_count -= usage.vm_count;
    source.group_indexes.erase(std::ranges::find(source.group_indexes, group));
    count_constraints(group, -1);
    --placed_count_;
  }
  usage.host = host;
  if (host != kNoHost) {
    HostUsage& destination = hosts_[host];
    destination.free -= usage.size;
    destination.start_count += usage.vm_count;
    destination.group_indexes.insert(
        std::ranges::upper_bound(destination.group_indexes, usage.weight, {},
                                 [&](GroupIndex index) { return groups_[index].weight; }),
        group);
    count_constraints(group, 1);
    ++placed_count_;
  }
}

void Packing::count_constraints(GroupIndex group, int change) {
  if (!pool_needs_.empty()) {
    pools_.add_needs(pool_needs_[group], problem_->hosts[groups_[group].host].id, change);
  }
  for (const std::uint32_t index : problem_->groups[group].separation_indexes) {
    Separation& separation = separations_[index];
    const std::uint32_t domain = separation.get_domain(problem_->hosts[groups_[group].host]);
    if (change > 0) {
      separation.vm_counts.add_domain(domain);
    } else {
      separation.vm_counts.remove_domain(domain);
    }
  }
}

int Packing::add_separation_penalty(GroupIndex group, HostIndex host, int penalty) const {
  if (penalty == kForbidden) {
    return kForbidden;
  }
  const HostIndex current = groups_[group].host;
  for (const std::uint32_t index : problem_->groups[group].separation_indexes) {
    const Separation& separation = separations_[index];
    const std::uint32_t domain = separation.get_domain(problem_->hosts[host]);
    const bool is_counted =
        current != kNoHost && separation.get_domain(problem_->hosts[current]) == domain;
    const int peer_count = separation.vm_counts.get_count(domain) - (is_counted ? 1 : 0);
    if (separation.is_hard && peer_count > 0) {
      return kForbidden;
    }
    penalty += peer_count;
  }
  return penalty;
}

}  // namespace qfence

#pragma once

#include <cstdint>
#include <vector>

#include "core/placement/problem.h"

namespace qfence {

using GroupIndex = std::uint32_t;  // Of Problem::groups.

// A partial assignment of a problem's groups to its hosts. It refers to the problem.
class Packing {
 public:
  struct HostUsage {
    Resources free;  // Negative while a search overloads the host.
    std::uint32_t start_count = 0;
    std::vector<GroupIndex> group_indexes;  // Lightest first.
  };
  // The sum over the demands that were added to the group.
  struct GroupUsage {
    Resources size;
    double weight = 0;
    std::uint32_t vm_count = 0;
    HostIndex host = kNoHost;
  };

  explicit Packing(const Problem& problem);

  const Problem& get_problem() const { return *problem_; }
  HostIndex get_host_count() const { return static_cast<HostIndex>(hosts_.size()); }
  const HostUsage& get_host(HostIndex index) const { return hosts_[index]; }
  const GroupUsage& get_group(GroupIndex index) const { return groups_[index]; }
  std::size_t get_placed_count() const { return placed_count_; }
  // Heaviest first.
  std::vector<GroupIndex> list_placed_groups() const;

  // Precondition of both: the demand's group is unplaced. Only its last demand can be removed.
  void add_demand(const Demand& demand) { change_group(demand, 1); }
  void remove_demand(const Demand& demand) { change_group(demand, -1); }
  // kNoHost makes the group unplaced. It checks neither capacity nor rules.
  void move_group(GroupIndex group, HostIndex host);

  bool has_free_pools(std::span<const PoolNeed> needs, HostIndex host) const {
    return pools_.can_hold(needs, problem_->hosts[host].id);
  }
  // Considers the other placed groups, but not memory and vCPUs.
  int get_penalty(GroupIndex group, HostIndex host) const {
    const Group& definition = problem_->groups[group];
    if (!pool_needs_.empty() && groups_[group].host != host &&
        !has_free_pools(pool_needs_[group], host)) {
      return kForbidden;
    }
    const int penalty = definition.penalties.get_penalty(problem_->hosts[host]);
    return definition.separation_indexes.empty() ? penalty
                                                 : add_separation_penalty(group, host, penalty);
  }
  bool permits_host(GroupIndex group, HostIndex host) const {
    return get_penalty(group, host) != kForbidden;
  }
  bool can_place(GroupIndex group, HostIndex host) const {
    return groups_[group].size.fits_in(hosts_[host].free) && permits_host(group, host);
  }
  // Whether placing the group can make a host forbidden for another one.
  bool restricts_others(GroupIndex group) const {
    return !problem_->groups[group].separation_indexes.empty() ||
           (!pool_needs_.empty() && !pool_needs_[group].empty());
  }
  bool are_interchangeable(GroupIndex left, GroupIndex right) const {
    const std::vector<Group>& groups = problem_->groups;
    return groups_[left].size == groups_[right].size &&
           groups[left].penalties == groups[right].penalties &&
           groups[left].separation_indexes == groups[right].separation_indexes;
  }

 private:
  void change_group(const Demand& demand, int sign);
  void count_constraints(GroupIndex group, int change);
  int add_separation_penalty(GroupIndex group, HostIndex host, int penalty) const;

  const Problem* problem_;
  std::vector<HostUsage> hosts_;
  std::vector<GroupUsage> groups_;
  std::vector<Separation> separations_;  // Their vm_counts include the placed groups.
  PoolSupply pools_;
  std::vector<std::vector<PoolNeed>> pool_needs_;  // By group; empty if the problem has no pool.
  std::size_t placed_count_ = 0;
};

}  // namespace qfence

#pragma once

#include <optional>
#include <set>
#include <vector>

#include "core/placement/problem.h"
#include "core/placement/vm_constraint_cache.h"

namespace qfence {

// Proves a loss survivable in about 0.3 us for each VM. It packs under the hard constraints alone,
// the largest VM first, each on the one of a few hosts whose free resources have the most similar
// proportions. It evaluates the placement that results once the moves in progress have ended.
// A failure proves nothing: it does not search, and it declines resource pools, misplaced VMs,
// divided affinity groups, and a loss that may start a queued VM. It refers to both arguments.
class GreedyPacker {
 public:
  // Updates `cache`.
  GreedyPacker(const PlanContext& context, VmConstraintCache& cache);

  // A sufficient condition for a solver that tries each host to place every HA VM of failed_host.
  bool fits_in_any_order(HostId failed_host);
  bool pack_loss(const std::set<HostId>& failed_hosts);
  // Those of the HA VMs. Precondition: the latest call was a successful pack_loss().
  HostAssignments collect_destinations() const;

 private:
  using Entry = VmConstraintCache::Entry;
  // The HA VMs of one affinity group, or one HA VM.
  struct Item {
    double weight = 0;
    Resources size;
    VmId first_vm;
  };

  std::span<const VmId> get_members(const VmId& vm) const;
  bool is_lost(const Entry& entry) const { return is_failed_[entry.final_host.get_value()]; }
  bool is_restarted(VmId vm) const {
    return entries_[vm.get_value()].has_ha && is_lost(entries_[vm.get_value()]);
  }
  bool can_restart(const Entry& entry) const;
  std::optional<std::vector<Item>> collect_items(const std::set<HostId>& failed_hosts);
  bool add_item(VmId vm, std::vector<Item>& items) const;
  void collect_exclusions(std::span<const VmId> members);
  void exclude_peer(VmId peer, bool is_by_rack);
  bool is_eligible(const Entry& entry, const ProblemHost& host);
  bool permits_host(std::span<const VmId> members, const ProblemHost& host);
  bool place_item(const Item& item, const ResourceWeights& weights, std::vector<ProblemHost>& hosts,
                  std::size_t& cursor);

  const ClusterState& state_;
  const VmConstraintCache& cache_;
  const std::vector<Entry>& entries_;
  bool is_state_supported_;
  std::vector<std::vector<VmId>> bound_vms_;  // See index_bound_queued_vms().
  std::vector<ProblemHost> hosts_;
  std::vector<std::uint32_t> racks_;  // By host id, like the next three.
  std::vector<bool> is_online_;
  std::vector<bool> is_failed_;
  std::vector<std::vector<VmId>> final_vms_;
  // By requirements index, then by host id. Computed on first use.
  std::vector<std::vector<std::optional<bool>>> eligibilities_;
  std::vector<HostId> destinations_;       // By VM id.
  std::vector<FailureDomain> exclusions_;  // Of the current item, like the next field.
  bool has_lost_peer_ = false;
};

}  // namespace qfence

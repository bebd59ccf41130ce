#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "core/placement/departures.h"
#include "core/placement/scarcity.h"
#include "core/placement/service_order.h"
#include "core/state/rules/constraints.h"

namespace qfence {

inline constexpr std::size_t kNoHost = std::numeric_limits<std::size_t>::max();

// A host that may receive VMs.
struct PackingHost {
  const Host* record = nullptr;
  Resources capacity;
  Resources free;
  bool is_quarantined = false;
  std::size_t start_count = 0;  // Starts in progress, before this packing.
  std::vector<std::size_t> item_indexes;
};

inline bool is_for_stopped_vm(DemandKind kind) {
  return kind == DemandKind::kQueued || kind == DemandKind::kExpected;
}

// One VM, or the members of an affinity group that need a host together.
struct PackingItem {
  PackingItem(const ClusterState& state, const Vm& first_vm, DemandKind demand_kind);

  const Vm* vm;
  std::vector<const Vm*> companions;  // The other members.
  DemandKind kind;
  Resources size;
  ServiceOrder order;
  bool has_rules;
  HostRequirements requirements;
  const PlanContext* storage_context = nullptr;  // Set if the destination needs stable storage.
  HostId excluded_host;
  HostId avoided_host;  // Used only as a last resort.

  std::size_t host_index = kNoHost;
  bool is_pinned = false;  // Placed by initial_hosts; no later step moves it.

  bool is_placed() const { return host_index != kNoHost; }
  // Whether anything but its size distinguishes the hosts for it.
  bool is_constrained() const {
    return has_rules || is_pinned || storage_context != nullptr ||
           requirements != HostRequirements{} || excluded_host.is_set() || avoided_host.is_set();
  }
  // Items of one rank have an equal claim to capacity.
  auto get_rank() const {
    return std::tuple(kind == DemandKind::kVoluntary, order.negated_priority,
                      order.queued_since_ms);
  }
  template <typename Visitor>
  void visit_vms(Visitor&& visit) const {
    visit(*vm);
    for (const Vm* companion : companions) {
      visit(*companion);
    }
  }
};

// A partial assignment of items to hosts. It refers to `state`, which must outlive it unchanged.
class Packing {
 public:
  // Precondition: `items` are in service order and unplaced.
  Packing(const ClusterState& state, std::vector<PackingHost> hosts, std::vector<PackingItem> items,
          PlacementAssumptions assumptions = {});

  // Precondition: the item is unplaced. The caller must remove any overload before it is done.
  void assign_item(std::size_t item_index, std::size_t host_index);
  void unassign_item(std::size_t item_index);
  // Precondition of both: no item is placed.
  // Drops what exceeds a multiple of the greatest common divisor of the items' sizes.
  void round_down_free_resources();
  // Multiplies the weight of vCPUs by `vcpu_factor`, and orders the items of each rank by ascending
  // value under `scarcity`, then by weight.
  void reweigh_items(double vcpu_factor, Scarcity scarcity);
  void pin_item(std::size_t item_index, std::size_t host_index);

  const ClusterState& get_state() const { return *state_; }
  const std::vector<PackingHost>& get_hosts() const { return hosts_; }
  const std::vector<PackingItem>& get_items() const { return items_; }
  const PlacementAssumptions& get_assumptions() const { return assumptions_; }
  const Scarcity& get_scarcity() const { return scarcity_; }

  // A scalar size, in which each resource counts by its scarcity.
  double compute_weight(const Resources& amount) const {
    return static_cast<double>(amount.memory_mib) * memory_weight_ +
           static_cast<double>(amount.vcpus) * vcpu_weight_;
  }
  bool is_first_of_rank(std::size_t item_index) const {
    return item_index == 0 || items_[item_index].get_rank() != items_[item_index - 1].get_rank();
  }
  std::vector<std::size_t> list_item_indexes() const;
  // The unplaced ones among `item_indexes`, heaviest first.
  std::vector<std::size_t> list_unplaced_by_weight(std::span<const std::size_t> item_indexes) const;
  // The least memory and the fewest vCPUs of any item.
  const Resources& get_smallest_size() const { return smallest_size_; }
  Resources get_usable_part(const Resources& free) const {
    return smallest_size_.fits_in(free) ? free : Resources{};
  }
  bool has_capacity_for(const Resources& size) const;
  Resources sum_free_resources() const;
  Resources sum_unplaced_sizes() const;

 private:
  const ClusterState* state_;
  std::vector<PackingHost> hosts_;
  std::vector<PackingItem> items_;
  PlacementAssumptions assumptions_;
  Scarcity scarcity_;
  Resources smallest_size_;
  double memory_weight_ = 0;
  double vcpu_weight_ = 0;
};

// Which hosts one item may use, capacity aside, given the items that are placed at construction.
class HostFilter {
 public:
  HostFilter(const Packing& packing, const PackingItem& item);

  bool permits_host(const PackingHost& host) const;
  // 0 for an ideal host. A lower penalty outweighs every other criterion of a host choice.
  int compute_penalty(const PackingHost& host) const;

 private:
  const ClusterState* state_;
  const PackingItem* item_;
  std::optional<RuleFilter> rules_;
};

}  // namespace qfence

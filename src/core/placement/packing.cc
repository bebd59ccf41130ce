#include "core/placement/packing.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace qfence {
namespace {

constexpr int kQuarantinePenalty = 1 << 21;
constexpr int kAvoidedHostPenalty = 1 << 20;
constexpr double kTieBreakFactor = 0.01;

// One unit's share of the supply, times the ratio of demand to supply.
double compute_unit_weight(std::int64_t demand, std::int64_t supply) {
  const auto available = static_cast<double>(std::max<std::int64_t>(supply, 1));
  return static_cast<double>(demand) / available / available;
}

// A changed size takes effect at the next launch. Until then, a move reserves the current size.
Resources get_needed_size(const Vm& vm, DemandKind kind) {
  if (is_for_stopped_vm(kind)) {
    return vm.get_latest_size();
  }
  return vm.spec->live_migration() ? vm.get_size()
                                   : get_componentwise_maximum(vm.get_size(), vm.get_latest_size());
}

}  // namespace

PackingItem::PackingItem(const ClusterState& state, const Vm& first_vm, DemandKind demand_kind)
    : vm(&first_vm),
      kind(demand_kind),
      size(get_needed_size(first_vm, demand_kind)),
      order(get_service_order(state, first_vm)),
      has_rules(state.get_rule_set().has_rules(first_vm.id)),
      requirements(get_host_requirements(state, first_vm)),
      excluded_host(is_for_stopped_vm(demand_kind) ? HostId() : first_vm.host),
      avoided_host(first_vm.avoids_previous_host ? first_vm.previous_host : HostId()) {}

Packing::Packing(const ClusterState& state, std::vector<PackingHost> hosts,
                 std::vector<PackingItem> items, PlacementAssumptions assumptions)
    : state_(&state),
      hosts_(std::move(hosts)),
      items_(std::move(items)),
      assumptions_(std::move(assumptions)) {
  const Resources demand = sum_unplaced_sizes();
  const Resources supply = sum_free_resources();
  memory_weight_ = compute_unit_weight(demand.memory_mib, supply.memory_mib);
  vcpu_weight_ = compute_unit_weight(demand.vcpus, supply.vcpus);
  smallest_size_ = demand;
  for (const PackingItem& item : items_) {
    smallest_size_ = get_componentwise_minimum(smallest_size_, item.size);
  }
}

void Packing::assign_item(std::size_t item_index, std::size_t host_index) {
  PackingItem& item = items_[item_index];
  PackingHost& host = hosts_[host_index];
  item.host_index = host_index;
  host.free -= item.size;
  host.item_indexes.push_back(item_index);
  if (item.has_rules) {
    item.visit_vms([&](const Vm& vm) { assumptions_.arriving_vms[vm.id] = host.record->id; });
  }
}

void Packing::unassign_item(std::size_t item_index) {
  PackingItem& item = items_[item_index];
  PackingHost& host = hosts_[std::exchange(item.host_index, kNoHost)];
  item.is_pinned = false;
  host.free += item.size;
  std::erase(host.item_indexes, item_index);
  if (item.has_rules) {
    item.visit_vms([&](const Vm& vm) { assumptions_.arriving_vms.erase(vm.id); });
  }
}

void Packing::round_down_free_resources() {
  Resources divisor;
  for (const PackingItem& item : items_) {
    divisor = {std::gcd(divisor.memory_mib, item.size.memory_mib),
               std::gcd(divisor.vcpus, item.size.vcpus)};
  }
  divisor = get_componentwise_maximum(divisor, {1, 1});
  for (PackingHost& host : hosts_) {
    host.free -= {host.free.memory_mib % divisor.memory_mib, host.free.vcpus % divisor.vcpus};
  }
}

void Packing::reweigh_items(double vcpu_factor, Scarcity scarcity) {
  vcpu_weight_ *= vcpu_factor;
  scarcity_ = std::move(scarcity);
  std::ranges::stable_sort(items_, {}, [&](const PackingItem& item) {
    return std::pair(item.get_rank(), scarcity_.compute_value(item.size) +
                                          kTieBreakFactor * compute_weight(item.size));
  });
}

bool Packing::has_capacity_for(const Resources& size) const {
  return std::ranges::any_of(hosts_,
                             [&](const PackingHost& host) { return size.fits_in(host.free); });
}

void Packing::pin_item(std::size_t item_index, std::size_t host_index) {
  assign_item(item_index, host_index);
  items_[item_index].is_pinned = true;
}

std::vector<std::size_t> Packing::list_item_indexes() const {
  std::vector<std::size_t> indexes(items_.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

std::vector<std::size_t> Packing::list_unplaced_by_weight(
    std::span<const std::size_t> item_indexes) const {
  std::vector<std::pair<double, std::size_t>> entries;
  for (const std::size_t index : item_indexes) {
    if (!items_[index].is_placed()) {
      entries.emplace_back(-compute_weight(items_[index].size), index);
    }
  }
  std::ranges::sort(entries);
  std::vector<std::size_t> indexes(entries.size());
  std::ranges::transform(entries, indexes.begin(), [](const auto& entry) { return entry.second; });
  return indexes;
}

Resources Packing::sum_free_resources() const {
  Resources total;
  for (const PackingHost& host : hosts_) {
    total += host.free;
  }
  return total;
}

Resources Packing::sum_unplaced_sizes() const {
  Resources total;
  for (const PackingItem& item : items_) {
    total += item.is_placed() ? Resources{} : item.size;
  }
  return total;
}

HostFilter::HostFilter(const Packing& packing, const PackingItem& item)
    : state_(&packing.get_state()), item_(&item) {
  if (item.has_rules) {
    rules_.emplace(packing.get_state(), *item.vm, packing.get_assumptions());
  }
}

bool HostFilter::permits_host(const PackingHost& host) const {
  return host.record->id != item_->excluded_host &&
         !find_ineligibility(*state_, item_->requirements, *host.record) &&
         (item_->storage_context == nullptr ||
          has_stable_storage(*item_->storage_context, *item_->vm, *host.record)) &&
         (!rules_ || rules_->find_violated_rule(*host.record) == nullptr);
}

int HostFilter::compute_penalty(const PackingHost& host) const {
  int penalty = host.is_quarantined ? kQuarantinePenalty : 0;
  if (item_->avoided_host.is_set() && host.record->id == item_->avoided_host) {
    penalty += kAvoidedHostPenalty;
  }
  return rules_ ? penalty + rules_->count_unmet_preferences(*host.record) : penalty;
}

}  // namespace qfence

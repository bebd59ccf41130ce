#include "core/placement/pool_supply_builder.h"

#include "core/state/rules/resource_pools.h"

namespace qfence {

void PoolSupplyBuilder::add_pools(Problem& problem, const PlacementAssumptions& assumptions) {
  const DefinitionIndex& index = state_.get_data().definition_index;
  bool has_needs = false;
  for (Demand& demand : problem.demands) {
    demand.visit_vms([&](const Vm& vm) {
      // As for the size, a move that restarts the VM needs both of its definitions.
      if (vm.pending_spec && !demand.is_for_stopped_vm() && demand.activates_pending_spec) {
        PoolAmounts amounts = index.get_pool_needs(vm.id, false);
        for (const auto& [pool, amount] : index.get_pool_needs(vm.id, true)) {
          amounts[pool] = std::max(amounts[pool], amount);
        }
        append_needs(amounts, demand.pool_needs);
      } else if (!vm.get_latest_spec().libvirt_xml().empty()) {
        append_needs(index.get_pool_needs(vm.id, demand.is_for_stopped_vm()), demand.pool_needs);
      }
    });
    has_needs |= !demand.pool_needs.empty();
  }
  if (!has_needs) {
    return;
  }
  std::map<HostId, std::vector<PoolNeed>> arrivals;
  for (const auto& [vm, host] : assumptions.arriving_vms) {
    append_needs(index.get_pool_needs(vm, true), arrivals[host]);
  }
  problem.pools = supply_;
  for (const auto& [host, needs] : arrivals) {
    problem.pools.add_needs(needs, host.get_value(), 1);
  }
  for (const Demand& demand : problem.demands) {
    if (demand.may_stay) {
      problem.pools.add_needs(demand.pool_needs, demand.vm->host.get_value(), -1);
    }
  }
}

void PoolSupplyBuilder::append_needs(const PoolAmounts& amounts, std::vector<PoolNeed>& needs) {
  for (const auto& [pool, amount] : amounts) {
    const auto [entry, is_new] = pool_indexes_.try_emplace(pool);
    if (is_new) {
      entry->second = add_pool(pool);
    }
    if (entry->second) {
      needs.push_back({*entry->second, amount});
    }
  }
}

std::optional<std::uint32_t> PoolSupplyBuilder::add_pool(const std::string& pool) {
  if (!is_limited_on_any_host(state_, pool)) {
    return std::nullopt;
  }
  auto& slots = supply_.slots.emplace_back(state_.get_next_host_id().get_value());
  for (const Host& host : state_.get_hosts()) {
    const auto [used, is_first_pool] = used_amounts_.try_emplace(host.id);
    if (is_first_pool) {
      std::vector<VmId> leaving_vms = *host.vm_ids;
      std::erase_if(leaving_vms, [&](VmId id) {
        return occupancy_ == Occupancy::kCurrent || state_.find_vm(id)->get_final_host() == host.id;
      });
      used->second = sum_pool_needs(state_, host, leaving_vms);
    }
    const std::string resolved = resolve_pool(host, pool);
    const auto [slot, is_new] = slots_.try_emplace({host.id, resolved}, supply_.free.size());
    if (is_new) {
      supply_.free.push_back(get_pool_capacity(host, pool) - used->second[resolved]);
    }
    slots[host.id.get_value()] = slot->second;
  }
  return supply_.slots.size() - 1;
}

}  // namespace qfence

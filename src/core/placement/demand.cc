#include "core/placement/demand.h"

#include <algorithm>

namespace qfence {
std::vector<PackingHost> collect_usable_hosts(const PlanContext& context, std::size_t max_count,
                                              std::uint64_t first_id) {
  const ClusterState& state = context.state;
  const std::size_t id_count = state.get_next_host_id().get_value();
  std::vector<std::uint32_t> start_counts(id_count);
  for (const VmId id : state.list_vm_ids(VmState::kStarting)) {
    ++start_counts[state.find_vm(id)->host.get_value()];
  }
  std::vector<PackingHost> hosts;
  hosts.reserve(std::min(state.get_hosts().size(), max_count));
  for (std::size_t step = 0; step < id_count && hosts.size() < max_count; ++step) {
    const Host* host = state.find_host(HostId((first_id + step) % id_count));
    if (host != nullptr && context.is_usable(*host)) {
      hosts.push_back({.record = host,
                       .capacity = host->capacity,
                       .free = host->get_free_resources(),
                       .is_quarantined = host->is_quarantined(context.now_ms),
                       .start_count = start_counts[host->id.get_value()]});
    }
  }
  return hosts;
}

std::vector<PackingItem> make_moving_items(const PlanContext& context,
                                           const std::vector<Departure>& departures) {
  std::vector<PackingItem> items;
  for (const Departure& departure : departures) {
    items.emplace_back(context.state, *departure.vm, departure.kind).storage_context =
        departure.needs_stable_storage ? &context : nullptr;
  }
  return items;
}

std::vector<PackingItem> collect_expected_vms(const PlanContext& context) {
  const ClusterState& state = context.state;
  std::vector<PackingItem> items;
  for (const Host& host : state.get_hosts()) {
    if (!context.is_fence_expected(host)) {
      continue;
    }
    for (const VmId id : *host.vm_ids) {
      const Vm& vm = *state.find_vm(id);
      if (vm.is_enabled && vm.spec->ha() && !vm.target_host.is_set()) {
        items.emplace_back(state, vm, DemandKind::kExpected).order.queued_since_ms =
            context.now_ms + 1;
      }
    }
  }
  return items;
}

}  // namespace qfence

#include "core/placement/demand.h"

#include <algorithm>

namespace qfence {
namespace {

// Hosts report a shared storage outage, and its end, up to about 2 s apart. A VM moves only from a
// host that has lacked storage this long to one that has had it this long, so it stays where it is
// during an outage of all hosts.
constexpr std::int64_t kStorageSettleMs = 4000;

std::int64_t get_storage_settled_ms(const Host& host) {
  return host.storage_changed_ms == 0 ? 0 : host.storage_changed_ms + kStorageSettleMs;
}

std::optional<DemandKind> get_evacuation_kind(PlanContext& context, const Host& host) {
  if (!host.is_evacuating() || host.vm_ids->empty() || !context.is_reachable(host)) {
    return std::nullopt;
  }
  if (host.is_leaving || (!host.has_storage && context.has_reached(get_storage_settled_ms(host)))) {
    return DemandKind::kEvacuation;
  }
  return host.is_drained ? std::optional(DemandKind::kVoluntary) : std::nullopt;
}

// A short silence or lag does not take a VM from the host that an operator may have chosen.
bool is_reservation_unusable(PlanContext& context, const Vm& vm, const Host& host) {
  if (context.is_usable(host)) {
    return false;
  }
  return context.has_reached(host.has_storage
                                 ? vm.state_since_ms + get_detection_time_ms(context.state)
                                 : get_storage_settled_ms(host));
}

}  // namespace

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
                       .has_stable_storage = context.now_ms >= get_storage_settled_ms(*host),
                       .start_count = start_counts[host->id.get_value()]});
    }
  }
  return hosts;
}

std::vector<PackingItem> collect_moving_vms(PlanContext& context) {
  const ClusterState& state = context.state;
  std::vector<PackingItem> items;
  for (const Host& host : state.get_hosts()) {
    if (const std::optional<DemandKind> kind = get_evacuation_kind(context, host)) {
      for (const VmId id : *host.vm_ids) {
        if (const Vm& vm = *state.find_vm(id); vm.is_movable()) {
          items.emplace_back(state, vm, *kind).needs_stable_storage = !host.has_storage;
        }
      }
    }
  }
  for (const VmId id : state.get_data().misplaced_vm_ids.list_ids()) {
    const Vm& vm = *state.find_vm(id);
    const Host& host = *state.find_host(vm.host);
    if (vm.is_movable() && host.accepts_vms() && context.is_reachable(host)) {
      items.emplace_back(state, vm, DemandKind::kVoluntary);
    }
  }
  for (const VmId id : state.list_vm_ids(VmState::kWaiting)) {
    const Vm& vm = *state.find_vm(id);
    const Host& host = *state.find_host(vm.target_host);
    if (is_reservation_unusable(context, vm, host)) {
      items.emplace_back(state, vm, DemandKind::kEvacuation).needs_stable_storage =
          !host.has_storage;
    }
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

void schedule_host_changes(PlanContext& context) {
  for (const Host& host : context.state.get_hosts()) {
    if (context.is_usable(host)) {
      context.has_reached(host.quarantine_end_ms);
      context.has_reached(get_storage_settled_ms(host));
    }
  }
}

}  // namespace qfence

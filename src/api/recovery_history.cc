#include "api/recovery_history.h"

#include <algorithm>

#include "lease/timers.h"

namespace qfence {
namespace {

constexpr std::int64_t kRecoveryRetentionMs = to_milliseconds(10min);

std::int64_t get_revocation_time_ms(const Host* host) {
  return host->fences->back().revoked_wall_time_ms;
}

// Ordered by the time of revocation.
std::vector<const Host*> list_recently_revoked_hosts(const ClusterView& view) {
  std::vector<const Host*> hosts;
  for (const Host& host : view.get_state().get_hosts()) {
    if (!host.fences->empty() && !host.spec->is_witness() &&
        get_revocation_time_ms(&host) > view.get_wall_time_ms() - kRecoveryRetentionMs) {
      hosts.push_back(&host);
    }
  }
  std::ranges::sort(hosts, {}, get_revocation_time_ms);
  const std::int64_t max_gap_ms = 2 * std::int64_t{view.get_state().get_settings().lease_ms()};
  const auto gap =
      std::adjacent_find(hosts.rbegin(), hosts.rend(), [&](const Host* later, const Host* earlier) {
        return get_revocation_time_ms(later) - get_revocation_time_ms(earlier) > max_gap_ms;
      });
  if (gap != hosts.rend()) {
    hosts.erase(hosts.begin(), gap.base() - 1);
  }
  return hosts;
}

void add_fence(const Host& host, std::vector<RackFences>& racks) {
  const FenceRecord& fence = host.fences->back();
  auto rack = std::ranges::find(racks, host.spec->rack(), &RackFences::rack);
  if (rack == racks.end()) {
    rack = racks.insert(
        rack, {.rack = host.spec->rack(), .first_revoked_time_ms = fence.revoked_wall_time_ms});
  }
  ++rack->host_count;
  rack->fenced_count += fence.fenced_revision.is_set() ? 1 : 0;
  rack->last_fenced_time_ms = std::max(rack->last_fenced_time_ms, fence.fenced_wall_time_ms);
}

std::size_t count_displaced_vms(const ClusterState& state, VmState vm_state) {
  return std::ranges::count(state.list_vm_ids(vm_state), VmCause::kHostFenced,
                            [&](VmId id) { return state.find_vm(id)->cause; });
}

std::vector<std::int64_t> list_running_times_ms(const ClusterView& view,
                                                std::int64_t start_time_ms) {
  std::vector<std::int64_t> times_ms;
  for (const Vm& vm : view.get_state().get_vms()) {
    if (vm.cause == VmCause::kHostFenced && vm.state == VmState::kRunning && !vm.history->empty() &&
        vm.history->back().wall_time_ms >= start_time_ms &&
        !view.is_failing(*view.get_state().find_host(vm.host))) {
      times_ms.push_back(vm.history->back().wall_time_ms);
    }
  }
  std::ranges::sort(times_ms);
  return times_ms;
}

void append_fence_events(const Host& host, const FenceRecord& fence,
                         std::vector<ClusterEvent>& events) {
  // The state keeps the revision of the latest revocation only.
  const bool is_latest = &fence == &host.fences->back();
  events.push_back({.kind = ClusterEventKind::kHostRevoked,
                    .revision = is_latest ? host.revoked_revision : fence.fenced_revision,
                    .wall_time_ms = fence.revoked_wall_time_ms,
                    .host = host.get_name(),
                    .incarnation = fence.incarnation,
                    .detail = describe_fence(fence)});
  if (fence.fenced_revision.is_set()) {
    events.push_back(
        {.kind = ClusterEventKind::kHostFenced,
         .revision = fence.fenced_revision,
         .wall_time_ms = fence.fenced_wall_time_ms,
         .host = host.get_name(),
         .incarnation = fence.incarnation,
         .detail = fmt::format("its lease deadline and the fence margin of {} ms have passed",
                               to_milliseconds(kFenceMargin))});
  }
}

}  // namespace

Recovery find_latest_recovery(const ClusterView& view) {
  const ClusterState& state = view.get_state();
  Recovery recovery{.starting_count = count_displaced_vms(state, VmState::kWaiting) +
                                      count_displaced_vms(state, VmState::kStarting),
                    .queued_count = count_displaced_vms(state, VmState::kQueued)};
  for (const Host* host : list_recently_revoked_hosts(view)) {
    add_fence(*host, recovery.racks);
  }
  if (!recovery.racks.empty()) {
    recovery.running_times_ms =
        list_running_times_ms(view, recovery.racks.front().first_revoked_time_ms);
  }
  return recovery;
}

std::vector<ClusterEvent> list_vm_history(const ClusterView& view, const Vm& vm) {
  std::vector<ClusterEvent> events;
  const Host* host = nullptr;
  for (const VmTransition& transition : *vm.history) {
    if (host != nullptr) {
      const auto fence =
          std::ranges::find(*host->fences, transition.revision, &FenceRecord::fenced_revision);
      if (fence != host->fences->end()) {
        append_fence_events(*host, *fence, events);
      }
    }
    host = view.get_state().find_host(transition.host);
    events.push_back({.revision = transition.revision,
                      .wall_time_ms = transition.wall_time_ms,
                      .host = view.find_host_name(transition.host).value_or(""),
                      .vm = vm.get_name(),
                      .state = transition.state,
                      .cause = transition.cause,
                      .epoch = transition.epoch});
  }
  if (host != nullptr && host->state == HostState::kRevoked && !host->fences->empty()) {
    append_fence_events(*host, host->fences->back(), events);
  }
  return events;
}

}  // namespace qfence

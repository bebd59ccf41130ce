#include "daemon/api/recovery_history.h"

#include <algorithm>
#include <ranges>

#include "core/lease/timers.h"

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
  if (fence.fenced_revision.is_set()) {
    ++rack->fenced_count;
    rack->first_fenced_time_ms = std::min(rack->first_fenced_time_ms, fence.fenced_wall_time_ms);
    rack->last_fenced_time_ms = std::max(rack->last_fenced_time_ms, fence.fenced_wall_time_ms);
  }
}

std::size_t count_displaced_vms(const ClusterState& state, VmState vm_state) {
  return std::ranges::count(state.list_vm_ids(vm_state), VmCause::kHostFenced,
                            [&](VmId id) { return state.find_vm(id)->cause; });
}

// When the VM first ran after its latest fence, if it has.
std::optional<std::int64_t> find_recovery_time_ms(const Vm& vm) {
  std::optional<std::int64_t> time_ms;
  const std::vector<VmTransition> transitions = vm.history.list_transitions();
  for (const VmTransition& transition : std::views::reverse(transitions)) {
    if (transition.state == VmState::kRunning) {
      time_ms = transition.wall_time_ms;
    }
    if (transition.cause == VmCause::kHostFenced) {
      return time_ms;
    }
  }
  return std::nullopt;
}

std::vector<std::int64_t> list_running_times_ms(const ClusterView& view,
                                                std::int64_t start_time_ms) {
  const std::int64_t oldest_change_ms = view.get_cluster_time_ms() - kRecoveryRetentionMs;
  std::vector<std::int64_t> times_ms;
  for (const Vm& vm : view.get_state().get_vms()) {
    const auto time_ms =
        vm.state_since_ms < oldest_change_ms ? std::nullopt : find_recovery_time_ms(vm);
    const Host* host = view.get_state().find_host(vm.host);
    if (time_ms >= start_time_ms && (host == nullptr || !view.is_failing(*host))) {
      times_ms.push_back(*time_ms);
    }
  }
  std::ranges::sort(times_ms);
  return times_ms;
}

// Only durations cross the network, so the state has no deadline. The fence bounds it from above.
void append_fence_entries(const ClusterState& state, const Host& host, const FenceRecord& fence,
                          std::vector<HistoryEntry>& entries) {
  const auto first_index = std::ssize(entries);
  const auto append_entry = [&](std::string_view name, LogIndex revision, std::int64_t time_ms,
                                std::string detail) {
    entries.push_back({name,
                       {.revision = revision,
                        .wall_time_ms = time_ms,
                        .host = host.get_name(),
                        .detail = std::move(detail)}});
  };
  // The state keeps the revision of the latest revocation only.
  const LogIndex revoked_revision =
      &fence == &host.fences->back() ? host.revoked_revision : fence.fenced_revision;
  append_entry("revoked", revoked_revision, fence.revoked_wall_time_ms, describe_fence(fence));
  if (!fence.fenced_revision.is_set()) {
    return;
  }
  const std::int64_t deadline_ms = fence.fenced_wall_time_ms - to_milliseconds(kFenceMargin);
  append_entry("last_renewal", revoked_revision, deadline_ms - state.get_settings().lease_ms(),
               "the fault: no majority granted a renewal that the host sent after this time");
  append_entry("lease_expired", revoked_revision, deadline_ms,
               "its lease deadline had passed by this time, so it had stopped writing");
  append_entry("fenced", fence.fenced_revision, fence.fenced_wall_time_ms,
               fmt::format("its lease deadline and the fence margin of {} ms have passed",
                           to_milliseconds(kFenceMargin)));
  std::ranges::sort(entries.begin() + first_index, entries.end(), {},
                    [](const HistoryEntry& entry) {
                      return std::pair(entry.event.revision, entry.event.wall_time_ms);
                    });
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

std::vector<HistoryEntry> list_vm_history(const ClusterView& view, const Vm& vm) {
  std::vector<HistoryEntry> entries;
  const Host* host = nullptr;
  for (const VmTransition& transition : vm.history.list_transitions()) {
    if (host != nullptr) {
      const auto fence =
          std::ranges::find(*host->fences, transition.revision, &FenceRecord::fenced_revision);
      if (fence != host->fences->end()) {
        append_fence_entries(view.get_state(), *host, *fence, entries);
      }
    }
    host = view.get_state().find_host(transition.host);
    entries.push_back({get_state_name(transition.state),
                       {.revision = transition.revision,
                        .wall_time_ms = transition.wall_time_ms,
                        .host = view.find_host_name(transition.host).value_or(""),
                        .vm = vm.get_name(),
                        .state = transition.state,
                        .cause = transition.cause,
                        .epoch = transition.epoch}});
  }
  if (host != nullptr && host->state == HostState::kRevoked && !host->fences->empty()) {
    append_fence_entries(view.get_state(), *host, host->fences->back(), entries);
  }
  return entries;
}

}  // namespace qfence

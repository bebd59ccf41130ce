#include "daemon/api/vm_timeline.h"

#include <algorithm>

#include "core/lease/timers.h"

namespace qfence {
namespace {

// Only durations cross the network, so the state has no deadline. The fence bounds it from above.
// `release` is null while the VM is still on the host.
void append_fence_entries(const ClusterState& state, const Host& host, const FenceRecord& fence,
                          const VmTransition* release, std::vector<HistoryEntry>& entries) {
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
      &fence == &host.fences->back() ? host.revoked_revision : release->revision;
  append_entry("revoked", revoked_revision, fence.revoked_wall_time_ms, describe_fence(fence));
  if (release == nullptr) {
    return;
  }
  const std::int64_t deadline_ms = release->wall_time_ms - to_milliseconds(kFenceMargin);
  if (const auto* failure = state.get_data().incidents.find_failure(host, fence.incarnation)) {
    append_entry("last_renewal", revoked_revision, failure->fault_wall_time_ms(),
                 "the fault: no majority granted a renewal that the host sent after this time");
  }
  append_entry("lease_expired", revoked_revision, deadline_ms,
               "its lease deadline had passed by this time, so it had stopped writing");
  append_entry("fenced", release->revision, release->wall_time_ms,
               fmt::format("its lease deadline and the fence margin of {} ms have passed",
                           to_milliseconds(kFenceMargin)));
  std::ranges::sort(entries.begin() + first_index, entries.end(), {},
                    [](const HistoryEntry& entry) {
                      return std::pair(entry.event.revision, entry.event.wall_time_ms);
                    });
}

// The fence of `host` that ended the VM's instance in `transition`, or nullptr. After an early
// Fenced, that can precede the host's own fence.
const FenceRecord* find_releasing_fence(const Host& host, const VmTransition& previous,
                                        const VmTransition& transition) {
  const bool has_instance_ended = previous.state >= VmState::kStarting &&
                                  previous.state <= VmState::kMigrating &&
                                  transition.host != host.id;
  const auto fence = std::ranges::find_if(*host.fences, [&](const FenceRecord& candidate) {
    if (candidate.fenced_revision.is_set() && candidate.fenced_revision <= transition.revision) {
      return candidate.fenced_revision == transition.revision;
    }
    return has_instance_ended && (&candidate == &host.fences->back()
                                      ? host.revoked_revision < transition.revision
                                      : candidate.revoked_wall_time_ms < transition.wall_time_ms);
  });
  return fence != host.fences->end() ? &*fence : nullptr;
}

}  // namespace

std::vector<HistoryEntry> list_vm_history(const ClusterView& view, const Vm& vm) {
  std::vector<HistoryEntry> entries;
  const Host* host = nullptr;
  const VmTransition* previous = nullptr;
  for (const VmTransition& transition : vm.history) {
    if (host != nullptr) {
      if (const FenceRecord* fence = find_releasing_fence(*host, *previous, transition)) {
        append_fence_entries(view.get_state(), *host, *fence, &transition, entries);
      }
    }
    previous = &transition;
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
    append_fence_entries(view.get_state(), *host, host->fences->back(), nullptr, entries);
  }
  return entries;
}

}  // namespace qfence

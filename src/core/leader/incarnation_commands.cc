#include "core/leader/incarnation_commands.h"

#include <algorithm>

namespace qfence {
namespace {

// Fences within this interval share one entry and one plan, which then sees all priorities at once.
constexpr Duration kFenceBatchWindow = 20ms;
// Releasing this many VMs takes about 15 ms.
constexpr std::size_t kMaxFencedVmsPerStep = 1024;

const Host* find_incarnation(const ClusterState& state, HostId id, Incarnation incarnation) {
  const Host* host = state.find_host(id);
  return host != nullptr && host->incarnation == incarnation ? host : nullptr;
}

// 0 for a host that this one still hears.
std::uint32_t get_time_since_renewal_ms(const LeaseReport& report, HostId host) {
  const std::size_t index = host.get_value();
  if (index >= report.hosts.size() || !report.hosts[index].last_grant_time) {
    return 0;
  }
  const MonotonicTime renewal_time =
      report.hosts[index].last_renewal_time.value_or(*report.hosts[index].last_grant_time);
  return to_milliseconds(std::clamp<Duration>(report.time - renewal_time, 0s, 24h));
}

}  // namespace

cluster_pb::Revoke make_revocation(const RevocableIncarnation& revocable,
                                   const LeaseReport& report) {
  cluster_pb::Revoke revoke;
  revoke.set_host(revocable.host.get_value());
  revoke.set_incarnation(revocable.incarnation.get_value());
  revoke.set_reason(revocable.reason);
  revoke.set_time_since_renewal_ms(get_time_since_renewal_ms(report, revocable.host));
  return revoke;
}

void add_revocations(const ClusterState& state, const std::vector<RevocableIncarnation>& revocable,
                     const LeaseReport& report, CommandList& commands) {
  for (const RevocableIncarnation& entry : revocable) {
    const Host* host = find_incarnation(state, entry.host, entry.incarnation);
    if (host != nullptr && host->state == HostState::kOnline && !state.is_disarmed()) {
      *commands.emplace_back().mutable_revoke() = make_revocation(entry, report);
    }
  }
}

MonotonicTime add_fences(const ClusterState& state, const LeaseReport& report,
                         const LeaderTimes& times, CommandList& commands) {
  std::vector<FenceableIncarnation> fences = report.fenceable;
  std::erase_if(fences, [&](const FenceableIncarnation& fence) {
    const Host* host = find_incarnation(state, fence.host, fence.incarnation);
    return host == nullptr || !host->may_be_fenced(times.cluster_time_ms) ||
           (fence.is_early && host->short_lease.phase != ShortLeasePhase::kMarked);
  });
  std::ranges::stable_sort(fences, {}, &FenceableIncarnation::fence_time);

  if (fences.empty()) {
    return MonotonicTime::max();
  }
  const MonotonicTime window_end = fences.front().fence_time + kFenceBatchWindow;
  std::erase_if(fences, [&](const FenceableIncarnation& fence) {
    return fence.fence_time > std::max(window_end, times.now);
  });
  if (fences.back().fence_time > times.now) {
    return fences.back().fence_time;
  }
  for (const FenceableIncarnation& fence : fences) {
    cluster_pb::Fenced& fenced = *commands.emplace_back().mutable_fenced();
    fenced.set_host(fence.host.get_value());
    fenced.set_incarnation(fence.incarnation.get_value());
    fenced.set_is_early(fence.is_early);
    if (const std::size_t index = fence.host.get_value();
        index < report.hosts.size() && report.hosts[index].last_renewal_time) {
      fenced.set_time_since_renewal_ms(to_milliseconds(
          std::max<Duration>(times.now - *report.hosts[index].last_renewal_time, 0s)));
    }
  }
  return times.now;  // The report may hold later fences.
}

bool defer_excess_fences(const ClusterState& state, CommandList& commands) {
  std::size_t vm_count = 0;
  return std::erase_if(commands, [&](const cluster_pb::Command& command) {
           if (!command.has_fenced()) {
             return false;
           }
           const std::size_t previous_count = vm_count;
           vm_count += state.get_vm_ids(HostId(command.fenced().host())).size();
           return previous_count >= kMaxFencedVmsPerStep;
         }) > 0;
}

CommandList JoinQueue::take_due_joins(const ClusterState& state, const LeaseReport& report,
                                      const LeaderTimes& times) {
  CommandList commands;
  for (auto item = joins_.begin(); item != joins_.end();) {
    auto& [id, pending] = *item;
    const Host* host =
        find_incarnation(state, id, Incarnation(pending.command.join().previous_incarnation()));
    // A host that died or rebooted while it waited would join empty with a watchdog that no longer
    // exists, and so attract recovered VMs that it cannot start.
    const LeaseHostReport health =
        id.get_value() < report.hosts.size() ? report.hosts[id.get_value()] : LeaseHostReport();
    pending.was_announced |= health.pending_join_token != 0;
    const bool is_outdated =
        health.is_unreachable ||
        (pending.was_announced && health.pending_join_token != pending.command.join().join_token());
    if (host == nullptr || times.cluster_time_ms > pending.expiry_cluster_time_ms) {
      item = joins_.erase(item);
    } else if (host->state == HostState::kNew ||
               (host->state == HostState::kFenced && !is_outdated)) {
      commands.push_back(std::move(pending.command));
      item = joins_.erase(item);
    } else {
      ++item;
    }
  }
  return commands;
}

}  // namespace qfence

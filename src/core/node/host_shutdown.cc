#include "core/node/host_shutdown.h"

#include "base/instrumentation.h"
#include "core/placement/quorum.h"

namespace qfence {
namespace {

// The clients of one UPS begin their shutdowns within a few seconds of each other.
constexpr Duration kPeerShutdownWait = 10s;
// Above the 15 minutes of a live handover, and below the 28 minutes of qfence-handover.service.
constexpr Duration kPeerHandoverWait = 25min;
// An election or a brief loss of the network must not end a live handover.
constexpr Duration kMaxIsolationWait = 5s;

// How long an empty host keeps voting, because the VMs of others need the majority to stop cleanly.
Duration get_voting_period(const ClusterState& state, const LeaseReport& report) {
  std::set<HostId> absent_hosts;
  Duration period{};
  const auto is_hung = [&](VmId id) { return state.find_vm(id)->is_overdue(); };
  for (const Host& host : state.get_hosts()) {
    const bool is_silent = host.id.get_value() < report.hosts.size() &&
                           report.hosts[host.id.get_value()].is_unreachable;
    if (host.is_leaving || is_silent) {
      absent_hosts.insert(host.id);
    }
    if (!is_silent && host.state == HostState::kOnline &&
        !std::ranges::all_of(*host.vm_ids, is_hung)) {
      period = std::max(period, host.is_leaving ? kPeerHandoverWait : kPeerShutdownWait);
    }
  }
  return has_quorum_without(state, {}, absent_hosts) ? Duration() : period;
}

}  // namespace

bool HostShutdown::update_progress(const ClusterState& state, const LeaseReport& report,
                                   bool can_commit, HostAgent& agent, MonotonicTime now) {
  isolation_time_ = can_commit ? std::nullopt : std::optional(isolation_time_.value_or(now));
  if (!agent.is_shutting_down()) {
    return false;
  }
  const Host* self = state.find_host(self_);
  const WatchdogPhase phase = agent.get_watchdog_status().phase;
  if (self == nullptr || self->state != HostState::kOnline || phase == WatchdogPhase::kUnbound) {
    return true;
  }
  // Nothing can be handed over then, and the end of the lease would kill the guests.
  const Duration isolation_wait =
      std::min(kMaxIsolationWait, from_milliseconds(state.get_settings().lease_ms()) / 8);
  agent.set_stops_guests(isolation_time_ && now - *isolation_time_ >= isolation_wait);
  if (!can_commit) {
    return phase == WatchdogPhase::kFrozen || self->vm_ids->empty() || agent.has_stopped_guests();
  }
  if (!self->is_leaving || !self->vm_ids->empty()) {
    return false;
  }
  empty_time_ = empty_time_.value_or(now);
  if (now - *empty_time_ < get_voting_period(state, report)) {
    QFENCE_PROBE("node_votes_for_other_shutdowns");
    return false;
  }
  return true;
}

}  // namespace qfence

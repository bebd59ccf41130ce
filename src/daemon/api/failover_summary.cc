#include "daemon/api/failover_summary.h"

#include <algorithm>

#include "base/text.h"
#include "core/lease/timers.h"
#include "core/state/datastores/iscsi_fence.h"
#include "core/state/short_lease.h"
#include "daemon/api/long_lease_texts.h"

namespace qfence {
namespace {

using cluster_pb::LongLeaseCause;

std::optional<Duration> get_release_time(const ClusterState& state, const Host& host, bool is_early,
                                         bool has_drain = false) {
  if (host.state != HostState::kOnline || host.may_be_disarmed || state.is_disarmed()) {
    return std::nullopt;
  }
  if (!is_early) {
    return get_long_failover_time(state);
  }
  // The storage fence begins just before the end of the short lease.
  return from_milliseconds(host.short_lease.length_ms) +
         std::max(kFenceMargin,
                  from_milliseconds(has_drain ? state.get_settings().io_drain_ms() : 0));
}

std::size_t count_eligible_vms(const ClusterState& state, const Host& host) {
  std::size_t count = 0;
  for (const VmId id : *host.vm_ids) {
    const Vm& vm = *state.find_vm(id);
    if (find_long_lease_cause(state, host, vm).kind() != LongLeaseCause::NONE) {
      return 0;
    }
    count += vm.host == host.id && find_definition_gap(state, vm) == FenceGap::kNone ? 1 : 0;
  }
  return count;
}

std::size_t count_instances(const ClusterState& state, const Host& host) {
  return std::ranges::count(*host.vm_ids, host.id,
                            [&](VmId id) { return state.find_vm(id)->host; });
}

}  // namespace

bool is_on_short_lease(const ClusterState& state, const Host& host) {
  return host.state == HostState::kOnline &&
         may_mark_slots(state, host, state.get_cluster_time_ms());
}

Duration get_long_failover_time(const ClusterState& state) {
  return from_milliseconds(state.get_settings().lease_ms()) + kFenceMargin;
}

FenceGap find_vm_gap(const ClusterState& state, const Vm& vm) {
  const Host* host = state.find_host(vm.host);
  if (host == nullptr ||
      !(host->short_lease.phase >= ShortLeasePhase::kMarked || is_on_short_lease(state, *host))) {
    return FenceGap::kNone;
  }
  return find_fence_gap(state, *host, vm);
}

std::optional<Duration> get_failover_time(const ClusterState& state, const Vm& vm) {
  const Host* host = state.find_host(vm.host);
  if (host == nullptr) {
    return std::nullopt;
  }
  return get_release_time(
      state, *host, is_on_short_lease(state, *host) && find_vm_gap(state, vm) == FenceGap::kNone,
      has_drain_after_fence(state, vm));
}

LongLeaseCause get_long_lease_cause(const ClusterState& state, const Host& host) {
  LongLeaseCause cause = find_long_lease_cause(state, host);
  if (cause.kind() == LongLeaseCause::NONE) {
    cause = *host.short_lease.reported_cause;
  }
  if (cause.kind() == LongLeaseCause::NONE) {
    cause.set_kind(LongLeaseCause::STARTING);
  }
  return cause;
}

// A host announces the blackout of its long lease, and not its stop budget on the short one. That
// budget is at most the long one's, and leaves at least half of the delay. Each is a lower bound.
std::optional<Duration> get_total_blackout(const ClusterView& view, const Host& host) {
  const std::optional<Duration> long_blackout = view.get_lease_report(host).tolerated_blackout;
  if (!long_blackout || host.short_lease.phase != ShortLeasePhase::kEnabled) {
    return long_blackout;
  }
  const Duration lease = from_milliseconds(view.get_state().get_settings().lease_ms());
  const Duration length = from_milliseconds(host.short_lease.length_ms);
  const Duration delay = get_failover_delay(view.get_state(), host).value_or(0s);
  const Duration least_blackout = derive_tolerated_blackout(
      derive_lease_timers(lease, delay), delay / 2 - 3 * view.get_local().lease->round_trip);
  return std::min(*long_blackout, std::max(*long_blackout - (lease - length), least_blackout));
}

HostFailover summarize_host_failover(const ClusterState& state, const Host& host) {
  if (!is_on_short_lease(state, host)) {
    return {.cause = get_long_lease_cause(state, host),
            .failover_time = get_release_time(state, host, false)};
  }
  HostFailover failover{.is_on_short_lease = true};
  bool has_covered_vm = false;
  bool has_drain = false;
  for (const VmId id : *host.vm_ids) {
    const Vm& vm = *state.find_vm(id);
    if (vm.host != host.id) {
      continue;
    }
    if (const FenceGap gap = find_fence_gap(state, host, vm); gap != FenceGap::kNone) {
      failover.uncovered_vms.emplace_back(&vm, gap);
    } else {
      has_covered_vm = true;
      has_drain = has_drain || has_drain_after_fence(state, vm);
    }
  }
  failover.failover_time =
      get_release_time(state, host, has_covered_vm || failover.uncovered_vms.empty(), has_drain);
  return failover;
}

FailoverSummary summarize_failover(const ClusterState& state) {
  FailoverSummary summary;
  for (const Host& host : state.get_hosts()) {
    if (host.state != HostState::kOnline || host.spec->is_witness()) {
      continue;
    }
    const HostFailover failover = summarize_host_failover(state, host);
    if (!failover.is_on_short_lease) {
      summary.long_lease_hosts[failover.cause.kind()].push_back(&host);
      summary.long_lease_vm_count += count_instances(state, host);
      if (failover.cause.kind() == LongLeaseCause::NO_FAILOVER_DELAY) {
        summary.eligible_vm_count += count_eligible_vms(state, host);
      }
      continue;
    }
    ++summary.short_lease_host_count;
    summary.max_short_failover_time =
        std::max(summary.max_short_failover_time, failover.uncovered_vms.empty()
                                                      ? failover.failover_time
                                                      : get_release_time(state, host, true));
    summary.long_lease_vm_count += failover.uncovered_vms.size();
    for (const auto& [vm, gap] : failover.uncovered_vms) {
      summary.uncovered_vms[gap].push_back(vm);
    }
  }
  return summary;
}

std::vector<std::string> list_failover_warnings(const FailoverSummary& summary) {
  std::vector<std::string> warnings;
  for (const auto& [cause, hosts] : summary.long_lease_hosts) {
    if (const LongLeaseText text = describe_long_lease(cause); text.is_fault) {
      std::vector<std::string> names(hosts.size());
      std::ranges::transform(hosts, names.begin(), &Host::get_name);
      warnings.push_back(fmt::format("on the long lease, because {}: {}; {}", text.reason,
                                     format_names(names), text.resolution));
    }
  }
  return warnings;
}

}  // namespace qfence

#include "simulation/short_lease_progress.h"

#include "base/instrumentation.h"
#include "core/state/short_lease.h"
#include "simulation/progress_checker.h"
#include "simulation/violation.h"

namespace qfence {
namespace {

// For the silence threshold or the fence margin, an election, and commits on slow disks.
constexpr Duration kMaxFenceDelay = 5s;

bool awaits_short_lease(SimulatedCluster& cluster, const Host& host) {
  const ClusterState& state = cluster.get_state();
  const WatchdogBlocker blocker =
      cluster.get_environment().short_leases.get_status(host.id, host.incarnation).blocker;
  return find_long_lease_cause(state, host).kind() == cluster_pb::LongLeaseCause::NONE &&
         cluster.get_options().daemon.shard_count > 0 &&
         blocker != WatchdogBlocker::kUnsafeFreeze && blocker != WatchdogBlocker::kLeaseTooShort &&
         !is_on_short_lease(cluster, host);
}

}  // namespace

bool is_on_short_lease(SimulatedCluster& cluster, const Host& host) {
  const ShortLeaseStatus status =
      cluster.get_environment().short_leases.get_status(host.id, host.incarnation);
  return host.state == HostState::kOnline && host.short_lease.phase == ShortLeasePhase::kEnabled &&
         status.is_in_force && status.generation == host.short_lease.generation;
}

void wait_for_short_leases(SimulatedCluster& cluster) {
  HostId waiting_host;
  const auto are_all_enabled = [&] {
    const ClusterState state = cluster.get_state();
    return std::ranges::none_of(state.get_hosts(), [&](const Host& host) {
      waiting_host = host.id;
      return awaits_short_lease(cluster, host);
    });
  };
  QFENCE_REQUIRE(cluster.run_until(are_all_enabled, kP3Limit),
                 "progress: eligible host {} stays on the long lease", waiting_host);
}

void require_early_fences(SimulatedCluster& cluster, const std::vector<HostId>& hosts) {
  const ClusterState before = cluster.get_state();
  const TrueTime fault_time = cluster.get_environment().get_time();
  std::multimap<TrueTime, HostId> hosts_by_limit;
  for (const HostId id : hosts) {
    if (const Host& host = *before.find_host(id);
        is_on_short_lease(cluster, host) &&
        may_mark_slots(before, host, before.get_cluster_time_ms())) {
      hosts_by_limit.emplace(fault_time + kMaxFenceDelay +
                                 std::max(*get_failover_delay(before, host),
                                          from_milliseconds(host.short_lease.length_ms)),
                             id);
    }
  }
  for (const auto& [limit, id] : hosts_by_limit) {
    const auto has_ended = [&] {
      const Host& host = *cluster.get_state().find_host(id);
      // A Disable can have been in flight.
      return host.state == HostState::kFenced ||
             host.short_lease.phase == ShortLeasePhase::kExpired ||
             host.short_lease.phase == ShortLeasePhase::kDisabled;
    };
    QFENCE_REQUIRE(cluster.run_until(has_ended, limit - cluster.get_environment().get_time()),
                   "progress: silent host {} on the short lease is not fenced after {} ms", id,
                   to_milliseconds(limit - fault_time));
    QFENCE_PROBE("short_lease_fence_timed");
  }
}

}  // namespace qfence

#pragma once

#include <cstdint>
#include <optional>

#include "core/placement/plan_context.h"

namespace qfence {

// How long a VM waits for the hosts that join after a restart of the cluster.
std::int64_t get_rejoin_wait_ms(const ClusterState& state);

// The previous hosts of VMs that StartVms has queued, if they are heard but have yet to join again.
// All of those VMs wait for them, for a limited time, so that the first hosts do not take them all.
std::set<HostId> collect_rejoining_hosts(const PlanContext& context);

// Recognizes a blackout, a cold start or a restore: a failure that fewer than half of the hosts
// outlived. Their hosts return in batches, and the first ones must not take every VM. The loss of a
// host or a rack leaves a majority online, so it never counts. It refers to `context`.
class ClusterRestart {
 public:
  explicit ClusterRestart(const PlanContext& context);

  // Whether the queued `vm` lost its host in such a failure.
  bool has_stopped_vm(const Vm& vm) const;
  // Whether `host` failed in one, and is still given time to join again.
  bool is_host_awaited(const Host& host) const;
  // The time until which the queued `vm` stays unplaced, because its last host or the host of a VM
  // of higher priority is missing; empty if it need not wait.
  std::optional<std::int64_t> get_wait_end_ms(const Vm& vm) const;

 private:
  bool has_stopped_host(const Host& host) const;
  bool is_last_host_missing(const Vm& vm) const;
  std::uint32_t find_highest_missing_priority() const;

  const PlanContext& context_;
  // Half of the hosts have been online since this revision; unset if fewer are online.
  LogIndex quorum_revision_;
  bool is_any_host_missing_ = false;
  bool is_any_host_joining_ = false;  // The same without HostHealth::absent_hosts.
  mutable std::optional<std::uint32_t> highest_missing_priority_;
  mutable std::optional<bool> is_any_host_rejoining_;
};

}  // namespace qfence

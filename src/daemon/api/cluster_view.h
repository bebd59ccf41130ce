#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/placement/planner.h"
#include "daemon/api/api_backend.h"

namespace qfence {

// The committed state combined with one host's observations at one instant. Immutable, so a copy
// may be used on any thread.
class ClusterView {
 public:
  ClusterView(LocalView local, MonotonicTime now, bool is_stale);

  const LocalView& get_local() const { return local_; }
  const ClusterState& get_state() const { return *local_.state; }
  const HostHealth& get_health() const { return health_; }
  bool is_stale() const { return is_stale_; }
  std::int64_t get_cluster_time_ms() const;
  // An estimate of the leader's wall clock, which is comparable with the times in the state.
  std::int64_t get_wall_time_ms() const;
  std::size_t get_majority_size() const { return get_state().get_hosts().size() / 2 + 1; }
  bool reaches_majority() const;
  bool is_witness() const;
  // Whether this host's watchdog has frozen its VMs.
  bool is_paused() const;
  // This host's remaining usable lease.
  Duration get_own_remaining_lease() const;

  // Empty for an unset or unknown id.
  std::optional<std::string> find_host_name(HostId id) const;
  // An unknown host is named by its id.
  std::vector<std::string> list_host_names(const std::vector<HostId>& ids) const;
  const LeaseHostReport& get_lease_report(const Host& host) const;
  // Silent or revoked, and not yet fenced.
  bool is_failing(const Host& host) const;
  // Silent here for longer than a lease, yet not revoked: other voters may still hear it.
  bool has_outlasted_countdown(const Host& host) const;
  // Whether the VM's assigned host is failing. False if that host has reported the VM's start after
  // the end of the countdown, because it then is only cut off from this one.
  bool is_on_failed_host(const Vm& vm) const;
  bool is_link_up(const Host& host, int link_index) const;
  // Whether the host has acknowledged the latest disarm or arm, or need not.
  bool has_confirmed_arming(const Host& host) const;
  // Empty unless the host is failing and a fence is to be expected.
  std::optional<Duration> get_time_until_fence(const Host& host) const;

 private:
  LocalView local_;
  MonotonicTime now_;
  bool is_stale_;
  HostHealth health_;
};

// The reasons that the cluster and the host's watchdog gave for the fence.
std::string describe_fence(const FenceRecord& fence);

}  // namespace qfence

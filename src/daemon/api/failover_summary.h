#pragma once

// How soon after a host's last renewal the cluster would release its VMs, and what prevents an
// earlier release. These assume that the host is silent on its storage too, and that the storage
// answers the other hosts.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/state/fence_coverage.h"
#include "daemon/api/cluster_view.h"

namespace qfence {

struct HostFailover {
  bool is_on_short_lease = false;
  cluster_pb::LongLeaseCause cause;  // NONE on the short lease.
  // Until its first VM is released. Empty if the host is not online, or cannot be fenced.
  std::optional<Duration> failover_time;
  std::vector<std::pair<const Vm*, FenceGap>> uncovered_vms;  // Empty on the long lease.
};

struct FailoverSummary {
  // These cover the online hosts, except the witness.
  std::size_t short_lease_host_count = 0;
  std::optional<Duration> max_short_failover_time;
  std::map<cluster_pb::LongLeaseCause::Kind, std::vector<const Host*>> long_lease_hosts;
  std::map<FenceGap, std::vector<const Vm*>> uncovered_vms;  // Of hosts on the short lease.
  std::size_t long_lease_vm_count = 0;                       // Those, and all on other hosts.
  // The VMs on hosts without a failover delay that one could release early.
  std::size_t eligible_vm_count = 0;
};

bool is_on_short_lease(const ClusterState& state, const Host& host);
Duration get_long_failover_time(const ClusterState& state);
// Why `vm` would wait for the long lease, although its host is or was on the short one.
FenceGap find_vm_gap(const ClusterState& state, const Vm& vm);
// Empty unless `vm` has an instance on an online host that can be fenced.
std::optional<Duration> get_failover_time(const ClusterState& state, const Vm& vm);
// Precondition: the host is not on the short lease.
cluster_pb::LongLeaseCause get_long_lease_cause(const ClusterState& state, const Host& host);

// The longest loss of both the cluster network and the storage that pauses no VM of `host`.
std::optional<Duration> get_total_blackout(const ClusterView& view, const Host& host);

HostFailover summarize_host_failover(const ClusterState& state, const Host& host);
FailoverSummary summarize_failover(const ClusterState& state);  // O(VMs).
// One sentence for each fault that keeps hosts on the long lease.
std::vector<std::string> list_failover_warnings(const FailoverSummary& summary);

}  // namespace qfence

#pragma once

#include <deque>
#include <functional>
#include <map>
#include <tuple>
#include <utility>
#include <vector>

#include "core/lease/lease_report.h"
#include "core/placement/planner.h"

namespace qfence {

// A lease is not progress. On the leader, finds the hosts that renew but do not apply the log, and
// those that leave a committed start or stop unconfirmed for too long.
class ProgressMonitor {
 public:
  // is_answering tells whether a host's main loop has recently answered `leader`.
  ProgressMonitor(HostId leader, std::function<bool(HostId, MonotonicTime)> is_answering)
      : leader_(leader), is_answering_(std::move(is_answering)) {}

  // `state` is the committed state.
  void handle_report(const ClusterState& state, const LeaseReport& report);

  const HostHealth& get_health() const { return health_; }
  const std::vector<RevocableIncarnation>& get_unresponsive_hosts() const { return unresponsive_; }

 private:
  using OperationKey = std::tuple<HostId, VmId, Epoch, InstanceGoal>;

  // Returns false if most hosts lag or lack storage, which indicates a cluster-wide fault.
  bool update_health(const ClusterState& state, const LeaseReport& report);
  void update_operations(const ClusterState& state, const LeaseReport& report);
  void find_unresponsive_hosts(const ClusterState& state);
  bool is_path_congested(HostId host, const LeaseReport& report) const;

  HostId leader_;
  std::function<bool(HostId, MonotonicTime)> is_answering_;
  HostHealth health_;
  std::deque<std::pair<MonotonicTime, LogIndex>> revisions_;  // Recent samples, oldest first.
  std::map<OperationKey, Duration> waiting_times_;
  MonotonicTime scan_time_;
  std::vector<RevocableIncarnation> unresponsive_;
};

}  // namespace qfence

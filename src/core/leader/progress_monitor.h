#pragma once

#include <functional>
#include <map>
#include <tuple>
#include <utility>
#include <vector>

#include "core/leader/health_monitor.h"
#include "core/lease/host_table.h"

namespace qfence {

// On the leader, finds the hosts whose daemon renews the lease but neither confirms a committed
// start or stop nor reports it as overdue, while an enabled VM waits for that.
class ProgressMonitor {
 public:
  // is_responsive tells whether a host's main loop has recently answered `leader`.
  ProgressMonitor(HostId leader, std::function<bool(HostId, MonotonicTime)> is_responsive)
      : leader_(leader), is_responsive_(std::move(is_responsive)) {}

  // `state` is the committed state, and `health` has handled the same report. appended_state is
  // that at the end of the log; null means that every entry is committed.
  void handle_report(const ClusterState& state, const LeaseReport& report,
                     const HealthMonitor& health, const ClusterState* appended_state = nullptr);
  // An agent with a new run_id times each operation from its beginning again.
  void handle_agent_run_id(HostId host, std::uint32_t run_id);

  // Empty except after a report that caused a scan, about once a second.
  const std::vector<RevocableIncarnation>& get_unresponsive_hosts() const { return unresponsive_; }

 private:
  using OperationKey = std::tuple<HostId, VmId, Epoch, InstanceGoal>;
  struct Operation {
    LogIndex revision;          // A host that has applied it knows of the operation.
    Duration permitted_time{};  // The highest of any scan, since an operator can lower a timeout.
    Duration waiting_time{};    // For which the current agent has known of the operation.
    Duration stall_time{};      // For which the host has been behind, and has applied nothing.
    int agent_restart_count = 0;
  };
  struct HostProgress {
    std::uint32_t agent_run_id = 0;
    LogIndex highest_applied_index;  // As of the last scan. A daemon that starts announces 0.
  };

  void update_operations(const ClusterState& state, const ClusterState& appended_state,
                         const HostHealth& health);
  void advance_timers(const ClusterState& state, const LeaseReport& report,
                      const HostHealth& health);
  void find_unresponsive_hosts(const ClusterState& state, const HostHealth& health);
  bool is_path_congested(HostId host, const LeaseReport& report, const HostHealth& health) const;

  HostId leader_;
  std::function<bool(HostId, MonotonicTime)> is_responsive_;
  std::map<OperationKey, Operation> operations_;
  HostTable<HostProgress> hosts_;
  LogIndex awaited_commit_index_;  // The first uncommitted entry at the last scan, if any.
  MonotonicTime scan_time_;
  std::vector<RevocableIncarnation> unresponsive_;
};

}  // namespace qfence

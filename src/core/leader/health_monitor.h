#pragma once

#include <deque>
#include <map>
#include <set>
#include <utility>

#include "core/lease/lease_report.h"
#include "core/placement/planner.h"

namespace qfence {

// On the leader, finds the hosts that must get no VM although they are online: those that are
// unreachable, and those that renew their lease but do not apply the log.
class HealthMonitor {
 public:
  // `state` is the committed state.
  void handle_report(const ClusterState& state, const LeaseReport& report);

  const HostHealth& get_health() const { return health_; }
  // Most hosts lag or lack storage, so the fault is not that of any one host.
  bool has_cluster_wide_fault() const { return has_cluster_wide_fault_; }
  // A new leader may not know yet which hosts lack a service link: its latest report can predate
  // the first view after its daemon's start, or the health that aggregated rounds send to the
  // leader.
  bool awaits_service_link_reports() const { return awaits_service_link_reports_; }
  // Their service link is unknown, but not for longer than a starting daemon needs to test it; or
  // they are heard again, and their ReportReconnection is not due yet.
  const std::set<HostId>& get_unconfirmed_hosts() const { return unconfirmed_hosts_; }
  // A ReportReconnection for each host that has regained its network since the previous call.
  std::vector<cluster_pb::Command> take_reconnections() {
    return std::exchange(reconnections_, {});
  }

 private:
  // The revision that every healthy host has applied at report.time.
  LogIndex update_due_revision(const ClusterState& state, const LeaseReport& report);
  void update_disconnected_hosts(const ClusterState& state, const LeaseReport& report,
                                 std::size_t reachable_count);
  void update_absent_hosts(const LeaseReport& report);
  void update_service_link_tests(const LeaseReport& report);
  void update_storage_verdicts(const ClusterState& state, MonotonicTime now);

  HostHealth health_;
  std::map<HostId, MonotonicTime> silence_start_times_;
  std::map<HostId, MonotonicTime> storage_verdict_times_;
  std::map<HostId, MonotonicTime> link_test_start_times_;
  std::set<HostId> unconfirmed_hosts_;
  // The incarnations whose loss of their network has yet to be reported.
  struct Disconnection {
    MonotonicTime last_time;
    bool is_host_fault = true;
  };
  std::map<std::pair<HostId, Incarnation>, Disconnection> disconnections_;
  std::vector<cluster_pb::Command> reconnections_;
  bool has_cluster_wide_fault_ = false;
  MonotonicTime first_report_time_ = MonotonicTime::max();
  bool awaits_service_link_reports_ = false;
  std::deque<std::pair<MonotonicTime, LogIndex>> revisions_;  // Recent samples, oldest first.
};

}  // namespace qfence

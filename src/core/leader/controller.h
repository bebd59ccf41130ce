#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "core/leader/incarnation_commands.h"
#include "core/leader/launch_monitor.h"
#include "core/leader/leader_log.h"
#include "core/leader/plan_scheduler.h"
#include "core/leader/progress_monitor.h"
#include "core/leader/request_queue.h"
#include "core/leader/slot_marker.h"

namespace qfence {

// Orders the entries of one term's leader: reports, requests, revocations, fences, joins and plans.
// A new leader continues from the log alone.
//
// Invariant: each decision is taken or validated on the state at the end of the log, and appended
// before any other entry. It therefore applies to exactly that state, or never.
class Controller {
 public:
  // `applied` is the state at raft.get_commit_index().
  Controller(HostId self, RaftNode& raft, BackgroundTasks& tasks, const EntryApplier& applier,
             MonotonicTime now);

  void handle_proposal(HostId origin, node_pb::Proposal proposal, std::int64_t cluster_time_ms);
  // Appends whatever is due.
  void append_entries(const ClusterState& applied, const std::shared_ptr<const LeaseReport>& report,
                      const LeaderTimes& times);

  Term get_term() const { return term_; }
  LeaderLog& get_log() { return log_; }
  RequestQueue& get_request_queue() { return requests_; }
  ProgressMonitor& get_progress_monitor() { return monitor_; }
  LaunchMonitor& get_launch_monitor() { return launch_monitor_; }
  SlotMarker& get_slot_marker() { return slot_marker_; }
  MonotonicTime get_next_wakeup() const;

 private:
  void add_lease_decisions(const ClusterState& applied, const LeaseReport& report,
                           const LeaderTimes& times, CommandList& commands);
  void record_time_if_due(const LeaderTimes& times);

  RaftNode& raft_;
  Term term_;
  LeaderLog log_;
  RequestQueue requests_;
  HealthMonitor health_;
  ProgressMonitor monitor_;
  LaunchMonitor launch_monitor_;
  SlotMarker slot_marker_;
  PlanScheduler planner_;
  std::shared_ptr<const LeaseReport> handled_report_;
  std::vector<cluster_pb::Command> reports_;
  std::map<std::pair<HostId, std::uint64_t>, std::int64_t> report_send_times_ns_;  // By join token.
  JoinQueue joins_;
  MonotonicTime fence_append_time_ = MonotonicTime::max();
  bool is_step_due_ = false;        // Reports or requests have waited, and need not any more.
  std::int64_t time_check_ms_ = 0;  // When record_time_if_due() last looked for a VM that is down.
};

}  // namespace qfence

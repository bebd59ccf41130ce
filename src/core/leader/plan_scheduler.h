#pragma once

#include <optional>
#include <utility>

#include "core/leader/health_monitor.h"
#include "core/leader/launch_monitor.h"
#include "core/leader/leader_log.h"
#include "core/leader/request_queue.h"
#include "core/placement/pending_plan.h"

namespace qfence {

// Computes and appends one plan at a time. A small one that needs no search is appended in the step
// that causes it, so its starts travel with their fence. Any other one is a background task, whose
// commands are validated and appended over several steps.
//
// If validation removes a command, the next plan is exclusive: reports and requests wait for it. So
// they can delay a decision by one plan, but never prevent it.
class PlanScheduler {
 public:
  PlanScheduler(HostId self, const RaftNode& raft, BackgroundTasks& tasks, LeaderLog& log,
                const HealthMonitor& health, const LaunchMonitor& launch_monitor,
                RequestQueue& requests)
      : self_(self),
        raft_(raft),
        tasks_(tasks),
        log_(log),
        health_(health),
        launch_monitor_(launch_monitor),
        requests_(requests) {}

  // The state or the hosts' health has changed.
  void schedule_plan() { plan_time_ = std::min(plan_time_, earliest_plan_time_); }
  // The next plan waits for no interval, no large request, and no plan but that of another fence.
  void handle_fence();
  // Plans the move of the latest admission check, if there is one. Call it before any request.
  void append_checked_move(const LeaderTimes& times);
  void append_due_commands(const LeaderTimes& times);

  // If so, no report and no request may be appended.
  bool is_exclusive() const { return move_verdict_ || (result_.task && is_exclusive_); }
  // If so, no large request may be prepared, since the plan's entries would invalidate that work.
  bool is_planning() const { return result_.task || is_urgent_; }
  MonotonicTime get_next_wakeup() const;

 private:
  bool fits_in_step() const;
  void start_plan(const LeaderTimes& times);
  void append_pending_commands(PendingPlan& pending, const LeaderTimes& times);
  void append_commands(std::vector<cluster_pb::Command> commands, const LeaderTimes& times);
  void finish_plan(Plan& plan, const LeaderTimes& times);

  HostId self_;
  const RaftNode& raft_;
  BackgroundTasks& tasks_;
  LeaderLog& log_;
  const HealthMonitor& health_;
  const LaunchMonitor& launch_monitor_;
  RequestQueue& requests_;
  PlanHints hints_;
  PendingResult<PendingPlan> result_;
  std::optional<std::pair<cluster_pb::Command, Status>> move_verdict_;  // Until its plan starts.
  MonotonicTime start_time_;
  MonotonicTime plan_time_;
  MonotonicTime earliest_plan_time_;
  bool is_urgent_ = false;
  bool has_unplanned_fence_ = false;
  bool is_exclusive_ = false;  // Of result_, or else of the next plan.
  bool has_changed_vms_ = false;
};

}  // namespace qfence

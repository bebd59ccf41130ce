#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "core/leader/leader_log.h"
#include "core/leader/progress_monitor.h"
#include "core/leader/request_queue.h"

namespace qfence {

// The decisions of the leader of one term: whom to revoke, fence and admit, and where VMs run.
// It keeps no plan, so a new leader continues from the log alone.
class Controller {
 public:
  // `applied` is the state at raft.get_commit_index().
  Controller(HostId self, RaftNode& raft, const ClusterState& applied, MonotonicTime now);

  void handle_proposal(HostId origin, node_pb::Proposal proposal, std::int64_t cluster_time_ms);
  // Appends whatever is due.
  void append_entries(const ClusterState& applied, const std::shared_ptr<const LeaseReport>& report,
                      const LeaderTimes& times);

  Term get_term() const { return term_; }
  LeaderLog& get_log() { return log_; }
  RequestQueue& get_request_queue() { return requests_; }
  MonotonicTime get_next_wakeup() const;

 private:
  struct PendingJoin {
    cluster_pb::Command command;
    std::int64_t expiry_cluster_time_ms = 0;
    bool was_announced = false;  // A lease report has shown a join token of this host since.
  };

  const Host* find_incarnation(HostId host, Incarnation incarnation) const;
  void add_revocations(const std::vector<RevocableIncarnation>& revocable,
                       const LeaseReport& report);
  // Returns whether it added any.
  bool add_fences(const LeaseReport& report, const LeaderTimes& times);
  void append_joins(const LeaseReport& report, const LeaderTimes& times);
  void append_plan(const LeaderTimes& times);

  RaftNode& raft_;
  Term term_;
  LeaderLog log_;
  RequestQueue requests_;
  HealthMonitor health_;
  ProgressMonitor monitor_;
  std::shared_ptr<const LeaseReport> handled_report_;
  std::vector<cluster_pb::Command> commands_;  // Revocations and fences for the next entry.
  std::vector<cluster_pb::Command> reports_;
  std::map<HostId, PendingJoin> joins_;
  MonotonicTime fence_append_time_ = MonotonicTime::max();
  PlanHints plan_hints_;
  MonotonicTime plan_time_;
  MonotonicTime earliest_plan_time_;
};

}  // namespace qfence

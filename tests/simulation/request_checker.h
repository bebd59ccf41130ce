#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/raft/raft_node.h"
#include "core/routing/node_types.h"
#include "core/state/cluster_state.h"
#include "simulation/network.h"

namespace qfence {

// Checks P4, P5, the agreement of all logs and states, linearizable reads and idempotency keys.
class RequestChecker {
 public:
  explicit RequestChecker(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // The returned id is unique in the run, so it identifies the request in the log. Until
  // isolation_end_time the receiving host is certain to be in a minority.
  RequestId record_invocation(bool is_read, const std::string& idempotency_key,
                              TrueTime isolation_end_time);
  void record_outcome(const RequestOutcome& outcome);
  void record_heal();
  void record_durable_entries(HostId host, const WriteBatch& batch);
  // Examines the committed entries after checked_index.
  void record_commits(const RaftNode& raft, LogIndex checked_index);
  void record_state(HostId host, const ClusterState& state);

  const std::optional<RequestOutcome>& get_outcome(RequestId id) const {
    return requests_.at(id).outcome;
  }
  LogIndex get_acknowledged_revision() const { return acknowledged_revision_; }
  // The number of voters under which the latest entry committed. Precondition: one has.
  std::size_t get_commit_voter_count() const { return leader_voter_counts_.rbegin()->second; }

 private:
  struct Request {
    bool is_read = false;
    std::string idempotency_key;
    TrueTime isolation_end_time{};
    LogIndex preceding_revision;  // The highest one that any client knew at the invocation.
    LogIndex committed_index;
    std::optional<RequestOutcome> outcome;
  };

  void record_first_commit(const LogEntry& entry, std::size_t voter_count);
  void check_outcome(const Request& request) const;

  const Scheduler& scheduler_;
  std::map<RequestId, Request> requests_;
  std::map<LogPosition, HostSet> durable_hosts_;
  std::map<LogIndex, LogEntry> committed_entries_;
  std::map<LogIndex, std::size_t> state_hashes_;
  std::map<std::string, LogIndex> revisions_by_key_;
  LogIndex acknowledged_revision_;
  std::map<LogIndex, std::size_t> voter_counts_;  // Of each committed configuration.
  // Of the leader's latest configuration, when it reached each commit index.
  std::map<LogIndex, std::size_t> leader_voter_counts_;
};

}  // namespace qfence

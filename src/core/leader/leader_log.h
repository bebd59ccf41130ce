#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "core/log/entry_applier.h"
#include "core/log/state_configuration.h"
#include "core/raft/raft_node.h"
#include "core/state/cluster_state.h"

namespace qfence {

// The three clock readings of one step of the leader.
struct LeaderTimes {
  MonotonicTime now;
  std::int64_t cluster_time_ms = 0;
  std::int64_t wall_time_ms = 0;
};

// A request that is checked, encoded and applied for one position of the log.
struct PreparedRequest {
  std::string payload;
  PreparedEntryPointer entry;
};
// Does what LeaderLog::append_request() does before the append. `state` precedes `position`.
// Precondition: `entry` is no configuration command.
Result<PreparedRequest> prepare_request_entry(const ClusterState& state, LogPosition position,
                                              cluster_pb::Entry entry, const LeaderTimes& times);

// Appends entries in one term, and keeps the state as of the last appended entry. An entry commits
// only if all earlier ones do, so a decision based on this state needs no wait for a commit.
class LeaderLog {
 public:
  // `applier` is at raft.get_commit_index().
  LeaderLog(RaftNode& raft, const EntryApplier& applier, MonotonicTime now);

  const ClusterState& get_state() const { return state_; }
  // While the log is idle, the two states are equal. This then releases the duplicate records.
  void share_records_if_idle(const ClusterState& applied, std::int64_t cluster_time_ms);
  // Precondition: raft.can_propose(), and can_change_configuration() for a configuration command.
  // Fails, and appends nothing, if Raft refuses the resulting voters.
  Status append_request(const cluster_pb::Entry& entry, const LeaderTimes& times);
  // Precondition: raft.can_propose(), and the request's position follows the last entry.
  void append_prepared_request(PreparedRequest request, MonotonicTime now);
  // Those of append_prepared_request() and of large commands, for the applier.
  std::vector<PreparedEntryPointer> take_prepared_entries() { return std::exchange(prepared_, {}); }
  // Omits what the feature version does not permit.
  ApplyResult append_commands(std::vector<cluster_pb::Command> commands, const LeaderTimes& times);
  void append_empty_entry(const LeaderTimes& times) { append_internal_entry({}, times); }
  void raise_feature_version_if_supported(const LeaderTimes& times);
  // The configuration that append_request would result in.
  Configuration predict_configuration(cluster_pb::Entry entry, const LeaderTimes& times) const;

  // The latest cluster time that the log proves to have passed. This term continues from it.
  std::int64_t get_initial_time_ms() const { return initial_time_ms_; }

 private:
  LogIndex get_next_index() const { return raft_.get_last_index().get_next(); }
  // Takes evaluated.state.
  Status append_entry(EvaluatedEntry& evaluated, bool may_change_configuration, MonotonicTime now);
  ApplyResult append_reports(const cluster_pb::Entry& entry, const LeaderTimes& times);
  ApplyResult append_internal_entry(cluster_pb::Entry entry, const LeaderTimes& times);

  RaftNode& raft_;
  ClusterState state_;
  std::int64_t initial_time_ms_;
  std::vector<PreparedEntryPointer> prepared_;
};

}  // namespace qfence

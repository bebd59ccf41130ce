#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "core/raft/raft_node.h"
#include "core/state/cluster_state.h"

namespace qfence {

// The three clock readings of one step of the leader.
struct LeaderTimes {
  MonotonicTime now;
  std::int64_t cluster_time_ms = 0;
  std::int64_t wall_time_ms = 0;

  // The first cluster time that is not before `time`.
  std::int64_t to_cluster_time_ms(MonotonicTime time) const {
    return cluster_time_ms + to_milliseconds(time.time_since_epoch()) + 1 -
           to_milliseconds(now.time_since_epoch());
  }
};

// The voters and the lease length that `state` calls for.
Configuration make_configuration(const ClusterState& state);

// Appends entries in one term, and keeps the state as of the last appended entry. An entry commits
// only if all earlier ones do, so a decision based on this state needs no wait for a commit.
//
// An entry may be stamped with a future cluster time. It is replicated at once, but no leader
// commits it before that time, so only the commit index has to be sent at that time.
class LeaderLog {
 public:
  // `applied` is the state at raft.get_commit_index().
  LeaderLog(RaftNode& raft, ClusterState applied);

  const ClusterState& get_state() const { return state_; }
  // While the log is idle, the two states are equal. This then releases the duplicate records.
  void share_records_if_idle(const ClusterState& applied, std::int64_t cluster_time_ms);
  // Precondition: raft.can_propose(), and can_change_configuration() for a configuration command.
  // Fails, and appends nothing, if Raft refuses the resulting voters.
  Status append_request(cluster_pb::Entry& entry, const LeaderTimes& times);
  ApplyResult append_commands(std::vector<cluster_pb::Command> commands, const LeaderTimes& times);
  // The configuration that append_request would result in.
  Configuration predict_configuration(cluster_pb::Entry entry, const LeaderTimes& times) const;

  // The latest cluster time that the log proves to have passed. This term continues from it.
  std::int64_t get_initial_time_ms() const { return initial_time_ms_; }
  // The cluster time with which the next entry is stamped.
  std::int64_t get_entry_time_ms(const LeaderTimes& times) const;
  // Entries that are appended from now on commit at cluster_time_ms or later.
  void delay_commits_until(std::int64_t cluster_time_ms);
  // Allows the delayed entries that are stamped cluster_time_ms or earlier to commit.
  void release_commits(std::int64_t cluster_time_ms);
  std::optional<std::int64_t> get_next_release_time_ms() const;

 private:
  struct DelayedEntry {
    LogIndex index;
    std::int64_t cluster_time_ms = 0;
  };

  void set_times(cluster_pb::Entry& entry, const LeaderTimes& times) const;
  ApplyResult record_entry(LogIndex index, const cluster_pb::Entry& entry);
  void update_commit_limit();

  RaftNode& raft_;
  ClusterState state_;
  std::int64_t initial_time_ms_;
  std::int64_t earliest_commit_time_ms_ = 0;
  std::deque<DelayedEntry> delayed_entries_;
};

}  // namespace qfence

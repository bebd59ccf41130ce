#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "cluster/cluster_state.h"
#include "node/entry_batch.h"
#include "raft/raft_node.h"

namespace qfence {

// Applies the log to the cluster state. While the leader delays the commit of a recovery, those
// entries are applied to a copy, so that their commit only has to replace the state.
class EntryApplier {
 public:
  explicit EntryApplier(const RaftNode& raft) : raft_(raft) {}

  void install_snapshot(const Snapshot& snapshot);
  // Precondition: `log_entries` are committed, and follow get_position(). Returns their events.
  EventList apply_entries(std::span<const LogEntryPointer> log_entries, MonotonicTime now,
                          const EntryVisitor& visit);
  // Precondition: every committed entry is applied.
  void prepare_delayed_entries(MonotonicTime now);
  MonotonicTime get_next_wakeup() const { return preparation_time_; }

  const ClusterState& get_state() const { return state_; }
  LogPosition get_position() const { return position_; }

 private:
  struct PreparedEntry {
    LogPosition position;
    std::shared_ptr<const cluster_pb::Entry> entry;
    ApplyResult result;
    ClusterState state;  // After the entry.
  };

  bool has_unprepared_entry() const;
  void prepare_entry();

  const RaftNode& raft_;
  ClusterState state_;
  LogPosition position_;
  std::deque<PreparedEntry> prepared_;  // Consecutive entries of one log, after position_.
  MonotonicTime preparation_time_ = MonotonicTime::max();
  // Freeing their records would delay the launches.
  std::vector<ClusterState> replaced_states_;
  MonotonicTime replacement_time_;
};

}  // namespace qfence

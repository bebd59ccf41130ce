#pragma once

#include <deque>
#include <span>
#include <vector>

#include "core/log/entry_batch.h"
#include "core/log/prepared_batch.h"
#include "core/raft/raft_node.h"

namespace qfence {

// Applies the log to the cluster state. The commit of a PreparedBatch only replaces the state. A
// follower prepares the entries of a recovery while their commit is delayed; a leader has applied
// every entry when it appended it.
class EntryApplier {
 public:
  explicit EntryApplier(const RaftNode& raft) : raft_(raft) {}

  void install_snapshot(const Snapshot& snapshot);
  // Precondition: `log_entries` are committed, and follow get_position(). Returns their events.
  // During `visit`, get_state() may already include later ones of `log_entries`.
  EventList apply_entries(std::span<const LogEntryPointer> log_entries, MonotonicTime now,
                          const EntryVisitor& visit);
  // `batch` is used if all of its entries commit at once.
  void add_prepared_batch(PreparedBatch batch);
  // Precondition: every committed entry is applied.
  void prepare_delayed_entries(MonotonicTime now);
  MonotonicTime get_next_wakeup() const { return preparation_time_; }

  const ClusterState& get_state() const { return state_; }
  LogPosition get_position() const { return position_; }

 private:
  // The number of `log_entries` before the first prepared batch that they commit, or all of them.
  std::size_t count_unprepared_entries(std::span<const LogEntryPointer> log_entries);
  EventList commit_prepared_batch(std::span<const LogEntryPointer> log_entries, MonotonicTime now,
                                  const EntryVisitor& visit);
  LogIndex get_prepared_index() const;
  bool has_unprepared_entry() const;
  void prepare_batch();

  const RaftNode& raft_;
  ClusterState state_;
  LogPosition position_;
  std::deque<PreparedBatch> prepared_;  // In index order.
  MonotonicTime preparation_time_ = MonotonicTime::max();
  // The states before a fence. Freeing their records would delay the launches.
  std::vector<ClusterState> replaced_states_;
  MonotonicTime replacement_time_;
};

}  // namespace qfence

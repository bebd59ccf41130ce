#pragma once

#include <deque>

#include "core/raft/raft_io.h"

namespace qfence {

// The log in memory, with the indexes through which it is committed, delivered and durable.
class RaftLog {
 public:
  explicit RaftLog(const StoredState& stored);

  // The index before the first entry in memory; at most get_snapshot_index().
  LogIndex get_base_index() const { return base_.index; }
  LogIndex get_snapshot_index() const { return snapshot_index_; }
  LogIndex get_commit_index() const { return commit_index_; }
  LogIndex get_durable_index() const { return durable_index_; }
  // Unlike get_durable_index(), it does not decrease when entries are replaced.
  LogIndex get_highest_durable_index() const { return highest_durable_index_; }
  LogIndex get_last_index() const { return LogIndex(base_.index.get_value() + slots_.size()); }
  LogPosition get_last_position() const { return get_position(get_last_index()); }
  // Precondition: get_base_index() <= index <= get_last_index().
  LogPosition get_position(LogIndex index) const;
  // Precondition: get_base_index() < index <= get_last_index().
  const LogEntryPointer& get_entry(LogIndex index) const { return get_slot(index).entry; }
  // The approximate encoded size of the entries in [begin_index, end_index).
  std::size_t count_bytes(LogIndex begin_index, LogIndex end_index) const;
  // The size of all entries through `index`, from an arbitrary origin.
  std::size_t get_end_offset(LogIndex index) const { return get_slot(index).end_offset; }
  // Null from release_snapshot() until the next compaction.
  const SnapshotPointer& get_snapshot() const { return snapshot_; }
  const ConfigurationRecord& get_latest_configuration() const { return configurations_.back(); }
  const ConfigurationRecord& get_configuration_at(LogIndex index) const;

  // Replaces the entries from entry->index on, which must be uncommitted.
  void append_entry(LogEntryPointer entry);
  // Precondition: index <= get_last_index().
  void commit_through(LogIndex index);
  void compact_through(LogIndex index, std::string payload, std::size_t retained_entry_count);
  // Frees retained entries. Precondition: index <= get_snapshot_index().
  void discard_through(LogIndex index);
  // Frees a snapshot of more than max_bytes, once it is delivered and part of a write batch.
  void release_snapshot(std::size_t max_bytes);
  // Replaces the whole log. A null `snapshot` leaves it empty.
  void install_snapshot(SnapshotPointer snapshot);

  bool has_unwritten_changes() const;
  // Adds the changes since the previous batch, which must be durable.
  void fill_write_batch(WriteBatch& batch);
  void mark_batch_durable();
  // Adds the snapshot and the committed entries that were not delivered yet.
  void deliver_committed(RaftOutput& output);

 private:
  struct Slot {
    LogEntryPointer entry;
    std::size_t begin_offset = 0;  // Cumulative encoded size.
    std::size_t end_offset = 0;
  };

  const Slot& get_slot(LogIndex index) const;
  void truncate_after(LogIndex index);

  SnapshotPointer snapshot_;
  LogIndex snapshot_index_;
  LogPosition base_;
  std::deque<Slot> slots_;
  std::deque<ConfigurationRecord> configurations_;  // The snapshot's, then those of later entries.
  LogIndex commit_index_;
  LogIndex delivered_index_;
  // Invariant: durable_index_ <= written_index_ <= get_last_index(). The disk equals this log
  // through durable_index_, and will through written_index_ once the outstanding batch is durable.
  LogIndex durable_index_;
  LogIndex written_index_;
  LogIndex highest_durable_index_;
  bool is_snapshot_unwritten_ = false;
  bool is_snapshot_undelivered_ = false;
};

}  // namespace qfence

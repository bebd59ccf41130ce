#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "core/log/applied_change.h"
#include "core/raft/raft_types.h"
#include "core/state/state_delta.h"

namespace qfence {

using EntryPredicate = std::function<bool(const cluster_pb::Entry&)>;
using EntryVisitor = std::function<void(const LogEntry&, const cluster_pb::Entry&,
                                        const ApplyResult&, const AppliedChangePointer&)>;

// An entry that was applied ahead of time, to a copy of the state after the preceding entry.
struct PreparedEntry {
  PreparedEntry(LogPosition log_position, cluster_pb::Entry log_entry, ClusterState before);
  PreparedEntry(LogPosition log_position, EvaluatedEntry evaluated, ClusterState before);

  LogPosition position;
  cluster_pb::Entry entry;
  ClusterState previous_state;  // Keeps the replaced records until this object is destroyed.
  ClusterState state;
  ApplyResult result;  // For the node's thread only. The commit moves it away.
};
using PreparedEntryPointer = std::shared_ptr<PreparedEntry>;

// Moves all of `events` to the end of `list`; in O(1) if that is empty.
void append_events(EventList events, EventList& list);

// The cluster state after the committed entries of the log.
class EntryApplier {
 public:
  void install_snapshot(LogPosition position, ClusterState state);
  // If the entry at its position commits, apply_entries() takes the prepared state. A position
  // determines the whole log up to it, and the log determines the state.
  void add_prepared_entry(PreparedEntryPointer prepared) {
    const LogIndex index = prepared->position.index;
    prepared_.emplace(index, std::move(prepared));
  }
  // Returns null if there is none.
  PreparedEntryPointer find_prepared_entry(const LogEntry& log_entry) const;
  // Advances `state`, which precedes the uncommitted `log_entry`, and returns the decoded entry.
  std::shared_ptr<const cluster_pb::Entry> apply_to_copy(const LogEntry& log_entry,
                                                         ClusterState& state) const;
  // Removes those up to get_position().
  std::vector<PreparedEntryPointer> take_obsolete_entries();
  // Precondition: `log_entries` are committed, and follow get_position(). Returns their events.
  // Calls `visit` after each entry. Its AppliedChange is null unless is_observed holds for the
  // entry.
  EventList apply_entries(std::span<const LogEntryPointer> log_entries, const EntryVisitor& visit,
                          const EntryPredicate& is_observed = {});

  const ClusterState& get_state() const { return state_; }
  LogPosition get_position() const { return position_; }

 private:
  ClusterState state_;
  LogPosition position_;
  std::multimap<LogIndex, PreparedEntryPointer> prepared_;
};

}  // namespace qfence

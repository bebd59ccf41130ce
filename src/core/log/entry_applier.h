#pragma once

#include <functional>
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
  ApplyResult result;
};
using PreparedEntryPointer = std::shared_ptr<const PreparedEntry>;

// The cluster state after the committed entries of the log.
class EntryApplier {
 public:
  void install_snapshot(LogPosition position, ClusterState state);
  // If the entry at its position commits, apply_entries() takes the prepared state. A position
  // determines the whole log up to it, and the log determines the state.
  void add_prepared_entry(PreparedEntryPointer prepared) {
    prepared_.push_back(std::move(prepared));
  }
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
  const PreparedEntry* find_prepared_entry(LogPosition position) const;

  ClusterState state_;
  LogPosition position_;
  std::vector<PreparedEntryPointer> prepared_;
};

}  // namespace qfence

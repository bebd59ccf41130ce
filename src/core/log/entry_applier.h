#pragma once

#include <functional>
#include <span>

#include "core/log/applied_change.h"
#include "core/raft/raft_types.h"
#include "core/state/cluster_state.h"

namespace qfence {

using EntryPredicate = std::function<bool(const cluster_pb::Entry&)>;
using EntryVisitor = std::function<void(const LogEntry&, const cluster_pb::Entry&,
                                        const ApplyResult&, const AppliedChangePointer&)>;

// The cluster state after the committed entries of the log.
class EntryApplier {
 public:
  void install_snapshot(const Snapshot& snapshot);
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
};

}  // namespace qfence

#pragma once

#include <span>

#include "core/log/entry_batch.h"

namespace qfence {

// The cluster state after the committed entries of the log.
class EntryApplier {
 public:
  void install_snapshot(const Snapshot& snapshot);
  // Precondition: `log_entries` are committed, and follow get_position(). Returns their events.
  EventList apply_entries(std::span<const LogEntryPointer> log_entries, const EntryVisitor& visit);

  const ClusterState& get_state() const { return state_; }
  LogPosition get_position() const { return position_; }

 private:
  ClusterState state_;
  LogPosition position_;
};

}  // namespace qfence

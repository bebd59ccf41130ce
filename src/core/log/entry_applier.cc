#include "core/log/entry_applier.h"

#include <utility>

#include "base/check.h"
#include "core/log/entry_codec.h"

namespace qfence {

void EntryApplier::install_snapshot(const Snapshot& snapshot) {
  Result<ClusterState> state = ClusterState::decode_snapshot(snapshot.payload);
  QFENCE_CHECK(state.has_value(), "snapshot at index={}: {}", snapshot.position.index,
               state.error().message);
  state_ = std::move(*state);
  position_ = snapshot.position;
}

EventList EntryApplier::apply_entries(std::span<const LogEntryPointer> log_entries,
                                      const EntryVisitor& visit) {
  if (!log_entries.empty()) {
    position_ = {log_entries.back()->term, log_entries.back()->index};
  }
  return apply_entry_batch(log_entries, state_, visit);
}

}  // namespace qfence

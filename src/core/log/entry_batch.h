#pragma once

#include <functional>
#include <span>

#include "core/raft/raft_types.h"
#include "core/state/cluster_state.h"

namespace qfence {

// Called after each entry. ApplyResult::events may include those of earlier entries.
using EntryVisitor =
    std::function<void(const LogEntry&, const cluster_pb::Entry&, const ApplyResult&)>;

// Applies consecutive entries to `state`, and returns their events. The cost of a small entry is
// mostly cache misses, so several are decoded and their records prefetched together.
EventList apply_entry_batch(std::span<const LogEntryPointer> log_entries, ClusterState& state,
                            const EntryVisitor& visit);

}  // namespace qfence

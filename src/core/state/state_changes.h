#pragma once

// One codec serves snapshots and state deltas: a snapshot holds the changes from the empty state.

#include <string>
#include <string_view>

#include "core/state/snapshot.pb.h"
#include "core/state/state_data.h"

namespace qfence {

inline constexpr std::uint32_t kSnapshotFormatVersion = 1;

// Returns an encoded Snapshot. Precondition: `data` descends from a copy of `earlier`. The records
// that the two still share are not read.
std::string encode_state_changes(const StateData& earlier, const StateData& data,
                                 cluster_pb::StoredResult result);
// Turns that `earlier` into that `data`, and returns the result. An error leaves `data` unusable.
Result<cluster_pb::StoredResult> merge_state_changes(std::string_view bytes, StateData& data);

}  // namespace qfence

#pragma once

// From feature version 3, only the leader runs the handlers of operator commands and guest reports.
// Its entry holds their effect, so that a replica's state depends on no policy, and a corrected
// handler needs no new feature version.

#include "core/state/cluster_state.h"

namespace qfence {

struct EvaluatedEntry {
  cluster_pb::Entry entry;  // For the log.
  ClusterState state;       // After `entry`.
  ApplyResult result;
};

// Whether evaluate_entry() replaces the commands of `entry` by a state delta.
bool needs_state_delta(const ClusterState& state, const cluster_pb::Entry& entry);
// Applies `entry` to a copy of `state`. It reaches the new state as a replica will, and fails if
// the handlers have produced a record that no replica or snapshot could decode.
Result<EvaluatedEntry> evaluate_entry(const ClusterState& state, LogIndex index,
                                      cluster_pb::Entry entry);
// For ClusterState::apply(). An error leaves `data` unusable.
Result<ApplyResult> apply_state_delta(const cluster_pb::Entry& entry, StateData& data);

}  // namespace qfence

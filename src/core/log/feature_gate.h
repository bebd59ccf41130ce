#pragma once

// Below kFeatureVersion, a replica may run the previous release, which skips what it does not know.
// Every command passes one of these functions, both on the host that proposes it and on the leader,
// since either may be the only one that is upgraded.

#include "base/result.h"
#include "core/state/cluster_state.h"

namespace qfence {

// Fails with kConflict if the operator's `command` needs a feature version that `state` lacks.
Status check_feature_version(const ClusterState& state, const cluster_pb::Command& command);

// Reduces the internal commands of `entry` to what the previous release knows, unless `state` has
// kFeatureVersion: clears each newer field, and removes each command of a newer kind or with a
// newer value.
void restrict_to_feature_version(const ClusterState& state, cluster_pb::Entry& entry);

}  // namespace qfence

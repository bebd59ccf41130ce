#pragma once

#include "core/raft/raft_io.h"
#include "core/raft/stored_state.h"
#include "core/state/cluster_state.h"

namespace qfence {

inline constexpr std::uint32_t kPreviousFeatureVersion = kFeatureVersion - 1;

// Returns `state` as the previous release would have founded it, with no newer setting.
ClusterState make_previous_version_state(const ClusterState& state);

// Throws if `host`, which stands for the previous release, is to store something that it would
// skip.
void require_previous_version_content(HostId host, const WriteBatch& batch);

}  // namespace qfence

#pragma once

// From feature version 3, a large ApplyVms travels to the leader as one compressed string. Other
// threads encode, check and decode it, so no node's thread copies its VMs.

#include <string_view>

#include "core/log/background_tasks.h"
#include "core/routing/node_types.h"
#include "core/state/cluster_state.h"

namespace qfence {

// Replaces request.command by request.compressed_inventory, if it is an ApplyVms above max_bytes.
void compress_large_inventory(const ClusterState& state, ChangeRequest& request,
                              std::size_t max_bytes = kMaxStepWorkBytes);
Result<cluster_pb::Command> decompress_inventory(std::string_view bytes);

}  // namespace qfence

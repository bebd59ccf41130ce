#pragma once

#include <string_view>

#include "core/state/cluster_state.h"

namespace qfence {

// Whether `command` changes only the fields that it sets, so that it cannot clear one.
bool is_patch_command(const cluster_pb::Command& command);

// Refuses an empty value in `body` for a field whose stored value is not empty, because `command`,
// which was parsed from `body`, would leave that field unchanged.
Status check_empty_fields(const ClusterState& state, const cluster_pb::Command& command,
                          std::string_view body);

}  // namespace qfence

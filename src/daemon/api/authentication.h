#pragma once

#include <string>

#include "core/state/cluster_state.h"

namespace qfence {

// Returns the token of `state` that the value of an Authorization header presents.
Result<const cluster_pb::ApiToken*> authenticate_request(const ClusterState& state,
                                                         const std::string& authorization);

}  // namespace qfence

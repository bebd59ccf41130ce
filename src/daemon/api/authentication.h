#pragma once

#include <string>

#include "daemon/api/api_backend.h"

namespace qfence {

// Returns the unexpired token that the value of an Authorization header presents, according to this
// host's state.
Result<cluster_pb::ApiToken> authenticate_request(ApiBackend& backend,
                                                  const std::string& authorization);

}  // namespace qfence

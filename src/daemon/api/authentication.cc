#include "daemon/api/authentication.h"

#include <strings.h>

#include <algorithm>

#include "security/tokens.h"

namespace qfence {

Result<const cluster_pb::ApiToken*> authenticate_request(const ClusterState& state,
                                                         const std::string& authorization) {
  constexpr std::string_view kBearerPrefix = "Bearer ";
  if (strncasecmp(authorization.c_str(), kBearerPrefix.data(), kBearerPrefix.size()) != 0) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the request has no 'Authorization: Bearer TOKEN' header");
  }
  if (!state.get_revision().is_set()) {
    return make_error(ErrorCode::kNoQuorum,
                      "this host has not received the cluster's state yet; use another host");
  }
  // Only hashes are compared, so the comparison's timing reveals nothing about a token.
  const auto token = std::ranges::find(state.get_api_tokens(),
                                       hash_token(authorization.substr(kBearerPrefix.size())),
                                       &cluster_pb::ApiToken::secret_hash);
  if (token == state.get_api_tokens().end()) {
    return make_error(ErrorCode::kUnauthenticated, "the token is unknown or was removed");
  }
  return &*token;
}

}  // namespace qfence

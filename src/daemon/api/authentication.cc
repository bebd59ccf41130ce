#include "daemon/api/authentication.h"

#include <strings.h>

#include <algorithm>

#include "core/state/token_scope.h"
#include "security/tokens.h"

namespace qfence {

Result<cluster_pb::ApiToken> authenticate_request(ApiBackend& backend,
                                                  const std::string& authorization) {
  constexpr std::string_view kBearerPrefix = "Bearer ";
  if (strncasecmp(authorization.c_str(), kBearerPrefix.data(), kBearerPrefix.size()) != 0) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the request has no 'Authorization: Bearer TOKEN' header");
  }
  const std::shared_ptr<const ClusterState> owner = backend.get_local_state();
  const ClusterState& state = *owner;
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
  // After a power loss, the state's times are old until a leader has been elected.
  if (token->has_ttl_s() &&
      (has_expired(*token, state, backend.get_local_view().cluster_time_ms) ||
       (backend.read_wall_time_ms() - token->created_wall_time_ms()) / 1000 >= token->ttl_s())) {
    return make_error(ErrorCode::kUnauthenticated, "token {} has expired", token->name());
  }
  return *token;
}

}  // namespace qfence

#include "daemon/api/token_documents.h"

#include <algorithm>
#include <array>

#include "core/state/token_scope.h"
#include "daemon/api/json_values.h"
#include "daemon/api/responses.h"

namespace qfence {
namespace {

using Fields = Json::object_t;

Fields encode_token(const ClusterView& view, const cluster_pb::ApiToken& token) {
  constexpr std::array kRoleNames{"read_only", "admin", "operator"};
  const std::int64_t expiry_time_ms =
      token.created_wall_time_ms() + std::int64_t{token.ttl_s()} * 1000;
  return {{"name", token.name()},
          {"role", kRoleNames.at(token.role())},
          {"scope_tags", std::vector(token.scope_tags().begin(), token.scope_tags().end())},
          {"created_time_ms", token.created_wall_time_ms()},
          {"expiry_time_ms", token.has_ttl_s() ? Json(expiry_time_ms) : Json()},
          {"expired", has_expired(token, view.get_state(), view.get_cluster_time_ms())}};
}

}  // namespace

HttpResponse render_tokens(const ClusterView& view) {
  return make_read_response(
      view, Fields{{"tokens", encode_array(view.get_state().get_api_tokens(),
                                           std::bind_front(encode_token, std::cref(view)))}});
}

Result<HttpResponse> render_own_token(const ClusterView& view, const std::string& token_hash) {
  const auto& tokens = view.get_state().get_api_tokens();
  const auto token = std::ranges::find(tokens, token_hash, &cluster_pb::ApiToken::secret_hash);
  if (token == tokens.end()) {
    return make_error(ErrorCode::kUnauthenticated, "the token was removed");
  }
  return make_read_response(view, Fields{{"token", encode_token(view, *token)}});
}

}  // namespace qfence

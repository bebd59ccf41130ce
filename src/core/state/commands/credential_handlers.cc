// API tokens, join tokens and the opaque credentials of the hosts and the cluster.

#include <algorithm>

#include "base/text.h"
#include "core/state/commands/handlers.h"
#include "core/state/request_log.h"
#include "core/state/token_scope.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

using cluster_pb::ApiToken;
using cluster_pb::JoinToken;

constexpr std::size_t kMaxSecretHashBytes = 128;
constexpr std::uint32_t kMaxJoinTokenTtlMs = 86'400'000;
constexpr std::uint32_t kMaxApiTokenTtlS = 10 * 365 * 86'400;

ClusterMetadata& edit_credentials(Transaction& transaction) {
  transaction.get_result().have_credentials_changed = true;
  return transaction.get_data().metadata.get_mutable();
}

Status check_new_token(const std::string& secret_hash, std::size_t existing_count) {
  if (existing_count >= kMaxTokenCount) {
    return make_error(ErrorCode::kTooLarge, "cannot create a token: the limit is {} of each kind",
                      kMaxTokenCount);
  }
  return validate_range("secret_hash length", secret_hash.size(), 1, kMaxSecretHashBytes);
}

// Cluster time stops while the cluster is down, and wall time can be stepped, so both count.
bool is_usable(const JoinToken& token, const ClusterState& state) {
  return token.remaining_uses() > 0 &&
         state.get_cluster_time_ms() < token.expiry_cluster_time_ms() &&
         state.get_wall_time_ms() < token.expiry_wall_time_ms();
}

}  // namespace

Status apply_command(Transaction& transaction, const cluster_pb::CreateApiToken& command) {
  const ClusterState& state = transaction.get_state();
  const ApiToken& token = command.token();
  QFENCE_RETURN_IF_ERROR(validate_name("token name", token.name()));
  QFENCE_RETURN_IF_ERROR(validate_range("role", token.role(), 0, ApiToken::Role_MAX));
  QFENCE_RETURN_IF_ERROR(validate_tags(token.scope_tags()));
  if (token.scope_tags().empty() == (token.role() == ApiToken::OPERATOR)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the role operator needs scope_tags, and no other role takes them");
  }
  QFENCE_RETURN_IF_ERROR(
      token.has_ttl_s() ? validate_range("ttl_s", token.ttl_s(), 1, kMaxApiTokenTtlS) : Status());
  std::vector<ApiToken> tokens = state.get_api_tokens();
  std::erase_if(tokens, [&](const ApiToken& existing) {
    return has_expired(existing, state, state.get_cluster_time_ms());
  });
  QFENCE_RETURN_IF_ERROR(check_new_token(token.secret_hash(), tokens.size()));
  for (const ApiToken& existing : tokens) {
    if (existing.name() == token.name() || existing.secret_hash() == token.secret_hash()) {
      return make_error(ErrorCode::kConflict, "token {} already has this name or secret",
                        existing.name());
    }
  }
  if (state.has_feature_version(2)) {
    erase_idempotency_records(transaction.get_data(), token.name());
  }
  ApiToken& stored = tokens.emplace_back(token);
  stored.set_created_wall_time_ms(state.get_wall_time_ms());
  stored.set_created_cluster_time_ms(token.has_ttl_s() ? state.get_cluster_time_ms() : 0);
  edit_credentials(transaction).api_tokens = std::move(tokens);
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::RemoveApiToken& command) {
  const std::vector<ApiToken>& tokens = transaction.get_state().get_api_tokens();
  const auto token = std::ranges::find(tokens, command.name(), &ApiToken::name);
  if (token == tokens.end()) {
    return make_error(ErrorCode::kNotFound, "token \"{}\" does not exist",
                      sanitize_text(command.name(), kMaxNameLength));
  }
  const auto is_permanent_admin = [](const ApiToken& other) {
    return other.role() == ApiToken::ADMIN && !other.has_ttl_s();
  };
  if (is_permanent_admin(*token) && std::ranges::count_if(tokens, is_permanent_admin) == 1) {
    return make_error(ErrorCode::kConflict,
                      "cannot remove token {}: it is the last admin token that does not expire; "
                      "create another first",
                      command.name());
  }
  std::erase_if(edit_credentials(transaction).api_tokens,
                [&](const ApiToken& existing) { return existing.name() == command.name(); });
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::CreateJoinToken& command) {
  const ClusterState& state = transaction.get_state();
  std::vector<JoinToken> tokens = state.get_join_tokens();
  std::erase_if(tokens, [&](const JoinToken& token) {
    return !is_usable(token, state) || token.secret_hash() == command.secret_hash();
  });
  QFENCE_RETURN_IF_ERROR(validate_range("ttl_ms", command.ttl_ms(), 1, kMaxJoinTokenTtlMs));
  QFENCE_RETURN_IF_ERROR(validate_range("use_count", command.use_count(), 0, kMaxHostCount));
  QFENCE_RETURN_IF_ERROR(check_new_token(command.secret_hash(), tokens.size()));
  QFENCE_RETURN_IF_ERROR(
      validate_range("payload length", command.payload().size(), 0, kMaxCredentialBytes));
  JoinToken& token = tokens.emplace_back();
  token.set_payload(command.payload());
  token.set_secret_hash(command.secret_hash());
  token.set_expiry_cluster_time_ms(state.get_cluster_time_ms() + command.ttl_ms());
  token.set_expiry_wall_time_ms(state.get_wall_time_ms() + command.ttl_ms());
  token.set_remaining_uses(std::max(command.use_count(), 1U));
  edit_credentials(transaction).join_tokens = std::move(tokens);
  return {};
}

Status consume_join_token(Transaction& transaction, std::string_view secret_hash) {
  const ClusterState& state = transaction.get_state();
  std::vector<JoinToken> tokens = state.get_join_tokens();
  const auto token = std::ranges::find(tokens, secret_hash, &JoinToken::secret_hash);
  if (token == tokens.end() || !is_usable(*token, state)) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the join token is unknown, expired or used up; create a new one");
  }
  token->set_remaining_uses(token->remaining_uses() - 1);
  edit_credentials(transaction).join_tokens = std::move(tokens);
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::SetHostCredentials& command) {
  const Result<const Host*> host = resolve_host(transaction.get_state(), command.host());
  QFENCE_RETURN_IF_ERROR(host);
  auto spec = std::make_shared<cluster_pb::HostSpec>(*(*host)->spec);
  spec->set_credentials(command.credentials());
  QFENCE_RETURN_IF_ERROR(validate_host_spec(*spec));
  transaction.get_mutable_host((*host)->id).spec = std::move(spec);
  transaction.get_result().have_credentials_changed = true;
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::SetClusterCredentials& command) {
  const std::uint64_t version = transaction.get_state().get_credentials_version();
  QFENCE_RETURN_IF_ERROR(
      validate_range("credentials length", command.credentials().size(), 1, kMaxCredentialBytes));
  if (command.has_expected_version() && command.expected_version() != version) {
    return make_error(
        ErrorCode::kConflict,
        "the cluster credentials changed concurrently: expected_version={}, version={}",
        command.expected_version(), version);
  }
  ClusterMetadata& metadata = edit_credentials(transaction);
  metadata.credentials = command.credentials();
  ++metadata.credentials_version;
  return {};
}

}  // namespace qfence

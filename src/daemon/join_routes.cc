// The cluster's side of `qfence host add` and `qfence host join`.

#include "config/cluster_description.h"
#include "daemon/credential_routes.h"
#include "security/member_list.h"
#include "security/message_json.h"
#include "security/tokens.h"

namespace qfence {
namespace {

Result<cluster_pb::Command> make_add_host_command(const security_pb::Invitation& invitation) {
  cluster_pb::Command command;
  if (!command.mutable_add_host()->mutable_host()->ParseFromString(invitation.host_spec())) {
    return make_error(ErrorCode::kInvalidArgument, "invitation.host_spec is malformed");
  }
  QFENCE_RETURN_IF_ERROR(validate_host_addresses(command.add_host().host()));
  return command;
}

// A second voter is needed for every lease from its commit on, but its daemon starts only later.
Status check_sole_voter_keeps_vms(const ClusterState& state) {
  const Host& host = *state.get_hosts().begin();
  const bool is_disarmed =
      state.is_disarmed() && host.acknowledged_arm_generation == state.get_arm_generation();
  if (state.get_hosts().size() > 1 || host.vm_ids->empty() || is_disarmed) {
    return {};
  }
  return make_error(
      ErrorCode::kConflict,
      "{} is the only voter, and would stop its VMs if the second daemon started late; "
      "run `qfence cluster disarm --wait` first, and `qfence cluster arm` once both daemons run",
      host.get_name());
}

Status invite_host(const CredentialCall& call) {
  const auto request = decode_message_json<security_pb::InviteRequest>(call.get_body());
  QFENCE_RETURN_IF_ERROR(request);
  const Result<cluster_pb::Command> add_host = make_add_host_command(request->invitation());
  QFENCE_RETURN_IF_ERROR(add_host);
  ClusterState trial_state = call.get_state();
  const ApplyResult trial =
      trial_state.apply_speculatively(*add_host, trial_state.get_cluster_time_ms());
  QFENCE_RETURN_IF_ERROR(trial.status);
  QFENCE_RETURN_IF_ERROR(check_sole_voter_keeps_vms(call.get_state()));

  cluster_pb::Command command;
  cluster_pb::CreateJoinToken& token = *command.mutable_create_join_token();
  token.set_secret_hash(request->proof_hash());
  token.set_ttl_ms(request->ttl_ms());
  token.set_payload(request->invitation().SerializeAsString());
  call.commit_command(std::move(command));
  return {};
}

void respond_with_members(const CredentialCall& call, security_pb::JoinResponse response = {}) {
  *response.mutable_members() = make_member_list(call.get_state());
  call.respond_with_message(response);
}

Status join_host(const CredentialCall& call) {
  const auto request = decode_message_json<security_pb::JoinRequest>(call.get_body());
  QFENCE_RETURN_IF_ERROR(request);
  const std::vector<cluster_pb::JoinToken>& tokens = call.get_state().get_join_tokens();
  const auto token =
      std::ranges::find(tokens, hash_token(request->proof()), &cluster_pb::JoinToken::secret_hash);
  security_pb::JoinResponse response;
  // A commit with a used token may be a retry, which the state recognizes by its idempotency key.
  if (token == tokens.end() || (token->remaining_uses() == 0 && !request->commit()) ||
      token->expiry_cluster_time_ms() <= call.backend.get_published_view().cluster_time_ms ||
      !response.mutable_invitation()->ParseFromString(token->payload())) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the join token is unknown, expired or used; run `qfence host add` again");
  }
  QFENCE_RETURN_IF_ERROR(check_sole_voter_keeps_vms(call.get_state()));
  if (!request->commit()) {
    respond_with_members(call, std::move(response));
    return {};
  }
  Result<cluster_pb::Command> command = make_add_host_command(response.invitation());
  QFENCE_RETURN_IF_ERROR(command);
  command->mutable_add_host()->set_join_token_hash(token->secret_hash());
  call.backend.submit_change({*command, "join-token", call.route_call->request.idempotency_key,
                              request->feature_version()},
                             [call](const Result<LogIndex>& revision) {
                               if (revision) {
                                 respond_with_members(call);
                               } else {
                                 call.route_call->respond(tl::unexpected(revision.error()));
                               }
                             });
  return {};
}

}  // namespace

std::vector<CredentialRoute> make_join_routes() {
  return {{"POST", "/v1/keys/invite", Access::kAdmin, invite_host},
          {"POST", "/v1/join", Access::kPublic, join_host}};
}

}  // namespace qfence

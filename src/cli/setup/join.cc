#include "cli/setup/join.h"

#include "cli/setup/credential_client.h"
#include "cli/setup/host_directory.h"
#include "config/cluster_description.h"
#include "config/configured_keyring.h"
#include "config/daemon_config.h"
#include "core/state/validation.h"
#include "daemon/raft_store/state_store.h"
#include "security/keyring.h"
#include "security/member_list.h"
#include "security/tokens.h"

namespace qfence {
namespace {

constexpr std::uint32_t kTicketVersion = 1;
constexpr int kMaxTicketEndpointCount = 5;
constexpr Duration kJoinTimeout = 15s;

// A host that has fetched its invitation.
struct Candidate {
  cluster_pb::HostSpec spec;
  HostKey key;
  security_pb::MemberList members;  // Includes this host, under the id that it will get.
};

std::string encode_ticket(const std::string& secret, const security_pb::KeyInventory& inventory) {
  security_pb::JoinTicket ticket;
  ticket.set_format_version(kTicketVersion);
  ticket.set_secret(secret);
  ticket.set_ca_pem(inventory.ca_pem());
  for (const auto& host : inventory.hosts()) {
    if (!host.is_unreachable() && ticket.endpoints_size() < kMaxTicketEndpointCount) {
      ticket.add_endpoints(host.api_address());
    }
  }
  return encode_base64(ticket.SerializeAsString());
}

Result<security_pb::JoinTicket> decode_ticket(const std::string& token) {
  security_pb::JoinTicket ticket;
  if (!ticket.ParseFromString(decode_base64(token).value_or("")) ||
      ticket.format_version() != kTicketVersion || ticket.endpoints().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the join token is malformed; copy the whole output of `qfence host add`");
  }
  return ticket;
}

Result<Candidate> fetch_invitation(ApiClient& client, const std::string& secret) {
  security_pb::JoinRequest request;
  request.set_proof(hash_token(secret));
  const Result<security_pb::JoinResponse> response =
      client
          .fetch_bytes({.method = "POST",
                        .target = "/v1/join",
                        .body = encode_message_json(request),
                        .is_read_only = true})
          .and_then(decode_message_json<security_pb::JoinResponse>);
  QFENCE_RETURN_IF_ERROR(response);
  const Result<HostKey> key =
      decode_host_key(unseal_with_token(secret, response->invitation().sealed_key()).value_or(""));
  cluster_pb::HostSpec spec;
  if (!key || !spec.ParseFromString(response->invitation().host_spec())) {
    return make_error(ErrorCode::kCorruptData, "the stored invitation does not match the token");
  }
  QFENCE_RETURN_IF_ERROR(verify_certificate_chain(key->pem, response->members().ca_pem()));
  security_pb::MemberList members = response->members();
  *members.add_members() = make_member(HostId(members.next_host()), spec);
  members.set_next_host(members.next_host() + 1);
  return Candidate{std::move(spec), *key, std::move(members)};
}

Result<std::string> make_daemon_config(const cluster_pb::HostSpec& host,
                                       const std::vector<std::string>& daemon_settings) {
  std::vector<std::string> assignments{
      format_assignment("listen", std::vector(host.addresses().begin(), host.addresses().end())),
      format_assignment("api_listen", host.api_address())};
  assignments.insert(assignments.end(), daemon_settings.begin(), daemon_settings.end());
  if (host.is_witness()) {
    assignments.push_back(format_assignment("hypervisor", "none"));
  }
  return format_daemon_config(assignments);
}

Status check_unused_directory(const std::filesystem::path& directory) {
  for (const char* name : {kDaemonConfigName, "keys", "state"}) {
    std::error_code error;
    if (std::filesystem::exists(directory / name, error) &&
        !std::filesystem::is_empty(directory / name, error)) {
      return make_error(ErrorCode::kConflict,
                        "{} exists; if this host was removed from its cluster, delete it first",
                        (directory / name).string());
    }
  }
  return {};
}

// The configured state directory may lie outside `directory`, and hold files of other programs.
Status check_unused_state_directory(const std::filesystem::path& directory) {
  const Result<DaemonConfig> config = load_daemon_config(directory / kDaemonConfigName, {});
  if (std::error_code error;
      config && std::filesystem::exists(config->state_directory / "raft.db", error)) {
    return make_error(
        ErrorCode::kConflict,
        "{} holds a host's state; if this host was removed from its cluster, empty it first",
        config->state_directory.string());
  }
  return {};
}

Status discard_host_files(const std::filesystem::path& directory, const Error& cause) {
  std::error_code error;
  std::filesystem::remove_all(directory / "keys", error);
  std::filesystem::remove(directory / kDaemonConfigName, error);
  return tl::unexpected(cause);
}

// The files are written first: a voter without its key could never vote.
Status commit_membership(ApiClient& client, const std::string& secret, const Candidate& candidate,
                         const std::filesystem::path& directory, const std::string& daemon_config) {
  QFENCE_RETURN_IF_ERROR(
      write_host_directory(directory, daemon_config, candidate.members, candidate.key));
  if (const Status status = check_unused_state_directory(directory); !status) {
    return discard_host_files(directory, status.error());
  }
  security_pb::JoinRequest request;
  request.set_proof(hash_token(secret));
  request.set_commit(true);
  request.set_feature_version(kFeatureVersion);
  const Result<security_pb::JoinResponse> response =
      post_message(client, "/v1/join", request)
          .and_then(decode_message_json<security_pb::JoinResponse>);
  if (response) {
    return write_host_directory(directory, daemon_config, response->members(), candidate.key);
  }
  if (response.error().code == ErrorCode::kUnknownOutcome) {
    return make_error(ErrorCode::kUnknownOutcome,
                      "{}. The keys are written: start qfenced, then check "
                      "`qfence host list`",
                      response.error().message);
  }
  return discard_host_files(directory, response.error());
}

// An empty directory may have lost entries, so its voter counts toward no quorum. This one has
// acknowledged nothing yet, and must count if the leader fails before the daemon's first start.
Status create_intact_state(const std::filesystem::path& directory) {
  const Result<DaemonConfig> config = load_daemon_config(directory / kDaemonConfigName, {});
  QFENCE_RETURN_IF_ERROR(config);
  const Result<KeyringPointer> keyring = load_configured_keyring(*config);
  QFENCE_RETURN_IF_ERROR(keyring);
  const Result<OpenedStateStore> opened = StateStore::open_directory(
      config->state_directory,
      {(*keyring)->get_member_list().cluster_id(), (*keyring)->get_self()});
  QFENCE_RETURN_IF_ERROR(opened);
  if (opened->state.hard_state.write_sequence != 0) {
    return {};
  }
  return opened->store->write_batch(
      {.hard_state = {.write_sequence = 1, .trust = DiskTrust::kUnverified},
       .first_index = LogIndex(1)});
}

}  // namespace

Result<std::string> invite_host(const ClientConfig& config, cluster_pb::HostSpec host,
                                Duration time_to_live) {
  QFENCE_RETURN_IF_ERROR(validate_host_spec(host));
  QFENCE_RETURN_IF_ERROR(validate_host_addresses(host));
  const Result<CertificateAuthority> authority = load_authority(config.ca_key_file);
  QFENCE_RETURN_IF_ERROR(authority);
  ApiClient client(config);
  const Result<security_pb::KeyInventory> inventory = fetch_key_inventory(client);
  QFENCE_RETURN_IF_ERROR(inventory);
  QFENCE_RETURN_IF_ERROR(check_authority(*authority, *inventory));
  const Result<HostKey> key = generate_host_key(*authority, host.name(), host.api_address());
  QFENCE_RETURN_IF_ERROR(key);
  host.set_credentials(key->make_credentials().SerializeAsString());

  const std::string secret = generate_token();
  security_pb::InviteRequest request;
  request.set_proof_hash(hash_token(hash_token(secret)));
  request.set_ttl_ms(to_milliseconds(time_to_live));
  request.mutable_invitation()->set_host_spec(host.SerializeAsString());
  request.mutable_invitation()->set_sealed_key(seal_with_token(secret, key->pem));
  QFENCE_RETURN_IF_ERROR(post_message(client, "/v1/keys/invite", request));
  return encode_ticket(secret, *inventory);
}

Result<std::string> join_cluster(const std::string& token, const std::filesystem::path& directory,
                                 const std::vector<std::string>& daemon_settings,
                                 std::optional<Duration> request_timeout) {
  const Result<security_pb::JoinTicket> ticket = decode_ticket(token);
  QFENCE_RETURN_IF_ERROR(ticket);
  QFENCE_RETURN_IF_ERROR(check_unused_directory(directory));
  ApiClient client({.endpoints = {ticket->endpoints().begin(), ticket->endpoints().end()},
                    .ca_pem = ticket->ca_pem(),
                    .request_timeout = request_timeout},
                   kJoinTimeout);
  const Result<Candidate> candidate = fetch_invitation(client, ticket->secret());
  QFENCE_RETURN_IF_ERROR(candidate);
  const Result<std::string> daemon_config = make_daemon_config(candidate->spec, daemon_settings);
  QFENCE_RETURN_IF_ERROR(daemon_config);
  const Status status =
      commit_membership(client, ticket->secret(), *candidate, directory, *daemon_config);
  if (status || status.error().code == ErrorCode::kUnknownOutcome) {
    // After a failure the daemon starts with an empty directory, or reports the same error.
    std::ignore = create_intact_state(directory);
  }
  QFENCE_RETURN_IF_ERROR(status);
  return candidate->spec.name();
}

}  // namespace qfence

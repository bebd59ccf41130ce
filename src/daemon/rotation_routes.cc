// The steps of a key rotation. Each acts on the key of the host that answers.

#include "core/state/preconditions.h"
#include "daemon/credential_routes.h"
#include "security/member_list.h"
#include "security/message_json.h"

namespace qfence {
namespace {

std::uint32_t get_next_generation(const Keyring& keyring) {
  std::uint32_t generation = 0;
  for (const HostKey& key : keyring.get_own_keys()) {
    generation = std::max(generation, key.id.generation);
  }
  for (const security_pb::PublicKey& key : keyring.get_own_member().credentials().keys()) {
    generation = std::max(generation, key.generation());
  }
  return generation + 1;
}

// The task's commit is refused if the host's keys or the trusted CAs change after this call.
TaskQueue::Task make_commit_task(const CredentialCall& call,
                                 const security_pb::HostCredentials& credentials,
                                 const std::string& host_name) {
  cluster_pb::Command command;
  command.mutable_set_host_credentials()->set_host(host_name);
  command.mutable_set_host_credentials()->set_credentials(credentials.SerializeAsString());
  return [call, command, keys_tag = compute_keys_tag(call.get_state(), host_name)] {
    call.commit_command(command, keys_tag);
  };
}

TaskQueue::Task make_commit_task(const CredentialCall& call,
                                 const security_pb::HostCredentials& credentials) {
  return make_commit_task(call, credentials, call.keys.get_keyring()->get_own_member().name());
}

Status list_keys(const CredentialCall& call) {
  const std::vector<LeaseHostReport>& reports = call.backend.get_published_view().lease->hosts;
  security_pb::KeyInventory inventory;
  inventory.set_ca_pem(call.get_state().get_cluster_credentials());
  for (const Host& host : call.get_state().get_hosts()) {
    const std::size_t index = host.id.get_value();
    security_pb::KeyInventory::Entry& entry = *inventory.add_hosts();
    entry.set_name(host.get_name());
    entry.set_api_address(host.spec->api_address());
    *entry.mutable_credentials() = make_member(host.id, *host.spec).credentials();
    entry.set_is_unreachable(index < reports.size() && reports[index].is_unreachable);
  }
  HttpResponse response{.body = encode_message_json(inventory)};
  response.headers.emplace_back("ETag", compute_keys_tag(call.get_state()));
  call.route_call->respond(std::move(response));
  return {};
}

Status set_trusted_authorities(const CredentialCall& call) {
  const auto document = decode_message_json<security_pb::PemDocument>(call.get_body());
  QFENCE_RETURN_IF_ERROR(document);
  QFENCE_RETURN_IF_ERROR(
      verify_certificate_chain(call.keys.get_keyring()->get_active_key().pem, document->pem()));
  cluster_pb::Command command;
  command.mutable_set_cluster_credentials()->set_credentials(document->pem());
  call.commit_command(std::move(command), call.route_call->request.if_match);
  return {};
}

// The private key stays in memory until its certificate is installed, and never leaves this host.
Status prepare_key(const std::shared_ptr<std::string>& private_key, const CredentialCall& call) {
  *private_key = generate_private_key();
  security_pb::PreparedKey prepared;
  prepared.set_generation(get_next_generation(*call.keys.get_keyring()));
  prepared.set_public_key_pem(extract_public_key(*private_key));
  call.respond_with_message(prepared);
  return {};
}

Status install_key(const std::shared_ptr<std::string>& private_key, const CredentialCall& call) {
  const auto certificate = decode_message_json<security_pb::PemDocument>(call.get_body());
  QFENCE_RETURN_IF_ERROR(certificate);
  const KeyringPointer keyring = call.keys.get_keyring();
  const KeyId expected_id{keyring->get_active_key().id.identity, get_next_generation(*keyring)};
  const Result<HostKey> key = decode_host_key(*private_key + certificate->pem());
  if (private_key->empty() || !key || key->id != expected_id) {
    return make_error(ErrorCode::kConflict,
                      "the certificate is not for the key that this host prepared last");
  }
  QFENCE_RETURN_IF_ERROR(verify_certificate_chain(key->pem, keyring->get_member_list().ca_pem()));
  private_key->clear();
  security_pb::HostCredentials credentials = keyring->get_active_key().make_credentials();
  *credentials.add_keys() = key->get_public_key();
  call.keys.add_own_key(*key, make_commit_task(call, credentials));
  return {};
}

Status activate_newest_key(const CredentialCall& call) {
  security_pb::HostCredentials credentials =
      call.keys.get_keyring()->get_own_member().credentials();
  if (credentials.keys_size() == 2 &&
      credentials.keys(0).generation() < credentials.keys(1).generation()) {
    credentials.mutable_keys()->SwapElements(0, 1);
  }
  make_commit_task(call, credentials)();
  return {};
}

// Until the activation is on disk, a restarted daemon would use the old key.
Status retire_inactive_key(const CredentialCall& call) {
  call.keys.wait_until_stored(
      make_commit_task(call, call.keys.get_keyring()->get_active_key().make_credentials()));
  return {};
}

// Two keys mean an unfinished rotation, so a skipped host lists its only key twice.
Status postpone_rotation(const CredentialCall& call) {
  const Host* host = call.get_state().find_host(call.route_call->name);
  if (host == nullptr) {
    return make_error(ErrorCode::kNotFound, "host {} does not exist", call.route_call->name);
  }
  security_pb::HostCredentials credentials = make_member(host->id, *host->spec).credentials();
  if (credentials.keys_size() != 1) {
    return make_error(ErrorCode::kConflict, "the key rotation of host {} is already unfinished",
                      host->get_name());
  }
  *credentials.add_keys() = credentials.keys(0);
  make_commit_task(call, credentials, host->get_name())();
  return {};
}

}  // namespace

std::vector<CredentialRoute> make_rotation_routes() {
  const auto private_key = std::make_shared<std::string>();
  return {{"GET", "/v1/keys", Access::kReadOnly, list_keys},
          {"POST", "/v1/keys/trust", Access::kAdmin, set_trusted_authorities},
          {"POST", "/v1/keys/prepare", Access::kAdmin, std::bind_front(prepare_key, private_key)},
          {"POST", "/v1/keys/install", Access::kAdmin, std::bind_front(install_key, private_key)},
          {"POST", "/v1/keys/activate", Access::kAdmin, activate_newest_key},
          {"POST", "/v1/keys/retire", Access::kAdmin, retire_inactive_key},
          {"POST", "/v1/keys/postpone/{name}", Access::kAdmin, postpone_rotation}};
}

}  // namespace qfence

#include "cli/setup/credential_client.h"

#include "base/os/files.h"

namespace qfence {

Result<security_pb::KeyInventory> fetch_key_inventory(ApiClient& client) {
  return client.fetch_bytes({.target = "/v1/keys"})
      .and_then(decode_message_json<security_pb::KeyInventory>);
}

Result<std::string> post_message(ApiClient& client, const std::string& target,
                                 const google::protobuf::Message& body) {
  return client.fetch_bytes(
      {"POST", target, encode_message_json(body), generate_idempotency_key()});
}

Result<CertificateAuthority> load_authority(const std::filesystem::path& key_file) {
  constexpr std::size_t kMaxKeyFileBytes = 65536;
  if (key_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this command signs certificates: set ca_key_file in the client "
                      "configuration to the ca.key that `qfence cluster init` wrote");
  }
  return read_file(key_file, kMaxKeyFileBytes)
      .and_then(CertificateAuthority::decode_key_file)
      .map_error([](const Error& error) {
        return Error{ErrorCode::kInvalidArgument, "ca_key_file: " + error.message};
      });
}

Status check_authority(const CertificateAuthority& authority,
                       const security_pb::KeyInventory& inventory) {
  if (inventory.ca_pem().find(authority.get_certificate_pem()) == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "ca_key_file belongs to another cluster, or to a CA that was replaced");
  }
  return {};
}

}  // namespace qfence

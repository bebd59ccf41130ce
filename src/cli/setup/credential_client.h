#pragma once

// Typed calls of the routes under /v1/keys and /v1/join.

#include <filesystem>

#include "cli/client/api_client.h"
#include "security/certificates.h"
#include "security/message_json.h"
#include "security/security.pb.h"

namespace qfence {

// The read is linearizable, so the answering host has applied every earlier change.
Result<security_pb::KeyInventory> fetch_key_inventory(ApiClient& client);

// Returns the response body.
Result<std::string> post_message(ApiClient& client, const std::string& target,
                                 const google::protobuf::Message& body);

// key_file is the client configuration's ca_key_file, possibly empty.
Result<CertificateAuthority> load_authority(const std::filesystem::path& key_file);
// Fails unless the cluster trusts `authority`.
Status check_authority(const CertificateAuthority& authority,
                       const security_pb::KeyInventory& inventory);

}  // namespace qfence

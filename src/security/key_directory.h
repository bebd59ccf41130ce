#pragma once

// A host's keys_directory: members.pb, and host-GENERATION.pem for each private key.

#include <filesystem>

#include "security/keyring.h"

namespace qfence {

Result<KeyringPointer> load_keyring(const std::filesystem::path& directory);

// Creates `directory` if necessary. Deletes the files of keys that are not in own_keys. The
// directory is loadable after a crash at any point.
Status store_keys(const std::filesystem::path& directory, const security_pb::MemberList& members,
                  const std::vector<HostKey>& own_keys);

// Creates `directory` and its parents. Only the owner has access to `directory` itself.
Status create_private_directory(const std::filesystem::path& directory);

}  // namespace qfence

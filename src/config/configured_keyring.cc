#include "config/configured_keyring.h"

#include "security/key_directory.h"

namespace qfence {

Result<KeyringPointer> load_configured_keyring(const DaemonConfig& config) {
  Result<KeyringPointer> keyring = load_keyring(config.keys_directory);
  QFENCE_RETURN_IF_ERROR(keyring);
  const security_pb::Member& self = (*keyring)->get_own_member();
  if (std::cmp_not_equal(config.listen_addresses.size(), self.addresses_size())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "listen has {} addresses; host {} needs one for each of its links: {}",
                      config.listen_addresses.size(), self.name(),
                      fmt::join(self.addresses(), ", "));
  }
  return keyring;
}

}  // namespace qfence

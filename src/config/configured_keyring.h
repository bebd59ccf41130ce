#pragma once

#include "config/daemon_config.h"
#include "security/keyring.h"

namespace qfence {

// Loads config.keys_directory, and checks that `config` has a listen address for each link.
Result<KeyringPointer> load_configured_keyring(const DaemonConfig& config);

}  // namespace qfence

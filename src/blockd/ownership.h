#pragma once

#include <string>

#include "formats/nbd/export_name.h"

namespace qfence::blockd {

// How a client relates to the owner of its disk.
enum class Claim { kOwner, kNewerEpoch, kStaleEpoch, kSecondInstance };

inline std::string get_instance(const nbd::ExportName& name) {
  return name.instance.empty() ? name.disk + "." + name.host + "." + std::to_string(name.epoch)
                               : name.instance;
}

// A disk that was never owned has owner.epoch == 0.
inline Claim classify_claim(const nbd::ExportName& owner, const nbd::ExportName& client) {
  if (client.epoch != owner.epoch) {
    return client.epoch > owner.epoch ? Claim::kNewerEpoch : Claim::kStaleEpoch;
  }
  const bool is_owner = client.host == owner.host && get_instance(client) == get_instance(owner);
  return is_owner ? Claim::kOwner : Claim::kSecondInstance;
}

}  // namespace qfence::blockd

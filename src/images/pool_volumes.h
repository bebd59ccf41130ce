#pragma once

// libvirt knows only the volumes that a pool had at its latest refresh, and cannot be called from
// its hook. A pool's definition gives the path of any volume.

#include <filesystem>
#include <string>

namespace qfence {

struct PoolVolume {
  std::string pool;
  std::string name;
};

// `identity` is "volume:POOL/NAME".
PoolVolume parse_volume_identity(const std::string& identity);

// pid_directory is that of libvirt's QEMU driver. Returns an empty string if this host lacks the
// pool, or if the pool's type does not determine the path. Does not access the pool's storage.
std::string derive_volume_path(const std::filesystem::path& pid_directory,
                               const std::string& identity,
                               const std::filesystem::path& sysfs_root = "/sys");

}  // namespace qfence

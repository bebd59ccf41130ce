#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <set>

namespace qfence {

// The file or block device to which a path leads on this host.
struct StorageObject {
  dev_t device = 0;  // The block device itself, or a file's file system.
  ino_t inode = 0;   // 0 for a block device.
  // Of a block device: the result of list_lower_devices().
  std::set<dev_t> lower_devices;

  bool overlaps(const StorageObject& other) const;
};

// Returns nullopt if `path` cannot be resolved. Blocks for as long as its file system does.
std::optional<StorageObject> find_storage_object(const std::filesystem::path& path);

// Returns the devices that hold the data of the block device at sysfs_directory: the disk of a
// partition, and the members of a logical volume, multipath device or RAID, transitively.
std::set<dev_t> list_lower_devices(const std::filesystem::path& sysfs_directory);

}  // namespace qfence

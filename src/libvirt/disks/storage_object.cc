#include "libvirt/disks/storage_object.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <vector>

namespace qfence {
namespace {

// Returns the sysfs directories of the devices directly below the one at `directory`.
std::vector<std::filesystem::path> list_lower_directories(const std::filesystem::path& directory) {
  std::error_code error;
  if (std::filesystem::exists(directory / "partition", error)) {
    return {directory / ".."};
  }
  return {std::filesystem::directory_iterator(directory / "slaves", error),
          std::filesystem::directory_iterator()};
}

std::optional<dev_t> read_device_number(const std::filesystem::path& directory) {
  unsigned int major_number = 0;
  unsigned int minor_number = 0;
  char separator = 0;
  if (std::ifstream(directory / "dev") >> major_number >> separator >> minor_number) {
    return makedev(major_number, minor_number);
  }
  return std::nullopt;
}

}  // namespace

bool StorageObject::overlaps(const StorageObject& other) const {
  return inode == other.inode && (device == other.device || lower_devices.contains(other.device) ||
                                  other.lower_devices.contains(device));
}

std::optional<StorageObject> find_storage_object(const std::filesystem::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) {
    return std::nullopt;
  }
  if (!S_ISBLK(status.st_mode)) {
    return StorageObject{.device = status.st_dev, .inode = status.st_ino};
  }
  return StorageObject{.device = status.st_rdev,
                       .lower_devices = list_lower_devices(fmt::format(
                           "/sys/dev/block/{}:{}", major(status.st_rdev), minor(status.st_rdev)))};
}

std::set<dev_t> list_lower_devices(const std::filesystem::path& sysfs_directory) {
  std::set<dev_t> devices;
  std::vector<std::filesystem::path> directories{sysfs_directory};
  for (std::size_t index = 0; index < directories.size(); ++index) {
    for (const std::filesystem::path& lower : list_lower_directories(directories[index])) {
      if (const auto device = read_device_number(lower); device && devices.insert(*device).second) {
        directories.push_back(lower);
      }
    }
  }
  return devices;
}

}  // namespace qfence

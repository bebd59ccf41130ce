#pragma once

#include <filesystem>
#include <string>

#include "core/storage/image.pb.h"

namespace qfence {

// Distinguishes this machine from every other one, and from its own earlier boots.
const std::string& get_boot_id();

// Sets the keys of facts.image, is_local and is_san_device, from the sysfs directory of its block
// device. Does not access that device.
void set_device_keys(const std::filesystem::path& sysfs_directory, storage_pb::ImageFacts& facts);

}  // namespace qfence

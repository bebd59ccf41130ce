#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "core/storage/image.pb.h"

namespace qfence {

// Resolves the images that an unmanaged domain can write, as a VM's are resolved. One whose storage
// fails, or does not answer within 2 s, has only its source.
std::vector<storage_pb::ImageFacts> resolve_domain_images(
    const std::string& domain_name, const std::string& xml,
    const std::filesystem::path& pid_directory);

}  // namespace qfence

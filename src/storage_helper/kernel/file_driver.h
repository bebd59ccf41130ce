#pragma once

#include <filesystem>
#include <optional>

#include "storage_helper/driver.h"

namespace qfence {

// Reads the first block of a file or device from the storage itself, not from the page cache.
// Returns nullopt if `path` does not exist.
Result<std::optional<std::string>> read_first_block(const std::filesystem::path& path);

// The types NFS and SHARED.
std::unique_ptr<StorageDriver> make_file_driver(const cluster_pb::DatastoreSpec& spec);

}  // namespace qfence

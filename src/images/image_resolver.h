#pragma once

// Identifies a file, a block device or a pool's volume. Every function blocks while its storage
// hangs, and touches no other storage.

#include <filesystem>

#include "base/result.h"
#include "core/storage/image.pb.h"

namespace qfence {

// Returns the canonical path of the query's source, or an empty one if this host knows none.
std::filesystem::path locate_image(const storage_pb::ImageQuery& query);

// Sets ImageFacts.image, is_missing, label and children. Fails with kSystem if the storage does.
Result<storage_pb::ImageFacts> resolve_image(const storage_pb::ImageQuery& query);

}  // namespace qfence

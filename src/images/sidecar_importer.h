#pragma once

// Reads the files that releases up to 0.6.0 left beside an image. A label replaces them.

#include <filesystem>
#include <optional>

#include "base/result.h"
#include "core/storage/image.pb.h"

namespace qfence {

inline constexpr const char* kOwnerRecordDirectory = ".qfence-disks/.owners";

// Returns the label that those files amount to for query.vm, or nullopt if they say nothing. `file`
// is the canonical path of `image`. Blocks while the storage hangs.
Result<std::optional<storage_pb::ImageLabel>> import_sidecars(
    const storage_pb::ImageQuery& query, const cluster_pb::ResolvedImage& image,
    const std::filesystem::path& file);

}  // namespace qfence

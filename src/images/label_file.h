#pragma once

// The label of DIRECTORY/NAME is the file DIRECTORY/.qfence/images/NAME. `image` is a canonical
// path. Every function blocks while the storage hangs.

#include <filesystem>
#include <optional>
#include <string>
#include <unordered_set>

#include "base/result.h"
#include "core/storage/image.pb.h"

namespace qfence {

// Returns nullopt if there is none, and an empty label if it is damaged.
Result<std::optional<storage_pb::ImageLabel>> read_label_file(const std::filesystem::path& image);
// Where root is squashed, these two act as the owner of the image or of its directory.
bool can_write_label_file(const std::filesystem::path& image);
// Returns false if it could only leave the earlier label empty.
Result<bool> write_label_file(const std::filesystem::path& image,
                              const storage_pb::ImageLabel& label);

// The names of the files in `directory` that a VM has or had, also under an earlier release.
std::unordered_set<std::string> list_labeled_files(const std::filesystem::path& directory);

}  // namespace qfence

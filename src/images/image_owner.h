#pragma once

// An owner record names the VM that last wrote an image file. It lies beside that file, so it is
// found under every path of the image, and without the cluster's state. Every function blocks while
// the storage hangs.

#include <filesystem>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/result.h"

namespace qfence {

struct ImageOwner {
  std::string vm_name;
  Epoch epoch;  // Of the instance that wrote the record. Later ones leave it unchanged.
  bool is_backing =
      false;  // The VM was the first to use the image below an overlay since that write.
};

// Resolves the symbolic links in `image`.
std::filesystem::path get_owner_record_path(const std::filesystem::path& image);
// Returns nullopt if the image has no readable record.
std::optional<ImageOwner> read_image_owner(const std::filesystem::path& image);
Status write_image_owner(const std::filesystem::path& image, const ImageOwner& owner);

}  // namespace qfence

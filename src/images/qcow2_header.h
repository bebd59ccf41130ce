#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace qfence {

// The other images that a qcow2 image needs. An absent one is empty.
struct Qcow2Header {
  std::string backing_file;
  std::string backing_format;
  std::string data_file;
};

// Returns an empty header if `image` is no qcow2 image, or if neither root nor its owner may read
// it. Blocks while the storage hangs.
Result<Qcow2Header> read_qcow2_header(const std::filesystem::path& image);

}  // namespace qfence

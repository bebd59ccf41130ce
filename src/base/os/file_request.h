#pragma once

#include <filesystem>

#include "base/time.h"

namespace qfence {

// Creates a file in `directory`, once that exists. Returns whether another process has acknowledged
// the request, by deleting the file, within `timeout`.
bool submit_file_request(const std::filesystem::path& directory, Duration timeout);

}  // namespace qfence

#pragma once

#include <string>

#include "base/result.h"

namespace qfence {

// Returns "SIZE/HASH" of the whole file, whichever of its zero blocks are holes. Only the first
// call for each version of a file reads it: the result is kept in memory, and in an extended
// attribute if the file system permits. Thread-safe.
Result<std::string> obtain_content_digest(const std::string& path);

}  // namespace qfence

#pragma once

#include <filesystem>

#include "base/result.h"

namespace qfence {

// Allocates reserve_bytes for the file `path`, and overwrites and synchronizes its first byte.
// Fails if that fails or if the file system is nearly full; the file then keeps what it has.
Status renew_space_reserve(const std::filesystem::path& path, std::size_t reserve_bytes);

}  // namespace qfence

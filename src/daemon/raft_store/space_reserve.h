#pragma once

#include <filesystem>
#include <functional>

#include "base/result.h"

namespace qfence {

// Overwrites and synchronizes the first byte of the reserve. It may run on any thread.
using DiskTest = std::function<Status()>;

// Allocates reserve_bytes for the file `path`. Fails if the file system is nearly full; the file
// then keeps what it has.
Result<DiskTest> renew_space_reserve(const std::filesystem::path& path, std::size_t reserve_bytes);

}  // namespace qfence

#pragma once

// A file beside the backups holds the epoch floor of the latest restore. The next restore starts
// above it, whatever the clock shows.

#include <cstdint>
#include <filesystem>

#include "base/result.h"

namespace qfence {

// Returns 0 if no backup in the directory of backup_path was restored.
Result<std::uint64_t> read_epoch_floor(const std::filesystem::path& backup_path);
Status write_epoch_floor(const std::filesystem::path& backup_path, std::uint64_t epoch_floor);

}  // namespace qfence

#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"

namespace qfence {

inline constexpr std::size_t kBlockBytes = 4096;

// Uncached access to a volume. Offsets and sizes are multiples of kBlockBytes.
class BlockDevice {
 public:
  virtual ~BlockDevice() = default;
  virtual Result<std::string> read_bytes(std::uint64_t offset, std::size_t size) = 0;
  // The block is durable once this has succeeded. After an error it may be written at any time.
  virtual Status write_block(std::uint64_t offset, const std::string& block) = 0;
};

// Uses the kernel's paths. `flags` are further ones of open(2).
Result<std::unique_ptr<BlockDevice>> open_block_device(const std::filesystem::path& path,
                                                       int flags);

}  // namespace qfence

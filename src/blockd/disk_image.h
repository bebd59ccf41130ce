#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string_view>

#include "base/os/file_descriptor.h"
#include "base/result.h"

namespace qfence::blockd {

// An open raw image. Its methods may run concurrently.
class DiskImage {
 public:
  // Creates a sparse image of default_size bytes if the file is absent or empty.
  static Result<std::shared_ptr<DiskImage>> open_image(const std::filesystem::path& path,
                                                       std::uint64_t default_size);

  std::uint64_t get_size() const { return size_; }
  // Whether detect_replacement has found the file deleted or replaced, so that no write to it
  // lasts.
  bool is_replaced() const { return is_replaced_; }
  // Reads the directory, and returns is_replaced().
  bool detect_replacement();

  // Precondition of the reads and writes: the range lies within the image.
  // Returns false, without waiting for the device, unless the whole range is in the page cache.
  bool read_cached_range(std::uint64_t offset, std::span<char> buffer) const;
  Status read_range(std::uint64_t offset, std::span<char> buffer) const;
  // Returns an NBD error value.
  std::uint32_t write_range(std::uint64_t offset, std::string_view data) const;
  Status flush_data() const;

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
  std::atomic<bool> is_replaced_ = false;
  std::uint64_t size_ = 0;
};

}  // namespace qfence::blockd

#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/os/file_descriptor.h"
#include "base/result.h"
#include "formats/nbd/export_name.h"

namespace qfence::blockd {

// The CSV record of every open, write and close; docs/block-service.md defines the columns.
class WriterLog {
 public:
  // Appends to an existing log, after removing a last row that a crash left incomplete.
  // A regular file that reaches max_bytes replaces PATH.1; 0 disables that rotation.
  Status open_file(const std::filesystem::path& path, std::uint64_t max_bytes);
  // Buffers one row with the current time, unless `client` is read-only.
  void append_row(std::string_view operation, const nbd::ExportName& client, bool is_accepted,
                  std::uint64_t offset = 0, std::string_view data = {});
  // Hands the buffered rows to the kernel. Must precede the replies to their requests.
  Status flush_rows();

 private:
  Status rotate_file();

  std::filesystem::path path_;
  std::uint64_t max_bytes_ = 0;
  FileDescriptor file_;
  std::string buffer_;
};

}  // namespace qfence::blockd

#pragma once

// raft.end: how much of raft.log is durable. A record is acknowledged only once this file covers
// it, so a log that ends earlier is damaged, and not merely torn by a power loss.

#include <filesystem>
#include <optional>

#include "base/os/file_descriptor.h"
#include "base/result.h"

namespace qfence {

struct LogEnd {
  std::uint64_t log_id = 0;
  std::size_t offset = 0;
};

class LogEndFile {
 public:
  // Opens or creates the file beside log_path.
  static Result<LogEndFile> open_file(const std::filesystem::path& log_path);

  // Unset if the file is new or damaged.
  const std::optional<LogEnd>& get_end() const { return end_; }
  // One write and one fdatasync. A torn write leaves the previous value.
  Status write_end(LogEnd end);

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
  std::uint64_t sequence_ = 0;
  std::optional<LogEnd> end_;
};

}  // namespace qfence

#pragma once

// raft.end: how much of raft.log is durable, and a copy of the record that follows. A record is
// acknowledged only once this file covers or holds it. So a log that ends earlier is damaged, and
// not merely torn by a power loss.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/os/file_descriptor.h"
#include "base/result.h"

namespace qfence {

struct LogEnd {
  std::uint64_t log_id = 0;
  std::size_t offset = 0;

  bool operator==(const LogEnd&) const = default;
};

class LogEndFile {
 public:
  static constexpr std::size_t kMaxRecordBytes = std::size_t{128} << 10;

  // Opens or creates the file beside log_path.
  static Result<LogEndFile> open_file(const std::filesystem::path& log_path);

  // Unset if the file is new or damaged.
  const std::optional<LogEnd>& get_end() const { return end_; }
  // One fdatasync. A torn write leaves the previous end and the previous record. next_record has at
  // most kMaxRecordBytes.
  Status write_end(LogEnd end, std::string_view next_record = {});
  // Each element starts with a record, unless that is torn, and has arbitrary bytes after it.
  Result<std::vector<std::string>> read_record_copies() const;

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
  std::uint64_t sequence_ = 0;
  std::optional<LogEnd> end_;
};

}  // namespace qfence

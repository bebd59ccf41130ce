#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/os/background_writer.h"
#include "base/os/file_descriptor.h"

namespace qfence {

// A lease log that loses no row to SIGKILL and never waits for the disk. Each row goes at once to a
// pending log on tmpfs, from which the lab restores the last batch.
class BatchedLeaseLog {
 public:
  static Result<std::unique_ptr<BatchedLeaseLog>> open_logs(
      const std::filesystem::path& path, const std::filesystem::path& pending_path);

  void append_row(const std::string& row);
  void submit_batch();

 private:
  FileDescriptor log_;
  FileDescriptor pending_log_;
  std::string rows_;  // In pending_log_, and not yet submitted.
  MonotonicTime next_batch_time_;
  BackgroundWriter writer_;
};

}  // namespace qfence

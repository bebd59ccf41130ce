#pragma once

// raft.log: the batches since the last checkpoint. See docs/internals/replication.md.

#include <filesystem>
#include <memory>

#include "base/os/file_descriptor.h"
#include "base/os/thread_pool.h"
#include "base/result.h"
#include "core/raft/stored_state.h"
#include "daemon/raft_store/log_end_file.h"
#include "daemon/raft_store/state_files.h"

namespace qfence {

// Random, and new after each checkpoint. It distinguishes current records from overwritten ones.
using BatchLogId = StrongId<struct BatchLogIdTag>;

class BatchLogWriter {
 public:
  // Creates the file durably if it is missing. Its records stay readable until the first append.
  static Result<BatchLogWriter> open_file(const std::filesystem::path& path);

  BatchLogId get_id() const { return id_; }
  // False if `batch` has a snapshot or a feature version, or would exceed the size limit of the
  // file.
  bool can_append(const WriteBatch& batch) const;
  // Synchronizes the record and raft.end, both at once unless the record is large. After a failure,
  // the writer must not be used again.
  Status append_batch(const WriteBatch& batch);

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
  LogEndFile end_file_;
  std::unique_ptr<ThreadPool> end_thread_ = std::make_unique<ThreadPool>(kDiskThreadName, 1);
  BatchLogId id_;
  std::size_t offset_ = 0;
  std::size_t file_size_ = 0;
};

// Restores a torn last record from raft.end, or ignores it. Fails with kCorruptData if the file is
// missing or a record that was durable is damaged. Releases before 0.6.0 wrote no raft.end, so
// their logs lack has_end_file.
Result<std::vector<WriteBatch>> read_batch_log(const std::filesystem::path& path, BatchLogId id,
                                               bool has_end_file);

}  // namespace qfence

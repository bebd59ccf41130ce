#include "watchdog/batched_lease_log.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <tuple>

#include "base/os/clock.h"
#include "base/os/files.h"

namespace qfence {

Result<std::unique_ptr<BatchedLeaseLog>> BatchedLeaseLog::open_logs(
    const std::filesystem::path& path, const std::filesystem::path& pending_path) {
  constexpr int kFlags = O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC;
  auto log = std::make_unique<BatchedLeaseLog>();
  log->log_.reset(::open(path.c_str(), kFlags, 0644));
  log->pending_log_.reset(::open(pending_path.c_str(), kFlags, 0644));
  struct statfs file_system{};
  if (!log->log_.is_open() || ::fstatfs(log->pending_log_.get(), &file_system) != 0) {
    return make_errno_error(fmt::format("open {} and {}", path.string(), pending_path.string()));
  }
  if (file_system.f_type != TMPFS_MAGIC) {
    return make_error(ErrorCode::kInvalidArgument, "--pending-lease-log {} is not on tmpfs",
                      pending_path.string());
  }
  return log;
}

void BatchedLeaseLog::append_row(const std::string& row) {
  constexpr Duration kBatchInterval = 2s;
  if (rows_.empty() && writer_.is_idle()) {
    std::ignore = ::ftruncate(pending_log_.get(), 0);
  }
  rows_ += row;
  const MonotonicTime now = read_monotonic_time();
  if (!write_all(pending_log_.get(), row) || now >= next_batch_time_) {
    next_batch_time_ = now + kBatchInterval;
    submit_batch();
  }
}

void BatchedLeaseLog::submit_batch() {
  if (!rows_.empty()) {
    writer_.submit_write(
        [this, rows = std::exchange(rows_, {})] { return write_all(log_.get(), rows); });
  }
}

}  // namespace qfence

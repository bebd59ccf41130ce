#include "daemon/raft_store/state_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/os/files.h"

namespace qfence {

Result<FileDescriptor> open_private_file(const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    return make_errno_error("open " + path.string());
  }
  return file;
}

Result<FileDescriptor> lock_state_directory(const std::filesystem::path& directory) {
  // SQLite synchronizes the directory of the database, but not that directory's own entry.
  QFENCE_RETURN_IF_ERROR(create_durable_directory(directory));
  Result<FileDescriptor> lock = open_private_file(directory / "raft.lock");
  if (lock && ::flock(lock->get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kConflict,
                      "cannot lock state directory {}: another process is using it",
                      directory.string());
  }
  return lock;
}

Status write_at_offset(const FileDescriptor& file, const std::filesystem::path& path,
                       std::size_t offset, std::string_view bytes) {
  errno = ENOSPC;  // A short write sets no error.
  if (::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) !=
      std::ssize(bytes)) {
    return make_errno_error("write " + path.string());
  }
  return {};
}

Status write_durably(const FileDescriptor& file, const std::filesystem::path& path,
                     std::size_t offset, std::string_view bytes) {
  QFENCE_RETURN_IF_ERROR(write_at_offset(file, path, offset, bytes));
  return ::fdatasync(file.get()) == 0 ? Status() : make_errno_error("write " + path.string());
}

// A killed process leaves dirty pages. A failed fsync leaves clean pages that the disk lacks.
Status flush_and_evict_file(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) {
    return errno == ENOENT ? Status() : make_errno_error("open " + path.string());
  }
  if (::fdatasync(file.get()) != 0) {
    return make_errno_error("synchronize " + path.string());
  }
  errno = ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return errno == 0 ? Status() : make_errno_error("evict the cached pages of " + path.string());
}

Result<std::string> read_file_identity(const std::filesystem::path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    return make_errno_error("read the status of " + path.string());
  }
  return fmt::format("{} {}.{:09}", status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

// The database goes first: without its write-ahead log it would look intact but stale, whereas
// both logs are ignored if they have no database.
Status rename_corrupt_files(const std::filesystem::path& directory) {
  for (const auto& [source, target] : {std::pair{"raft.db", "raft.db.corrupt"},
                                       {"raft.db-wal", "raft.db.corrupt-wal"},
                                       {"raft.log", "raft.log.corrupt"}}) {
    if (::rename((directory / source).c_str(), (directory / target).c_str()) != 0 &&
        errno != ENOENT) {
      return make_errno_error("rename " + (directory / source).string());
    }
  }
  return {};
}

}  // namespace qfence

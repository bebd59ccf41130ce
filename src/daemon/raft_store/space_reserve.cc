#include "daemon/raft_store/space_reserve.h"

#include <fcntl.h>
#include <sys/statvfs.h>

#include <memory>

#include "base/os/files.h"
#include "daemon/raft_store/state_files.h"

namespace qfence {

Result<DiskTest> renew_space_reserve(const std::filesystem::path& path, std::size_t reserve_bytes) {
  constexpr std::size_t kMinFreeBytes = std::size_t{4} << 20;
  struct statvfs file_system{};
  if (::statvfs(path.parent_path().c_str(), &file_system) != 0) {
    return make_errno_error("read the free space of " + path.parent_path().string());
  }
  if (const std::size_t free_bytes = file_system.f_bavail * file_system.f_frsize;
      free_bytes < kMinFreeBytes + reserve_bytes) {
    return make_error(ErrorCode::kSystem, "the file system of {} is full: {} KiB are free",
                      path.parent_path().string(), free_bytes >> 10);
  }
  Result<FileDescriptor> file = open_private_file(path);
  QFENCE_RETURN_IF_ERROR(file);
  // Without fallocate, as on a copy-on-write file system, the write still tests the disk.
  ::fallocate(file->get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(reserve_bytes));
  return [file = std::make_shared<FileDescriptor>(std::move(*file)), path] {
    return write_durably(*file, path, 0, "\n");
  };
}

}  // namespace qfence

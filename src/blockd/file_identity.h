#pragma once

#include <sys/stat.h>

#include <filesystem>

namespace qfence::blockd {

// Whether `path` still names the open file `descriptor`. False if that cannot be determined.
inline bool is_file_at_path(int descriptor, const std::filesystem::path& path) {
  struct stat open_status{};
  struct stat path_status{};
  return ::fstat(descriptor, &open_status) == 0 && ::stat(path.c_str(), &path_status) == 0 &&
         open_status.st_dev == path_status.st_dev && open_status.st_ino == path_status.st_ino;
}

}  // namespace qfence::blockd

#include "images/image_access.h"

#include <fcntl.h>
#include <sys/fsuid.h>

#include "base/os/files.h"

namespace qfence {
namespace {

// The NFS client requests no delegation for an open with O_DIRECT.
FileDescriptor open_without_delegation(const std::string& path, int flags) {
  FileDescriptor file(::open(path.c_str(), flags | O_DIRECT | O_CLOEXEC));
  if (file.is_open() ? ::fcntl(file.get(), F_SETFL, flags) != 0 : errno == EINVAL) {
    file.reset(::open(path.c_str(), flags | O_CLOEXEC));
  }
  return file;
}

}  // namespace

bool call_as_user(uid_t user, gid_t group, const std::function<bool()>& function) {
  const auto previous_group = static_cast<gid_t>(::setfsgid(group));
  const auto previous_user = static_cast<uid_t>(::setfsuid(user));
  const bool has_succeeded = function();
  ::setfsuid(previous_user);
  ::setfsgid(previous_group);
  return has_succeeded;
}

bool call_with_owner_fallback(const std::filesystem::path& path,
                              const std::function<bool()>& function) {
  // stat() caches the name. An NFS open of an uncached name that waits for a delegation's recall
  // blocks every listing of its directory on this host.
  struct stat owner{};
  std::filesystem::path visible_path = path;
  while (::stat(visible_path.c_str(), &owner) != 0 && visible_path.has_relative_path()) {
    visible_path = visible_path.parent_path();
  }
  return function() || (errno == EACCES && call_as_user(owner.st_uid, owner.st_gid, function));
}

FileDescriptor open_image(const std::string& path, int flags) {
  FileDescriptor file;
  call_with_owner_fallback(path, [&] {
    file = open_without_delegation(path, flags);
    return file.is_open();
  });
  return file;
}

Result<std::optional<std::string>> read_small_file(const std::filesystem::path& path) {
  constexpr off_t kMaxBytes = 1 << 20;
  const FileDescriptor file = open_image(path, O_RDONLY | O_NONBLOCK);
  if (!file.is_open() &&
      (errno == ENOENT || errno == ENOTDIR || errno == ENAMETOOLONG || errno == EACCES)) {
    return std::nullopt;
  }
  struct stat status{};
  if (!file.is_open() || ::fstat(file.get(), &status) != 0) {
    return make_errno_error("read " + path.string());
  }
  std::string content(S_ISREG(status.st_mode) ? std::min(status.st_size, kMaxBytes) : 0, '\0');
  const ssize_t size = content.empty() ? 0 : ::pread(file.get(), content.data(), content.size(), 0);
  if (size < 0) {
    return make_errno_error("read " + path.string());
  }
  return content.substr(0, size);
}

Result<std::optional<struct stat>> find_file_status(const std::filesystem::path& path) {
  struct stat status{};
  if (call_with_owner_fallback(path, [&] { return ::stat(path.c_str(), &status) == 0; })) {
    return status;
  }
  if (errno == ENOENT || errno == ENOTDIR || errno == ENAMETOOLONG) {
    return std::nullopt;
  }
  return make_errno_error("look up " + path.string());
}

}  // namespace qfence

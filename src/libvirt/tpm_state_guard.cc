#include "libvirt/tpm_state_guard.h"

#include <fcntl.h>
#include <sys/fsuid.h>
#include <unistd.h>

#include "base/os/files.h"
#include "base/os/threads.h"
#include "libvirt/image_access.h"

namespace qfence {

void TpmStateGuard::check_state() {
  constexpr off_t kMaxStateBytes = 1 << 20;
  for (const char* name : {"tpm2-00.permall", "tpm-00.permall"}) {
    const std::filesystem::path path = directory_ / name;
    const FileDescriptor file = open_image(path, O_RDONLY);
    if (!file.is_open() && errno == ENOENT && path == state_path_) {
      restore_state();
    }
    struct stat status{};
    if (::fstat(file.get(), &status) != 0 || status.st_size == 0 ||
        status.st_size > kMaxStateBytes) {
      continue;
    }
    std::string state(status.st_size, '\0');
    if (::pread(file.get(), state.data(), state.size(), 0) == status.st_size) {
      state_path_ = path;
      state_status_ = status;
      state_ = std::move(state);
    }
  }
}

// The next check_state() repeats this after any failure.
void TpmStateGuard::restore_state() const {
  ::mkdir(directory_.parent_path().c_str(), 0711);
  ::mkdir(directory_.c_str(), 0700);
  std::ignore = ::chown(directory_.c_str(), state_status_.st_uid, state_status_.st_gid);
  // The file system ids belong to this thread alone.
  const auto group = static_cast<gid_t>(::setfsgid(state_status_.st_gid));
  const auto user = static_cast<uid_t>(::setfsuid(state_status_.st_uid));
  // Unlike a rename, link() does not replace a newer state that swtpm has written meanwhile.
  const std::filesystem::path copy_path = directory_ / ".qfence-restored";
  if (write_file_atomically(copy_path, state_, state_status_.st_mode & ACCESSPERMS)) {
    std::ignore = ::link(copy_path.c_str(), state_path_.c_str());
    ::unlink(copy_path.c_str());
    std::ignore = synchronize_path(directory_);
  }
  ::setfsuid(user);
  ::setfsgid(group);
}

void start_tpm_state_guard(const std::filesystem::path& directory) {
  constexpr Duration kCheckInterval = 1s;
  start_thread("tpm-guard", [=](const std::stop_token& stop_token) {
    TpmStateGuard guard(directory);
    guard.check_state();
    while (sleep_unless_stopped(stop_token, kCheckInterval)) {
      guard.check_state();
    }
  }).detach();
}

}  // namespace qfence

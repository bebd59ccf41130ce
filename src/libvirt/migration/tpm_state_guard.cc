#include "libvirt/migration/tpm_state_guard.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <map>
#include <sstream>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/task_queue.h"
#include "base/os/threads.h"
#include "images/image_access.h"
#include "libvirt/devices/domain_status.h"

namespace qfence {
namespace {

constexpr std::array kTpmStateNames{"tpm2-00.permall", "tpm-00.permall"};

// The file or directory that libvirt deletes.
std::filesystem::path get_deleted_path(const TpmLocation& location) {
  return location.kind == TpmLocation::Kind::kDefault ? location.path.parent_path() : location.path;
}

std::filesystem::path get_saved_state_path(const TpmLocation& location, const std::string& name) {
  const std::filesystem::path deleted_path = get_deleted_path(location);
  return deleted_path.parent_path() /
         fmt::format(".qfence-{}-{}", deleted_path.filename().string(), name);
}

// swtpm maps a single state file, and goes on writing it after its deletion. So its copy is a hard
// link. Returns false if the state is missing although it has one.
bool link_state_file(const TpmLocation& location) {
  const std::filesystem::path saved_path = get_saved_state_path(location, "link");
  const auto create_link = [&](const std::filesystem::path& from, const std::filesystem::path& to) {
    return call_with_owner_fallback(
        from, [&] { return ::link(from.c_str(), to.c_str()) == 0 || errno == EEXIST; });
  };
  const auto state = find_file_status(location.path);
  const auto saved = find_file_status(saved_path);
  if (!state || !saved) {
    return false;
  }
  if (!*state) {
    return !*saved || create_link(saved_path, location.path);
  }
  if (S_ISREG((*state)->st_mode) && (!*saved || (*saved)->st_ino != (*state)->st_ino)) {
    call_with_owner_fallback(saved_path, [&] { return ::unlink(saved_path.c_str()) == 0; });
    create_link(location.path, saved_path);
  }
  return true;
}

tl::unexpected<Error> make_missing_state_error(const std::filesystem::path& path,
                                               const std::filesystem::path& saved_path) {
  return make_error(ErrorCode::kConflict,
                    "the TPM state {} is missing, and cannot be restored; copy {} there, or "
                    "delete that file to get a new TPM",
                    path.string(), saved_path.string());
}

// Returns an empty string if `file` has no readable state.
std::string read_tpm_state(const FileDescriptor& file, struct stat& status) {
  constexpr off_t kMaxStateBytes = 1 << 20;
  if (::fstat(file.get(), &status) != 0 || status.st_size > kMaxStateBytes) {
    return {};
  }
  std::string state(status.st_size, '\0');
  return ::pread(file.get(), state.data(), state.size(), 0) == status.st_size ? state : "";
}

// `status` has the file's owner and mode. Returns whether `path` exists afterwards.
bool create_tpm_state(const TpmLocation& location, const std::filesystem::path& path,
                      const std::string& state, const struct stat& status) {
  const std::filesystem::path& directory = location.path;
  call_with_owner_fallback(get_deleted_path(location).parent_path(), [&] {
    ::mkdir(directory.parent_path().c_str(), 0711);
    return ::mkdir(directory.c_str(), 0700) == 0;
  });
  std::ignore = ::chown(directory.c_str(), status.st_uid, status.st_gid);
  return call_as_user(status.st_uid, status.st_gid, [&] {
    // Unlike a rename, link() does not replace a newer state that swtpm has written meanwhile.
    const std::filesystem::path copy_path = directory / ".qfence-restored";
    const bool is_linked = write_file_atomically(copy_path, state, status.st_mode & ACCESSPERMS) &&
                           (::link(copy_path.c_str(), path.c_str()) == 0 || errno == EEXIST);
    ::unlink(copy_path.c_str());
    std::ignore = synchronize_path(directory);
    return is_linked;
  });
}

bool save_tpm_state(const std::filesystem::path& path, const std::string& state,
                    const struct stat& status) {
  return call_with_owner_fallback(path.parent_path(), [&] {
    if (!write_file_atomically(path, state)) {
      return false;
    }
    std::ignore = ::chown(path.c_str(), status.st_uid, status.st_gid);
    return true;
  });
}

Status restore_state_file(const TpmLocation& location, const char* name) {
  const std::filesystem::path path = location.path / name;
  const std::filesystem::path saved_path = get_saved_state_path(location, name);
  if (find_file_status(path).value_or(std::nullopt)) {
    return {};
  }
  const auto lookup = find_file_status(saved_path);
  QFENCE_RETURN_IF_ERROR(lookup);
  if (!*lookup) {
    return {};
  }
  struct stat status{};
  const std::string state = read_tpm_state(open_image(saved_path, O_RDONLY), status);
  return !state.empty() && create_tpm_state(location, path, state, status)
             ? Status()
             : make_missing_state_error(path, saved_path);
}

}  // namespace

TpmStateGuard::TpmStateGuard(TpmLocation location)
    : location_(std::move(location)), changes_(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {}

bool TpmStateGuard::wait_for_change(Duration timeout) const {
  return !wait_until_readable({changes_.get()}, read_monotonic_time() + timeout).empty();
}

// The next call repeats any step that fails.
void TpmStateGuard::check_state() {
  if (location_.kind == TpmLocation::Kind::kFile) {
    link_state_file(location_);
    return;
  }
  // swtpm renames each new state into its directory, which a restoration creates anew.
  for (std::array<char, 4096> events{}; ::read(changes_.get(), events.data(), events.size()) > 0;) {
  }
  call_with_owner_fallback(location_.path, [&] {
    return ::inotify_add_watch(changes_.get(), location_.path.c_str(),
                               IN_MOVED_TO | IN_DELETE_SELF) >= 0;
  });
  for (const char* name : kTpmStateNames) {
    const std::filesystem::path path = location_.path / name;
    const FileDescriptor file = open_image(path, O_RDONLY);
    if (!file.is_open() && errno == ENOENT && path == state_path_) {
      create_tpm_state(location_, path, state_, state_status_);
    }
    struct stat status{};
    if (std::string state = read_tpm_state(file, status); !state.empty()) {
      state_path_ = path;
      state_status_ = status;
      state_ = std::move(state);
    }
  }
  if (state_ != saved_state_ &&
      save_tpm_state(get_saved_state_path(location_, state_path_.filename()), state_,
                     state_status_)) {
    saved_state_ = state_;
  }
}

void start_tpm_state_guard(const TpmLocation& location) {
  constexpr Duration kCheckInterval = 1s;
  start_thread("tpm-guard", [=](const std::stop_token& stop_token) {
    TpmStateGuard guard(location);
    while (!stop_token.stop_requested()) {
      guard.check_state();
      guard.wait_for_change(kCheckInterval);
    }
  }).detach();
}

std::filesystem::path find_tpm_root(const std::filesystem::path& pid_directory) {
  constexpr std::size_t kMaxEnvironmentBytes = 1 << 20;
  // That of an unprivileged libvirtd ends with "qemu/run".
  if ((pid_directory / "").parent_path().filename() != "run") {
    return "/var/lib/libvirt/swtpm";
  }
  std::istringstream variables(
      read_file(fmt::format("/proc/{}/environ", find_libvirtd(pid_directory).value_or(0)),
                kMaxEnvironmentBytes)
          .value_or(""));
  std::map<std::string, std::filesystem::path> environment;
  for (std::string variable; std::getline(variables, variable, '\0');) {
    const std::size_t name_size = variable.find('=');
    environment[variable.substr(0, name_size)] = variable.substr(name_size + 1);
  }
  const std::filesystem::path directory = environment["XDG_CONFIG_HOME"].empty()
                                              ? environment["HOME"] / ".config"
                                              : environment["XDG_CONFIG_HOME"];
  return directory.is_absolute() ? directory / "libvirt/qemu/swtpm" : "";
}

Status restore_saved_tpm_state(const std::filesystem::path& root, const std::string& uuid) {
  if (root.empty()) {
    return {};
  }
  QFENCE_RETURN_IF_ERROR(restore_state_file({root / uuid / "tpm2"}, kTpmStateNames[0]));
  return restore_state_file({root / uuid / "tpm1.2"}, kTpmStateNames[1]);
}

Status restore_saved_tpm_state(const TpmLocation& location) {
  if (location.kind == TpmLocation::Kind::kFile) {
    return link_state_file(location)
               ? Status()
               : make_missing_state_error(location.path, get_saved_state_path(location, "link"));
  }
  for (const char* name : kTpmStateNames) {
    QFENCE_RETURN_IF_ERROR(restore_state_file(location, name));
  }
  return {};
}

}  // namespace qfence

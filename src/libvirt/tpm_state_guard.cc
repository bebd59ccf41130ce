#include "libvirt/tpm_state_guard.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <map>
#include <sstream>

#include "base/os/files.h"
#include "base/os/threads.h"
#include "libvirt/domain_status.h"
#include "libvirt/image_access.h"

namespace qfence {
namespace {

// Relative to ROOT/UUID.
constexpr std::array kTpmStatePaths{"tpm2/tpm2-00.permall", "tpm1.2/tpm-00.permall"};

std::filesystem::path get_saved_state_path(const std::filesystem::path& state_path) {
  const std::filesystem::path domain_directory = state_path.parent_path().parent_path();
  return domain_directory.parent_path() / fmt::format(".qfence-{}-{}",
                                                      domain_directory.filename().string(),
                                                      state_path.filename().string());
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
bool create_tpm_state(const std::filesystem::path& path, const std::string& state,
                      const struct stat& status) {
  const std::filesystem::path directory = path.parent_path();
  const std::filesystem::path domain_directory = directory.parent_path();
  call_with_owner_fallback(domain_directory.parent_path(), [&] {
    ::mkdir(domain_directory.c_str(), 0711);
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

}  // namespace

// The next call repeats any step that fails.
void TpmStateGuard::check_state() {
  for (const std::filesystem::path relative_path : kTpmStatePaths) {
    const std::filesystem::path path = directory_ / relative_path.filename();
    const FileDescriptor file = open_image(path, O_RDONLY);
    if (!file.is_open() && errno == ENOENT && path == state_path_) {
      create_tpm_state(path, state_, state_status_);
    }
    struct stat status{};
    if (std::string state = read_tpm_state(file, status); !state.empty()) {
      state_path_ = path;
      state_status_ = status;
      state_ = std::move(state);
    }
  }
  if (state_ != saved_state_ &&
      save_tpm_state(get_saved_state_path(state_path_), state_, state_status_)) {
    saved_state_ = state_;
  }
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
  for (const char* relative_path : kTpmStatePaths) {
    const std::filesystem::path path = root / uuid / relative_path;
    const std::filesystem::path saved_path = get_saved_state_path(path);
    if (root.empty() || find_file_status(path).value_or(std::nullopt)) {
      continue;
    }
    const auto lookup = find_file_status(saved_path);
    QFENCE_RETURN_IF_ERROR(lookup);
    if (!*lookup) {
      continue;
    }
    struct stat status{};
    const std::string state = read_tpm_state(open_image(saved_path, O_RDONLY), status);
    if (state.empty() || !create_tpm_state(path, state, status)) {
      return make_error(ErrorCode::kConflict,
                        "the TPM state {} is missing, and cannot be restored; copy {} there, or "
                        "delete that file to get a new TPM",
                        path.string(), saved_path.string());
    }
  }
  return {};
}

}  // namespace qfence

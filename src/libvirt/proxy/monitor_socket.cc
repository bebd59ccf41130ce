#include "libvirt/proxy/monitor_socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <cstdio>
#include <fstream>
#include <set>

#include "base/os/files.h"

namespace qfence {
namespace {

constexpr const char* kMonitorName = "monitor.sock";
constexpr const char* kQemuName = "qemu.sock";  // No longer than kMonitorName, so that it fits.

// Reading the links does not reach their file systems.
std::set<std::string> list_descriptor_links(pid_t pid) {
  std::set<std::string> links;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error);
       entry != end(entry); entry.increment(error)) {
    links.insert(std::filesystem::read_symlink(*entry, error));
  }
  return links;
}

// A row of the table ends with "INODE PATH".
Result<std::filesystem::path> find_monitor_path(pid_t pid) {
  const std::set<std::string> links = list_descriptor_links(pid);
  std::ifstream table(fmt::format("/proc/{}/net/unix", pid));
  for (std::string row; std::getline(table, row);) {
    const std::size_t path_start = row.find(" /");
    if (path_start == std::string::npos || !row.ends_with(std::string("/") + kMonitorName)) {
      continue;
    }
    const std::size_t inode_start = row.rfind(' ', path_start - 1) + 1;
    if (links.contains(
            fmt::format("socket:[{}]", row.substr(inode_start, path_start - inode_start)))) {
      return row.substr(path_start + 1);
    }
  }
  return make_error(ErrorCode::kNotFound, "process {} has no socket named {}", pid, kMonitorName);
}

// `attach` is bind() or connect().
FileDescriptor open_socket(const std::filesystem::path& path, decltype(::connect)* attach) {
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  path.native().copy(address.sun_path, sizeof(address.sun_path) - 1);
  if (attach(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    socket.reset();
  }
  return socket;
}

}  // namespace

// libvirtd writes NAME.xml.new, and renames it. It may run as another user, who owns its directory.
Result<FileDescriptor> lease_status_file(const std::filesystem::path& pid_directory,
                                         const std::string& name, int signal_number) {
  const std::filesystem::path path = pid_directory / (name + ".xml.new");
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (struct stat owner{}; !file.is_open() || ::stat(pid_directory.c_str(), &owner) != 0 ||
                           ::fchown(file.get(), owner.st_uid, -1) != 0 ||
                           ::fcntl(file.get(), F_SETSIG, signal_number) != 0 ||
                           ::fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0) {
    return make_errno_error("lease " + path.string());
  }
  return file;
}

Result<MonitorSocket> MonitorSocket::replace_socket(pid_t pid) {
  const Result<std::filesystem::path> path = find_monitor_path(pid);
  QFENCE_RETURN_IF_ERROR(path);
  MonitorSocket monitor;
  monitor.directory_ = path->parent_path();
  const std::filesystem::path qemu_path = monitor.directory_ / kQemuName;
  monitor.listener_ = open_socket(qemu_path, ::bind);
  if (!monitor.listener_.is_open()) {
    return make_errno_error("bind " + qemu_path.string());
  }
  if (struct stat owner{};
      ::lstat(path->c_str(), &owner) != 0 ||
      ::lchown(qemu_path.c_str(), owner.st_uid, owner.st_gid) != 0 ||
      ::listen(monitor.listener_.get(), SOMAXCONN) != 0 ||
      ::renameat2(AT_FDCWD, qemu_path.c_str(), AT_FDCWD, path->c_str(), RENAME_EXCHANGE) != 0) {
    const auto error = make_errno_error("replace " + path->string());
    ::unlink(qemu_path.c_str());
    return error;
  }
  return monitor;
}

FileDescriptor MonitorSocket::accept_client() const {
  return FileDescriptor(::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

FileDescriptor MonitorSocket::connect_to_qemu() const {
  return open_socket(directory_ / kQemuName, ::connect);
}

Status MonitorSocket::restore_socket() const {
  const std::filesystem::path path = directory_ / kMonitorName;
  return ::rename((directory_ / kQemuName).c_str(), path.c_str()) == 0
             ? Status()
             : make_errno_error("restore " + path.string());
}

}  // namespace qfence

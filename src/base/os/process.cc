#include "base/os/process.h"

#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "base/os/files.h"
#include "base/os/socket_address.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxProcFileBytes = 4096;
// Field numbers in proc_pid_stat(5).
constexpr int kStateField = 3;
constexpr int kStartTimeField = 22;

std::string read_stat_field(const std::filesystem::path& directory, int field_number) {
  const std::string stat = read_file(directory / "stat", kMaxProcFileBytes).value_or("");
  // Field 2 is the parenthesized command name, which may contain any character.
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string field;
  for (int number = kStateField; number <= field_number; ++number) {
    fields >> field;
  }
  return field;
}

}  // namespace

Process::Process(pid_t pid)
    : pid_(pid), pidfd_(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0))) {}

bool Process::send_signal(int signal_number) const {
  return ::syscall(SYS_pidfd_send_signal, pidfd_.get(), signal_number, nullptr, 0) == 0;
}

bool Process::wait_for_exit(Duration timeout) const {
  pollfd request{.fd = pidfd_.get(), .events = POLLIN};
  return ::poll(&request, 1, static_cast<int>(to_milliseconds(timeout))) == 1;
}

char Process::read_state() const {
  return read_stat_field(fmt::format("/proc/{}", pid_), kStateField)[0];
}

FileDescriptor Process::copy_descriptor(int number) const {
  return FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_getfd, pidfd_.get(), number, 0)));
}

std::vector<std::string> Process::enable_reset_on_exit() const {
  std::vector<std::string> peers;
  std::error_code error;
  std::filesystem::directory_iterator link(fmt::format("/proc/{}/fd", pid_), error);
  for (; link != std::filesystem::directory_iterator(); link.increment(error)) {
    // Only sockets are copied: closing a file on lost storage could block.
    if (std::filesystem::read_symlink(link->path(), error).native().starts_with("socket:")) {
      const int number = std::atoi(link->path().filename().c_str());
      const FileDescriptor socket = copy_descriptor(number);
      enable_reset_on_close(socket.get());
      SocketAddress peer;
      socklen_t length = sizeof(peer);
      if (::getpeername(socket.get(), &peer.generic, &length) == 0 &&
          (peer.is_ipv4() || peer.generic.sa_family == AF_INET6)) {
        peers.push_back(format_socket_address(peer));
      }
    }
  }
  return peers;
}

std::string Process::read_identity() const {
  return read_file("/proc/sys/kernel/random/boot_id", kMaxProcFileBytes).value_or("") +
         read_stat_field(fmt::format("/proc/{}", pid_), kStartTimeField);
}

std::vector<char*> make_argv(std::vector<std::string>& arguments) {
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& text) { return text.data(); });
  return argv;
}

}  // namespace qfence

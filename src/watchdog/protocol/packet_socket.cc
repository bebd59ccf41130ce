#include "watchdog/protocol/packet_socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "base/os/descriptor_passing.h"
#include "base/os/files.h"

namespace qfence {
namespace {

Result<FileDescriptor> open_socket(const std::filesystem::path& runtime_directory,
                                   std::string_view operation,
                                   int (*attach)(int, const sockaddr*, socklen_t)) {
  const FileDescriptor directory(::open(runtime_directory.c_str(), O_PATH | O_CLOEXEC));
  FileDescriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // sun_path holds 108 bytes, fewer than runtime_directory may have.
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path, "/proc/self/fd/{}/socket", directory.get());
  // bind() gives the socket's mode to the file that it creates.
  if (!directory.is_open() || !socket.is_open() || ::fchmod(socket.get(), 0600) != 0 ||
      attach(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_errno_error(fmt::format("{} {}/socket", operation, runtime_directory.string()));
  }
  return socket;
}

}  // namespace

Result<FileDescriptor> open_watchdog_listener(const std::filesystem::path& runtime_directory) {
  ::unlink((runtime_directory / "socket").c_str());
  return open_socket(
      runtime_directory, "listen on", [](int socket, const sockaddr* address, socklen_t length) {
        return ::bind(socket, address, length) == 0 ? ::listen(socket, SOMAXCONN) : -1;
      });
}

Result<FileDescriptor> connect_to_watchdog(const std::filesystem::path& runtime_directory) {
  return open_socket(runtime_directory, "connect to qfence-watchdog at", ::connect);
}

bool send_packet(int socket, std::string_view packet) {
  return ::send(socket, packet.data(), packet.size(), MSG_DONTWAIT | MSG_NOSIGNAL) >= 0;
}

std::optional<std::string> receive_packet(int socket) {
  FileDescriptor attachment;
  return receive_packet(socket, attachment);
}

std::optional<std::string> receive_packet(int socket, FileDescriptor& attachment) {
  const ssize_t size = ::recv(socket, nullptr, 0, MSG_DONTWAIT | MSG_PEEK | MSG_TRUNC);
  if (size < 0) {
    return std::nullopt;
  }
  std::string packet(size, '\0');
  if (!DescriptorMessage(packet).receive_packet(socket, attachment)) {
    return std::nullopt;
  }
  return packet;
}

}  // namespace qfence

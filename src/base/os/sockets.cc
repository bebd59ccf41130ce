#include "base/os/sockets.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/os/files.h"

namespace qfence {

bool is_local_address(SocketAddress address) {
  address.set_port(0);
  return open_udp_socket(address).has_value();
}

Result<FileDescriptor> open_tcp_listener(const SocketAddress& address,
                                         AbsentAddress absent_address) {
  const std::string operation = "listen on TCP " + format_socket_address(address);
  FileDescriptor socket(
      ::socket(address.generic.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) {
    return make_errno_error(operation);
  }
  set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  set_socket_option(socket.get(), IPPROTO_IP, IP_FREEBIND,
                    absent_address == AbsentAddress::kAllow ? 1 : 0);
  set_socket_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  if (::bind(socket.get(), &address.generic, address.get_length()) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    return make_errno_error(operation);
  }
  return socket;
}

FileDescriptor start_tcp_connection(SocketAddress source, const SocketAddress& destination) {
  FileDescriptor socket(
      ::socket(source.generic.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  set_socket_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(socket.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  source.set_port(0);
  if (::bind(socket.get(), &source.generic, source.get_length()) != 0 ||
      (::connect(socket.get(), &destination.generic, destination.get_length()) != 0 &&
       errno != EINPROGRESS)) {
    socket.reset();
  }
  return socket;
}

Result<FileDescriptor> open_udp_socket(const SocketAddress& address, AbsentAddress absent_address) {
  FileDescriptor socket(
      ::socket(address.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  set_socket_option(socket.get(), IPPROTO_IP, IP_FREEBIND,
                    absent_address == AbsentAddress::kAllow ? 1 : 0);
  if (!socket.is_open() || ::bind(socket.get(), &address.generic, address.get_length()) != 0) {
    return make_errno_error("bind UDP " + format_socket_address(address));
  }
  return socket;
}

SocketAddress get_local_address(int socket) {
  SocketAddress address;
  socklen_t length = sizeof(address);
  ::getsockname(socket, &address.generic, &length);
  return address;
}

void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

void reserve_descriptor_table(int descriptor_count) {
  const FileDescriptor last(
      ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(descriptor_count, ::getdtablesize()) - 1));
}

}  // namespace qfence

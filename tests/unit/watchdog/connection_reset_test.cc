#include "watchdog/connection_reset.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/if_tun.h>
#include <poll.h>

#include <string>
#include <thread>

#include "base/os/sockets.h"
#include "isolated_child.h"

namespace qfence {
namespace {

struct TcpConnection {
  FileDescriptor client;
  FileDescriptor server;
};

FileDescriptor listen_on(const std::string& address_text) {
  return open_tcp_listener(parse_socket_address(address_text).value()).value();
}

TcpConnection open_tcp_connection(const std::string& address_text) {
  const SocketAddress address = parse_socket_address(address_text).value();
  const FileDescriptor listener = listen_on(address_text);
  FileDescriptor client(::socket(address.generic.sa_family, SOCK_STREAM, 0));
  require_support(::connect(client.get(), &address.generic, address.get_length()) == 0);
  return {std::move(client), FileDescriptor(::accept(listener.get(), nullptr, nullptr))};
}

// The server's socket drops every segment, so the client retransmits.
TcpConnection open_stalled_connection(const std::string& address_text) {
  TcpConnection connection = open_tcp_connection(address_text);
  sock_filter drop{.code = BPF_RET | BPF_K};
  const sock_fprog program{.len = 1, .filter = &drop};
  ::setsockopt(connection.server.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program));
  ::send(connection.client.get(), "x", 1, 0);
  return connection;
}

bool wait_for_reset(const FileDescriptor& socket, int timeout_ms) {
  pollfd entry{.fd = socket.get()};
  return ::poll(&entry, 1, timeout_ms) == 1;
}

// Reads until the end of the connection. Returns the byte count, or -1 after a reset.
ssize_t read_until_end(const FileDescriptor& socket) {
  std::string buffer(65536, 0);
  ssize_t total_count = 0;
  ssize_t byte_count = 0;
  while ((byte_count = ::read(socket.get(), buffer.data(), buffer.size())) > 0) {
    total_count += byte_count;
  }
  return byte_count < 0 ? -1 : total_count;
}

TEST(ConnectionResetTest, ResetsStorageConnectionsAndKeepsOthers) {
  expect_success_in_child([] {
    enter_network_namespace();
    enable_loopback();
    TcpConnection nfs = open_tcp_connection("127.0.0.1:2049");
    TcpConnection ceph = open_tcp_connection("[::ffff:127.0.0.1]:6801");
    TcpConnection ssh = open_tcp_connection("127.0.0.1:2222");
    const Status status = reset_storage_connections();
    for (TcpConnection* connection : {&nfs, &ceph, &ssh}) {
      connection->client.reset();
    }
    return status && read_until_end(nfs.server) == -1 && read_until_end(ceph.server) == -1 &&
           read_until_end(ssh.server) == 0;
  });
}

TEST(ConnectionResetTest, DiscardsUnsentDataOfClosedSocketOnAnyPort) {
  expect_success_in_child([] {
    enter_network_namespace();
    enable_loopback();
    TcpConnection connection = open_tcp_connection("127.0.0.1:20000");
    const std::string data(65536, 'x');
    while (::send(connection.client.get(), data.data(), data.size(), MSG_DONTWAIT) > 0) {
    }
    connection.client.reset();
    return reset_storage_connections() && read_until_end(connection.server) == -1;
  });
}

TEST(ConnectionResetTest, DiscardsUnsentDataOnlyForPeersOfExitedProcess) {
  expect_success_in_child([] {
    enter_network_namespace();
    enable_loopback();
    TcpConnection ceph = open_tcp_connection("127.0.0.2:6801");
    TcpConnection unrelated = open_tcp_connection("127.0.0.1:20000");
    const std::string data(65536, 'x');
    for (TcpConnection* connection : {&ceph, &unrelated}) {
      while (::send(connection->client.get(), data.data(), data.size(), MSG_DONTWAIT) > 0) {
      }
      connection->client.reset();
    }
    return discard_unsent_data({"127.0.0.1:3300"}) && read_until_end(ceph.server) == -1 &&
           read_until_end(unrelated.server) > 0;
  });
}

TEST(ConnectionResetTest, DiscardsUnsentDataForAnotherAddressOfStorageServer) {
  for (const std::string port : {"10809", "20000"}) {
    expect_success_in_child([&] {
      enter_network_namespace();
      enable_loopback();
      TcpConnection connection = open_tcp_connection("127.0.0.2:" + port);
      const std::string data(65536, 'x');
      while (::send(connection.client.get(), data.data(), data.size(), MSG_DONTWAIT) > 0) {
      }
      connection.client.reset();
      return discard_unsent_data({"127.0.0.1:" + port}) && read_until_end(connection.server) == -1;
    });
  }
}

TEST(ConnectionResetTest, OnlyStorageConnectionInTunnelFailsRouteCheck) {
  expect_success_in_child([] {
    enter_network_namespace();
    enable_loopback();
    const FileDescriptor tunnel(::open("/dev/net/tun", O_RDWR));
    ifreq request{.ifr_ifrn = {"vpn"}, .ifr_ifru = {.ifru_flags = IFF_TUN}};
    require_support(::ioctl(tunnel.get(), TUNSETIFF, &request) == 0);
    const FileDescriptor control(::socket(AF_INET, SOCK_DGRAM, 0));
    request.ifr_flags = IFF_UP;
    ::ioctl(control.get(), SIOCSIFFLAGS, &request);
    request.ifr_addr = parse_ip_address("192.0.2.1")->generic;
    ::ioctl(control.get(), SIOCSIFADDR, &request);
    request.ifr_addr = parse_ip_address("192.0.2.2")->generic;
    ::ioctl(control.get(), SIOCSIFDSTADDR, &request);
    const TcpConnection outside_tunnel = open_tcp_connection("127.0.0.1:2049");
    for (const auto& [source, server] :
         {std::pair{"0.0.0.0", "192.0.2.2:2049"}, {"::", "[::ffff:192.0.2.2]:3260"}}) {
      const FileDescriptor socket =
          start_tcp_connection(*parse_ip_address(source), *parse_socket_address(server));
      if (check_storage_routes()) {
        return false;
      }
    }
    return check_storage_routes().has_value();
  });
}

TEST(ConnectionResetTest, ResetsBackedOffNfsConnectionOnceItsServerAccepts) {
  expect_success_in_child([] {
    enter_network_namespace();
    enable_loopback();
    const TcpConnection nfs = open_stalled_connection("127.0.0.1:2049");
    const TcpConnection nfs_without_server = open_stalled_connection("127.0.0.2:2049");
    const TcpConnection iscsi = open_stalled_connection("127.0.0.1:3260");
    const FileDescriptor nfs_listener = listen_on("127.0.0.1:2049");
    const FileDescriptor iscsi_listener = listen_on("127.0.0.1:3260");
    const std::jthread monitor(monitor_back_off);
    return wait_for_reset(nfs.client, 60'000) && !wait_for_reset(nfs_without_server.client, 1500) &&
           !wait_for_reset(iscsi.client, 0);
  });
}

}  // namespace
}  // namespace qfence

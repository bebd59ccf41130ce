#include <gtest/gtest.h>
#include <sys/mount.h>

#include <cstdlib>
#include <fstream>
#include <string>

#include "base/os/sockets.h"
#include "isolated_child.h"
#include "watchdog/connection_reset.h"

namespace qfence {
namespace {

void run_ip_command(const std::string& arguments) {
  const std::string command = "PATH=/usr/sbin:/usr/bin:/sbin:/bin ip " + arguments;
  require_support(std::system(command.c_str()) == 0);
}

// 192.0.2.0/24 is routed into a tun device, and 198.51.100.0/24 to an ordinary interface. No socket
// is in the cgroup of a guest or of the kernel.
void enter_namespace_with_tunnel() {
  const uid_t user_id = ::geteuid();
  enter_network_namespace();
  std::ofstream("/proc/self/uid_map") << "0 " << user_id << " 1";
  require_support(::unshare(CLONE_NEWNS) == 0 &&
                  ::mount("none", "/sys/fs", "tmpfs", 0, nullptr) == 0);
  for (const char* arguments :
       {"tuntap add vpn mode tun", "address add 192.0.2.1/24 dev vpn", "link set vpn up",
        "link add lan up type bridge", "address add 198.51.100.1/24 dev lan"}) {
    run_ip_command(arguments);
  }
}

FileDescriptor start_connection_to(const std::string& server) {
  return start_tcp_connection(*parse_ip_address("0.0.0.0"), *parse_socket_address(server));
}

bool is_route_accepted(const std::string& server) {
  const FileDescriptor socket = start_connection_to(server);
  return check_storage_routes().has_value();
}

TEST(TunnelRoutesTest, PortOfCephRangeCountsOnlyForCephClient) {
  expect_success_in_child([] {
    enter_namespace_with_tunnel();
    const bool is_api_accepted = is_route_accepted("192.0.2.2:7401");
    const FileDescriptor monitor = start_connection_to("198.51.100.2:3300");
    return is_api_accepted && !is_route_accepted("192.0.2.2:6801");
  });
}

TEST(TunnelRoutesTest, BridgedVxlanIsTunnelOnlyIfRemoteIsRoutedIntoOne) {
  expect_success_in_child([] {
    enter_namespace_with_tunnel();
    for (const char* arguments :
         {"link add storage up type bridge", "address add 203.0.113.1/24 dev storage",
          "link add overlay up master storage type vxlan id 1 remote 198.51.100.2 dstport 4789"}) {
      run_ip_command(arguments);
    }
    const bool is_plain_vxlan_accepted = is_route_accepted("203.0.113.2:2049");
    run_ip_command("route add 198.51.100.2 dev vpn");
    return is_plain_vxlan_accepted && !is_route_accepted("203.0.113.2:2049") &&
           is_route_accepted("198.51.100.3:2049");
  });
}

TEST(TunnelRoutesTest, RouteDependsOnPortMarkAndBoundDevice) {
  expect_success_in_child([] {
    enter_namespace_with_tunnel();
    for (const char* arguments : {"route add default dev vpn table 7", "rule add fwmark 5 table 7",
                                  "rule add ipproto tcp dport 3260 table 7"}) {
      run_ip_command(arguments);
    }
    const auto is_option_accepted = [](int option, unsigned value) {
      const FileDescriptor socket = start_connection_to("198.51.100.2:2049");
      require_support(::setsockopt(socket.get(), SOL_SOCKET, option, &value, sizeof(value)) == 0);
      return check_storage_routes().has_value();
    };
    return is_route_accepted("198.51.100.2:2049") && !is_route_accepted("198.51.100.2:3260") &&
           !is_option_accepted(SO_MARK, 5) &&
           !is_option_accepted(SO_BINDTOIFINDEX, ::if_nametoindex("vpn"));
  });
}

}  // namespace
}  // namespace qfence

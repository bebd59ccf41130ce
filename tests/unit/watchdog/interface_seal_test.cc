#include "watchdog/interface_seal.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>

#include "base/os/socket_address.h"
#include "isolated_child.h"

namespace qfence {
namespace {

TEST(InterfaceSealTest, PurgeDropsPacketsThatAwaitNeighbour) {
  expect_success_in_child([] {
    enter_network_namespace();
    const FileDescriptor tap(::open("/dev/net/tun", O_RDWR));
    ifreq request{.ifr_ifrn = {"link"}, .ifr_ifru = {.ifru_flags = IFF_TAP}};
    require_support(::ioctl(tap.get(), TUNSETIFF, &request) == 0);
    const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM, 0));
    request.ifr_flags = IFF_UP;
    ::ioctl(socket.get(), SIOCSIFFLAGS, &request);
    request.ifr_addr = parse_ip_address("192.0.2.1")->generic;
    ::ioctl(socket.get(), SIOCSIFADDR, &request);
    const SocketAddress peer = *parse_socket_address("192.0.2.2:2049");
    ::sendto(socket.get(), "x", 1, 0, &peer.generic, peer.get_length());
    const auto get_queued_bytes = [&] {
      int byte_count = -1;
      ::ioctl(socket.get(), SIOCOUTQ, &byte_count);
      return byte_count;
    };
    return get_queued_bytes() > 0 &&
           purge_neighbour_queues(static_cast<int>(::if_nametoindex("link"))) &&
           get_queued_bytes() == 0;
  });
}

}  // namespace
}  // namespace qfence

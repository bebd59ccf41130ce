#include "watchdog/tunnels.h"

#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>
#include <unistd.h>

#include <array>
#include <tuple>

#include "base/os/files.h"
#include "watchdog/netlink.h"

namespace qfence {
namespace {

bool is_tunnel_entry(const ifaddrs& entry) {
  // An interface without a link-layer address, such as WireGuard's or a tun device, has no
  // ifa_addr.
  if (entry.ifa_addr == nullptr) {
    return true;
  }
  const bool is_routable =
      entry.ifa_addr->sa_family == AF_INET ||
      (entry.ifa_addr->sa_family == AF_INET6 &&
       !IN6_IS_ADDR_LINKLOCAL(&reinterpret_cast<const sockaddr_in6*>(entry.ifa_addr)->sin6_addr));
  return is_routable &&
         ::access(fmt::format("/sys/class/net/{}/tun_flags", entry.ifa_name).c_str(), F_OK) == 0;
}

struct RouteAddressAttribute {
  rtattr header;
  std::array<std::uint32_t, 4> words;  // For IPv4, the kernel reads only the first.
};

RouteAddressAttribute make_route_address(std::uint16_t type, const std::uint32_t* words,
                                         bool is_mapped) {
  return {{.rta_len = sizeof(RouteAddressAttribute), .rta_type = type},
          {words[is_mapped ? 3 : 0], words[1], words[2], words[3]}};
}

}  // namespace

Result<std::set<int>> list_tunnel_interfaces() {
  ifaddrs* entries = nullptr;
  if (::getifaddrs(&entries) != 0) {
    return make_errno_error("list the network interfaces");
  }
  std::set<int> indexes;
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    if (is_tunnel_entry(*entry)) {
      indexes.insert(static_cast<int>(::if_nametoindex(entry->ifa_name)));
    }
  }
  ::freeifaddrs(entries);
  indexes.erase(0);  // An interface that was removed meanwhile.
  return indexes;
}

int find_egress_interface(const TcpSocketInfo& socket) {
  const std::uint32_t* const peer = socket.id.idiag_dst;
  const bool is_mapped =
      socket.idiag_family == AF_INET6 && peer[0] == 0 && peer[1] == 0 && peer[2] == htonl(0xffff);
  const std::uint8_t family = is_mapped ? AF_INET : socket.idiag_family;
  const struct {
    nlmsghdr header;
    rtmsg route;
    RouteAddressAttribute source;
    RouteAddressAttribute destination;
  } request{{.nlmsg_len = sizeof(request),
             .nlmsg_type = RTM_GETROUTE,
             .nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK},
            {.rtm_family = family},
            make_route_address(RTA_SRC, socket.id.idiag_src, is_mapped),
            make_route_address(RTA_DST, peer, is_mapped)};
  int interface_index = 0;
  std::ignore = send_netlink_request(NETLINK_ROUTE, request.header, [&](nlmsghdr* header) {
    int byte_count = static_cast<int>(RTM_PAYLOAD(header));
    for (auto* attribute = RTM_RTA(NLMSG_DATA(header)); RTA_OK(attribute, byte_count);
         attribute = RTA_NEXT(attribute, byte_count)) {
      if (attribute->rta_type == RTA_OIF) {
        interface_index = *static_cast<const int*>(RTA_DATA(attribute));
      }
    }
  });
  return interface_index;
}

}  // namespace qfence

#include "watchdog/tunnels.h"

#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>
#include <unistd.h>

// This needs the C library's definitions first.
#include <linux/if_tunnel.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/os/files.h"
#include "watchdog/netlink.h"
#include "watchdog/route_lookup.h"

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

constexpr int kNoAttribute = -1;

// The types of the attributes, in IFLA_INFO_DATA, that select the route of the outer packets.
struct EncapsulationFormat {
  std::array<std::string_view, 6> kinds;
  int bound_interface;
  std::array<int, 2> sources;  // For IPv4 and for IPv6.
  std::array<int, 2> destinations;
};

constexpr std::array<EncapsulationFormat, 5> kEncapsulationFormats{{
    {{"vxlan"},
     IFLA_VXLAN_LINK,
     {IFLA_VXLAN_LOCAL, IFLA_VXLAN_LOCAL6},
     {IFLA_VXLAN_GROUP, IFLA_VXLAN_GROUP6}},
    {{"geneve"},
     kNoAttribute,
     {kNoAttribute, kNoAttribute},
     {IFLA_GENEVE_REMOTE, IFLA_GENEVE_REMOTE6}},
    {{"gre", "gretap", "erspan", "ip6gre", "ip6gretap", "ip6erspan"},
     IFLA_GRE_LINK,
     {IFLA_GRE_LOCAL, IFLA_GRE_LOCAL},
     {IFLA_GRE_REMOTE, IFLA_GRE_REMOTE}},
    {{"ipip", "sit", "ip6tnl"},
     IFLA_IPTUN_LINK,
     {IFLA_IPTUN_LOCAL, IFLA_IPTUN_LOCAL},
     {IFLA_IPTUN_REMOTE, IFLA_IPTUN_REMOTE}},
    {{"vti", "vti6"},
     IFLA_VTI_LINK,
     {IFLA_VTI_LOCAL, IFLA_VTI_LOCAL},
     {IFLA_VTI_REMOTE, IFLA_VTI_REMOTE}},
}};

// The addresses are binary, of 4 or 16 bytes.
struct Encapsulation {
  std::uint32_t bound_interface_index = 0;
  RouteAddress source{};
  std::set<std::string> destinations;

  void add_destination(std::string_view address) {
    if (address.find_first_not_of('\0') != std::string_view::npos) {
      destinations.emplace(address);
    }
  }
};

struct InterfaceGraph {
  std::multimap<int, int> upper_indexes;  // By index, the interfaces that pass packets to that one.
  std::map<int, Encapsulation> encapsulations;
};

std::optional<Encapsulation> parse_encapsulation(const NetlinkAttributes& link_info) {
  std::string_view kind = link_info.get_bytes(IFLA_INFO_KIND);
  kind = kind.substr(0, kind.find('\0'));
  const NetlinkAttributes data(link_info.get_bytes(IFLA_INFO_DATA));
  for (const EncapsulationFormat& format : kEncapsulationFormats) {
    if (kind.empty() || std::ranges::count(format.kinds, kind) == 0) {
      continue;
    }
    const int source_type = format.sources[data.get_bytes(format.sources[0]).empty() ? 1 : 0];
    Encapsulation encapsulation{
        .bound_interface_index = data.get_value<std::uint32_t>(format.bound_interface),
        .source = data.get_value<RouteAddress>(source_type)};
    for (const int type : format.destinations) {
      encapsulation.add_destination(data.get_bytes(type));
    }
    return encapsulation;
  }
  return std::nullopt;
}

// The kernel takes an ifinfomsg also for a dump of the forwarding databases.
Status dump_interface_table(std::uint16_t type, std::uint8_t family,
                            const std::function<void(nlmsghdr*)>& handle_message) {
  const struct {
    nlmsghdr header;
    ifinfomsg body;
  } request{
      {.nlmsg_len = sizeof(request), .nlmsg_type = type, .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
      {.ifi_family = family}};
  return send_netlink_request(NETLINK_ROUTE, request.header, handle_message);
}

Result<InterfaceGraph> read_interface_graph() {
  InterfaceGraph graph;
  const auto add_interface = [&](nlmsghdr* header) {
    const int index = static_cast<const ifinfomsg*>(NLMSG_DATA(header))->ifi_index;
    const NetlinkAttributes attributes(*header, sizeof(ifinfomsg));
    if (const int master_index = attributes.get_value<int>(IFLA_MASTER); master_index != 0) {
      graph.upper_indexes.emplace(index, master_index);
    }
    // With IFLA_LINK_NETNSID, the index is one of another network namespace.
    if (const int lower_index = attributes.get_value<int>(IFLA_LINK);
        lower_index != 0 && attributes.get_bytes(IFLA_LINK_NETNSID).empty()) {
      graph.upper_indexes.emplace(lower_index, index);
    }
    if (auto encapsulation =
            parse_encapsulation(NetlinkAttributes(attributes.get_bytes(IFLA_LINKINFO)))) {
      graph.encapsulations.emplace(index, std::move(*encapsulation));
    }
  };
  QFENCE_RETURN_IF_ERROR(dump_interface_table(RTM_GETLINK, AF_UNSPEC, add_interface));
  // A VXLAN has further destinations in its forwarding database.
  const auto add_forwarding_entry = [&](nlmsghdr* header) {
    const auto entry =
        graph.encapsulations.find(static_cast<const ndmsg*>(NLMSG_DATA(header))->ndm_ifindex);
    if (entry != graph.encapsulations.end()) {
      entry->second.add_destination(NetlinkAttributes(*header, sizeof(ndmsg)).get_bytes(NDA_DST));
    }
  };
  if (!graph.encapsulations.empty()) {
    QFENCE_RETURN_IF_ERROR(dump_interface_table(RTM_GETNEIGH, AF_BRIDGE, add_forwarding_entry));
  }
  return graph;
}

// Adds each interface that can pass a packet on to one of `indexes`.
void add_upper_interfaces(InterfaceGraph graph, std::set<int>& indexes) {
  for (const auto& [index, encapsulation] : graph.encapsulations) {
    if (encapsulation.destinations.empty()) {
      indexes.insert(index);  // Each packet has its own destination, which may be in a tunnel.
    }
    for (const std::string& address : encapsulation.destinations) {
      RouteQuery query{.family = static_cast<std::uint8_t>(
                           address.size() == sizeof(in_addr) ? AF_INET : AF_INET6),
                       .source = encapsulation.source,
                       .bound_interface_index = encapsulation.bound_interface_index};
      address.copy(reinterpret_cast<char*>(query.destination.data()), sizeof(query.destination));
      graph.upper_indexes.emplace(find_egress_interface(query), index);
    }
  }
  std::vector<int> pending_indexes(indexes.begin(), indexes.end());
  while (!pending_indexes.empty()) {
    const auto [first, last] = graph.upper_indexes.equal_range(pending_indexes.back());
    pending_indexes.pop_back();
    for (auto edge = first; edge != last; ++edge) {
      if (indexes.insert(edge->second).second) {
        pending_indexes.push_back(edge->second);
      }
    }
  }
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
  if (!indexes.empty()) {
    Result<InterfaceGraph> graph = read_interface_graph();
    QFENCE_RETURN_IF_ERROR(graph);
    add_upper_interfaces(std::move(*graph), indexes);
  }
  return indexes;
}

}  // namespace qfence

#include "watchdog/route_lookup.h"

#include <linux/rtnetlink.h>
#include <netinet/in.h>

#include <tuple>

#include "watchdog/netlink.h"

namespace qfence {
namespace {

template <std::uint16_t kType, typename Value>
struct alignas(RTA_ALIGNTO) RouteAttribute {
  rtattr header{.rta_len = RTA_LENGTH(sizeof(Value)), .rta_type = kType};
  Value value;
};

}  // namespace

RouteQuery make_route_query(const TcpSocketInfo& socket) {
  RouteQuery query{.family = socket.idiag_family,
                   .source = std::to_array(socket.id.idiag_src),
                   .destination = std::to_array(socket.id.idiag_dst),
                   .bound_interface_index = socket.id.idiag_if,
                   .mark = socket.mark,
                   .user_id = socket.idiag_uid,
                   .is_tcp = true,
                   .source_port = socket.id.idiag_sport,
                   .destination_port = socket.id.idiag_dport};
  const RouteAddress peer = query.destination;
  if (query.family == AF_INET6 && peer[0] == 0 && peer[1] == 0 && peer[2] == htonl(0xffff)) {
    query.family = AF_INET;
    query.source = {query.source[3]};
    query.destination = {peer[3]};
  }
  return query;
}

int find_egress_interface(const RouteQuery& query) {
  const struct {
    nlmsghdr header;
    rtmsg route;
    RouteAttribute<RTA_SRC, RouteAddress> source;
    RouteAttribute<RTA_DST, RouteAddress> destination;
    RouteAttribute<RTA_OIF, std::uint32_t> bound_interface_index;
    RouteAttribute<RTA_MARK, std::uint32_t> mark;
    RouteAttribute<RTA_UID, std::uint32_t> user_id;
    RouteAttribute<RTA_IP_PROTO, std::uint8_t> protocol;
    RouteAttribute<RTA_SPORT, std::uint16_t> source_port;
    RouteAttribute<RTA_DPORT, std::uint16_t> destination_port;
  } request{{.nlmsg_len = sizeof(request),
             .nlmsg_type = RTM_GETROUTE,
             .nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK},
            {.rtm_family = query.family},
            {.value = query.source},
            {.value = query.destination},
            {.value = query.bound_interface_index},
            {.value = query.mark},
            {.value = query.user_id},
            {.value = static_cast<std::uint8_t>(query.is_tcp ? IPPROTO_TCP : IPPROTO_UDP)},
            {.value = query.source_port},
            {.value = query.destination_port}};
  int interface_index = 0;
  std::ignore = send_netlink_request(NETLINK_ROUTE, request.header, [&](nlmsghdr* header) {
    interface_index = NetlinkAttributes(*header, sizeof(rtmsg)).get_value<int>(RTA_OIF);
  });
  return interface_index;
}

}  // namespace qfence

#include "watchdog/socket_table.h"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "watchdog/netlink.h"

namespace qfence {
namespace {

TcpSocketInfo parse_socket_info(nlmsghdr* header) {
  const NetlinkAttributes attributes(*header, sizeof(inet_diag_msg));
  return {*static_cast<inet_diag_msg*>(NLMSG_DATA(header)),
          attributes.get_value<std::uint64_t>(INET_DIAG_CGROUP_ID),
          attributes.get_value<std::uint32_t>(INET_DIAG_MARK)};
}

// Returns the sockets of the reply.
Result<std::vector<TcpSocketInfo>> send_diag_request(std::uint16_t type, std::uint16_t flags,
                                                     const inet_diag_req_v2& body) {
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof(request), .nlmsg_type = type, .nlmsg_flags = flags}, body};
  std::vector<TcpSocketInfo> sockets;
  QFENCE_RETURN_IF_ERROR(send_netlink_request(
      NETLINK_SOCK_DIAG, request.header,
      [&](nlmsghdr* header) { sockets.push_back(parse_socket_info(header)); }));
  return sockets;
}

}  // namespace

Result<std::vector<TcpSocketInfo>> list_tcp_sockets(std::uint32_t states) {
  std::vector<TcpSocketInfo> sockets;
  for (const std::uint8_t family : {AF_INET, AF_INET6}) {
    const auto reply = send_diag_request(
        SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | NLM_F_DUMP,
        {.sdiag_family = family, .sdiag_protocol = IPPROTO_TCP, .idiag_states = states});
    QFENCE_RETURN_IF_ERROR(reply);
    sockets.insert(sockets.end(), reply->begin(), reply->end());
  }
  return sockets;
}

Status destroy_tcp_socket(const TcpSocketInfo& socket) {
  QFENCE_RETURN_IF_ERROR(send_diag_request(
      SOCK_DESTROY, NLM_F_REQUEST | NLM_F_ACK,
      {.sdiag_family = socket.idiag_family, .sdiag_protocol = IPPROTO_TCP, .id = socket.id}));
  return {};
}

}  // namespace qfence

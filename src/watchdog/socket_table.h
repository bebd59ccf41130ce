#pragma once

// The TCP sockets of this network namespace; see sock_diag(7).

#include <linux/inet_diag.h>

#include <cstdint>
#include <vector>

#include "base/result.h"

namespace qfence {

struct TcpSocketInfo : inet_diag_msg {
  std::uint64_t cgroup_id = 0;
  std::uint32_t mark = 0;
};

// `states` is a bit mask of TCP states.
Result<std::vector<TcpSocketInfo>> list_tcp_sockets(std::uint32_t states);

// On success, the kernel has purged the socket's send queue.
Status destroy_tcp_socket(const TcpSocketInfo& socket);

}  // namespace qfence

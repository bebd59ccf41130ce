#pragma once

// WireGuard, and the program behind a tun or tap device, queue packets where the storage filter
// cannot drop them, and send them later in another protocol.

#include <set>

#include "base/result.h"
#include "watchdog/socket_table.h"

namespace qfence {

// Returns the indexes of these interfaces. A guest's tap device has no routable address, and is
// none.
Result<std::set<int>> list_tunnel_interfaces();

// Returns the index of the interface to which the packets of `socket` are routed, or 0 without a
// route.
int find_egress_interface(const TcpSocketInfo& socket);

}  // namespace qfence

#pragma once

// WireGuard, and the program behind a tun or tap device, queue packets where the storage filter
// cannot drop them, and send them later in another protocol.

#include <set>

#include "base/result.h"

namespace qfence {

// Returns the indexes of these interfaces, and of those that can pass a packet on to one, such as a
// VXLAN, its bridge and that bridge's VLANs. A guest's tap device has no routable address, and is
// none.
Result<std::set<int>> list_tunnel_interfaces();

}  // namespace qfence

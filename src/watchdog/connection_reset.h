#pragma once

#include <set>
#include <stop_token>
#include <string>

#include "base/result.h"

namespace qfence {

// Destroys two kinds of TCP connections of this network namespace. A closed one may hold the writes
// of a killed guest, so it is an error if one with unsent data remains. On an established one to a
// storage port, both ends have backed off by up to two minutes; its client then reconnects.
Status reset_storage_connections();

// Destroys the closed sockets with unsent data that an exited process may have left. `peers` are
// the addresses, with ports, to which it was ever seen connected. One Ceph daemon stands for all,
// and one address for all with its port, because a reconnection resolves the server's name again.
// Fails while one remains, as on a kernel without CONFIG_INET_DIAG_DESTROY.
Status discard_unsent_data(const std::set<std::string>& peers);

// Fails if a connection that may carry a guest's writes is routed into a tunnel; see tunnels.h.
Status check_storage_routes();

// A stall that closes no filter also leaves TCP's retransmissions up to two minutes apart. Until a
// stop is requested, this destroys each Ceph or NFS connection that has backed off, once its server
// accepts a new one. Both clients then resend their requests. iSCSI has timeouts of its own.
void monitor_back_off(const std::stop_token& stop_token);

}  // namespace qfence

#pragma once

#include "base/result.h"
#include "system/file_descriptor.h"
#include "system/socket_address.h"

namespace qfence {

// Returns a non-blocking TCP listener. Accepted sockets inherit its TCP_NODELAY.
Result<FileDescriptor> open_tcp_listener(const SocketAddress& address);

// Returns a non-blocking UDP socket bound to `address`.
Result<FileDescriptor> open_udp_socket(const SocketAddress& address);

SocketAddress get_local_address(int socket);

// Raises the soft RLIMIT_NOFILE to the hard limit.
void raise_descriptor_limit();

// Grows the descriptor table. Call it before starting a thread: afterwards, each doubling of the
// table blocks for an RCU grace period; see journal/watchdog.md.
void reserve_descriptor_table(int descriptor_count);

}  // namespace qfence

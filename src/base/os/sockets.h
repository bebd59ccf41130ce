#pragma once

#include "base/os/file_descriptor.h"
#include "base/os/socket_address.h"
#include "base/result.h"

namespace qfence {

// Whether a socket may be bound to an address that no interface has yet.
enum class AbsentAddress { kRefuse, kAllow };

// Whether an interface of this machine has the IP address of `address`.
bool is_local_address(SocketAddress address);

// Returns a non-blocking TCP listener. Accepted sockets inherit its TCP_NODELAY.
Result<FileDescriptor> open_tcp_listener(const SocketAddress& address,
                                         AbsentAddress absent_address = AbsentAddress::kRefuse);

// Starts a non-blocking connection from the IP address of `source`, with TCP_NODELAY. The result is
// closed after an immediate failure. A later failure is an error of the first write.
FileDescriptor start_tcp_connection(SocketAddress source, const SocketAddress& destination);

// Returns a non-blocking UDP socket bound to `address`.
Result<FileDescriptor> open_udp_socket(const SocketAddress& address,
                                       AbsentAddress absent_address = AbsentAddress::kRefuse);

SocketAddress get_local_address(int socket);

// Raises the soft RLIMIT_NOFILE to the hard limit.
void raise_descriptor_limit();

// Grows the descriptor table. Call it before starting a thread: afterwards, each doubling of the
// table blocks for an RCU grace period; see journal/watchdog.md.
void reserve_descriptor_table(int descriptor_count);

}  // namespace qfence

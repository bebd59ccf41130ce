#pragma once

#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "base/os/file_descriptor.h"
#include "base/result.h"
#include "daemon/transport/datagram.h"

namespace qfence {

// One non-blocking UDP socket for each link, with batched system calls.
class DatagramSockets {
 public:
  using PacketHandler = std::function<void(std::size_t link, std::string_view bytes)>;

  static Result<DatagramSockets> open_sockets(const std::vector<SocketAddress>& addresses,
                                              std::uint32_t dscp);

  const std::vector<FileDescriptor>& get_sockets() const { return sockets_; }
  // Reads a bounded number of packets from each link, so that a flood cannot starve the caller.
  void receive_packets(const PacketHandler& handle_packet) const;
  // Drops a packet that the kernel refuses.
  void send_packets(std::vector<OutgoingPacket> packets) const;

 private:
  std::vector<FileDescriptor> sockets_;
};

}  // namespace qfence

#pragma once

#include <cstdint>
#include <string>

#include "base/ids.h"
#include "base/os/socket_address.h"

namespace qfence {

// With the headers of this protocol, UDP and IPv6, the largest payload fits an MTU of 1,400 bytes.
inline constexpr std::size_t kMaxDatagramPayloadBytes = 1280;
inline constexpr std::size_t kMaxPacketBytes = 1352;

// The consumer of a datagram. The numeric values are on the wire.
enum class DatagramChannel : std::uint8_t {
  kHello = 0,       // Asks the protocol of the receiver for a kHelloReply.
  kHelloReply = 1,  // Its payload is the counter of the packet that it answers.
  kLease = 2,
  kPeer = 3,
};

// An authenticated payload.
struct ReceivedDatagram {
  HostId from;
  std::uint64_t boot_id = 0;  // The sender's.
  std::size_t link = 0;
  DatagramChannel channel = DatagramChannel::kLease;
  std::string payload;
};

// A packet named a key generation that this host lacks, so one of the two hosts missed a rotation.
// Not authenticated: it may cause a connection attempt and a log line, and nothing else.
struct KeyMismatch {
  HostId peer;
  // Set if the peer addressed this host by a generation that is newer than all of its keys.
  std::uint32_t missing_own_generation = 0;
};

struct OutgoingDatagram {
  HostId to;
  std::string payload;
};

// The encrypted form of a datagram.
struct OutgoingPacket {
  std::size_t link = 0;
  SocketAddress destination;
  std::string bytes;
};

}  // namespace qfence

#pragma once

#include <cstdint>

namespace qfence::labnet {

struct Statistics {
  std::uint64_t forwarded_datagrams = 0;
  std::uint64_t dropped_datagrams = 0;
  std::uint64_t datagram_bytes = 0;
  std::uint64_t stream_bytes = 0;
  std::uint64_t accepted_connections = 0;

  Statistics& operator+=(const Statistics& other) {
    forwarded_datagrams += other.forwarded_datagrams;
    dropped_datagrams += other.dropped_datagrams;
    datagram_bytes += other.datagram_bytes;
    stream_bytes += other.stream_bytes;
    accepted_connections += other.accepted_connections;
    return *this;
  }
};

}  // namespace qfence::labnet

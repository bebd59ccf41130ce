#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/os/socket_address.h"
#include "base/result.h"

namespace qfence::blockd {

// IPv4 networks are held in IPv4-mapped form, so they also match clients of a dual-stack listener.
class IpNetwork {
 public:
  // Accepts ADDRESS or ADDRESS/PREFIX_LENGTH.
  static Result<IpNetwork> parse_network(std::string_view text);

  bool contains_address(const SocketAddress& address) const;

 private:
  std::array<std::uint8_t, 16> bytes_{};
  std::size_t prefix_length_ = 0;
};

bool is_loopback_address(const SocketAddress& address);

}  // namespace qfence::blockd

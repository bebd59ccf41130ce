#include "blockd/ip_network.h"

#include <cstring>

#include "base/integer_parser.h"

namespace qfence::blockd {
namespace {

std::array<std::uint8_t, 16> get_ipv6_bytes(const SocketAddress& address) {
  std::array<std::uint8_t, 16> bytes{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
  if (address.is_ipv4()) {
    std::memcpy(&bytes[12], &address.ipv4.sin_addr, sizeof(in_addr));
  } else {
    std::memcpy(bytes.data(), &address.ipv6.sin6_addr, sizeof(in6_addr));
  }
  return bytes;
}

}  // namespace

Result<IpNetwork> IpNetwork::parse_network(std::string_view text) {
  const std::size_t slash_index = text.find('/');
  const std::optional<SocketAddress> address = parse_ip_address(text.substr(0, slash_index));
  if (!address) {
    return make_error(ErrorCode::kInvalidArgument,
                      "network '{}': expected a numeric IP address or ADDRESS/PREFIX_LENGTH", text);
  }
  const std::size_t bit_count = address->is_ipv4() ? 32 : 128;
  std::size_t length = bit_count;
  if (slash_index != std::string_view::npos) {
    length = parse_unsigned(text.substr(slash_index + 1)).value_or(UINT64_MAX);
    if (length > bit_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "network '{}': expected a prefix length from 0 to {}", text, bit_count);
    }
  }
  IpNetwork network;
  network.bytes_ = get_ipv6_bytes(*address);
  network.prefix_length_ = 128 - bit_count + length;
  return network;
}

bool IpNetwork::contains_address(const SocketAddress& address) const {
  const std::array<std::uint8_t, 16> bytes = get_ipv6_bytes(address);
  for (std::size_t bit = 0; bit < prefix_length_; ++bit) {
    if (((bytes[bit / 8] ^ bytes_[bit / 8]) & (0x80 >> bit % 8)) != 0) {
      return false;
    }
  }
  return true;
}

bool is_loopback_address(const SocketAddress& address) {
  return IpNetwork::parse_network("127.0.0.0/8")->contains_address(address) ||
         IpNetwork::parse_network("::1")->contains_address(address);
}

}  // namespace qfence::blockd

#pragma once

// Header-only and free of dependencies, so that the static qfence-simvm can use it.

#include <arpa/inet.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/integer_parser.h"

namespace qfence {

// An IPv4 or IPv6 address with a port, in the layout of the socket API.
union SocketAddress {
  sockaddr_in6 ipv6{};
  sockaddr_in ipv4;
  sockaddr generic;

  bool is_ipv4() const { return generic.sa_family == AF_INET; }
  socklen_t get_length() const { return is_ipv4() ? sizeof(ipv4) : sizeof(ipv6); }
  // Both families store the port at the same offset.
  std::uint16_t get_port() const { return ntohs(ipv4.sin_port); }
  void set_port(std::uint16_t port) { ipv4.sin_port = htons(port); }
};

// Parses a numeric IPv4 or IPv6 address. The port of the result is 0.
inline std::optional<SocketAddress> parse_ip_address(std::string_view text) {
  const std::string terminated_text(text);
  SocketAddress address;
  if (::inet_pton(AF_INET, terminated_text.c_str(), &address.ipv4.sin_addr) == 1) {
    address.ipv4.sin_family = AF_INET;
  } else if (::inet_pton(AF_INET6, terminated_text.c_str(), &address.ipv6.sin6_addr) == 1) {
    address.ipv6.sin6_family = AF_INET6;
  } else {
    return std::nullopt;
  }
  return address;
}

// Parses "192.0.2.1:80" or "[2001:db8::1]:80". Resolves no names.
inline std::optional<SocketAddress> parse_socket_address(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) {
    return std::nullopt;
  }
  std::string_view ip_text = text.substr(0, colon_index);
  const bool has_brackets = ip_text.starts_with('[') && ip_text.ends_with(']');
  if (has_brackets) {
    ip_text = ip_text.substr(1, ip_text.size() - 2);
  }
  std::optional<SocketAddress> address = parse_ip_address(ip_text);
  const auto port = parse_unsigned<std::uint16_t>(text.substr(colon_index + 1));
  if (!address || address->is_ipv4() == has_brackets || !port) {
    return std::nullopt;
  }
  address->set_port(*port);
  return address;
}

inline std::string format_ip_address(const SocketAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> buffer{};
  if (address.is_ipv4()) {
    ::inet_ntop(AF_INET, &address.ipv4.sin_addr, buffer.data(), buffer.size());
  } else {
    ::inet_ntop(AF_INET6, &address.ipv6.sin6_addr, buffer.data(), buffer.size());
  }
  return buffer.data();
}

inline std::string format_socket_address(const SocketAddress& address) {
  const std::string ip_text = format_ip_address(address);
  return (address.is_ipv4() ? ip_text : "[" + ip_text + "]") + ":" +
         std::to_string(address.get_port());
}

// Makes close(), and the death of the process, reset the connection and drop unsent data.
inline void enable_reset_on_close(int socket) {
  const linger option{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket, SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

inline void set_socket_option(int socket, int level, int name, int value) {
  ::setsockopt(socket, level, name, &value, sizeof(value));
}

}  // namespace qfence

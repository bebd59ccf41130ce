#pragma once

#include <array>
#include <cstdint>

#include "watchdog/socket_table.h"

namespace qfence {

// In network byte order. An IPv4 address is the first word.
using RouteAddress = std::array<std::uint32_t, 4>;

// The properties of a packet that can select its route. Zero means unspecified.
struct RouteQuery {
  std::uint8_t family = 0;
  RouteAddress source{};
  RouteAddress destination{};
  std::uint32_t bound_interface_index = 0;
  std::uint32_t mark = 0;
  std::uint32_t user_id = 0;
  bool is_tcp = false;            // Otherwise UDP.
  std::uint16_t source_port = 0;  // Both ports are in network byte order.
  std::uint16_t destination_port = 0;
};

RouteQuery make_route_query(const TcpSocketInfo& socket);

// Returns the index of the interface to which such a packet is routed, or 0 without a route.
int find_egress_interface(const RouteQuery& query);

}  // namespace qfence

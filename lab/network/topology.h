#pragma once

#include <cstdint>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/os/socket_address.h"

namespace qfence::labnet {

constexpr std::size_t kMaxLinkCount = 8;

// One host's attachment to one network.
struct Link {
  std::size_t host_index = 0;
  std::size_t link_index = 0;
};

// One direction between two links.
struct Path {
  Link source;
  Link destination;

  Path get_reverse() const { return {destination, source}; }
};

// An address that the proxy listens on.
struct Route {
  SocketAddress proxy;
  SocketAddress target;
  Link link;  // The receiver of cluster traffic, or the client of the block service.
  bool is_storage = false;
};

struct Topology {
  std::uint64_t seed = 0;
  std::size_t thread_count = 1;
  std::unordered_map<std::string, std::size_t> host_indexes;
  std::unordered_map<in_addr_t, Link> links_by_source_ip;
  std::vector<Route> routes;
};

}  // namespace qfence::labnet

#pragma once

#include <algorithm>
#include <set>

#include "cluster/cluster_state.h"

namespace qfence {

// Whether the online hosts outside `failed_hosts` are a majority of the voters.
inline bool has_quorum_without(const ClusterState& state, const std::set<HostId>& failed_hosts) {
  const auto survivor_count = std::ranges::count_if(state.get_hosts(), [&](const Host& host) {
    return host.state == HostState::kOnline && !failed_hosts.contains(host.id);
  });
  return 2 * static_cast<std::size_t>(survivor_count) > state.get_hosts().size();
}

}  // namespace qfence

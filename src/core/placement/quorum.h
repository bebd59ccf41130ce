#pragma once

#include <algorithm>
#include <set>

#include "core/state/cluster_state.h"

namespace qfence {

// A witness holds no lease, so it never joins, and the state cannot tell whether it is up.
inline bool is_presumed_voting(const Host& host) {
  return host.state == HostState::kOnline || (host.spec->is_witness() && !host.is_retired);
}

// Whether the voting hosts outside `failed_hosts` are a majority of the voters.
inline bool has_quorum_without(const ClusterState& state, const std::set<HostId>& failed_hosts) {
  const auto survivor_count = std::ranges::count_if(state.get_hosts(), [&](const Host& host) {
    return is_presumed_voting(host) && !failed_hosts.contains(host.id);
  });
  return 2 * static_cast<std::size_t>(survivor_count) > state.get_hosts().size();
}

}  // namespace qfence

#pragma once

#include <algorithm>
#include <set>

#include "core/placement/planner.h"

namespace qfence {

// A witness holds no lease, so it never joins, and the state cannot tell whether it is up.
inline bool is_presumed_voting(const Host& host) {
  return host.state == HostState::kOnline || (host.spec->is_witness() && !host.is_retired);
}

// Whether the hosts outside `failed_hosts` that can accept an entry are a majority of the voters.
inline bool has_quorum_without(const ClusterState& state, const HostHealth& health,
                               const std::set<HostId>& failed_hosts) {
  const auto survivor_count = std::ranges::count_if(state.get_hosts(), [&](const Host& host) {
    return is_presumed_voting(host) && !failed_hosts.contains(host.id) &&
           !health.unreachable_hosts.contains(host.id) &&
           !health.disk_fault_hosts.contains(host.id);
  });
  return 2 * static_cast<std::size_t>(survivor_count) >
         state.get_hosts().size() + 2 * health.unlisted_disk_fault_count;
}

}  // namespace qfence

#pragma once

// The only code that revokes a host which still renews its lease without an operator's request.
// journal/revoking-renewing-hosts.md justifies each case.

#include <vector>

#include "core/lease/lease_report.h"
#include "core/state/cluster_state.h"

namespace qfence {

// Returns those of `unresponsive_hosts` and of the hosts with hung stops that the rate limit
// admits. `state` includes the entries that are not committed yet. The limit derives from it, so it
// holds across leader changes.
std::vector<RevocableIncarnation> select_revocations(
    const ClusterState& state, const std::vector<RevocableIncarnation>& unresponsive_hosts,
    std::int64_t cluster_time_ms);

}  // namespace qfence

#pragma once

// Which hosts are on the short lease, and how long the silence of each is tolerated.

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "core/state/cluster_state.h"

namespace qfence {

// The total silence of `host` that is tolerated. Empty if it must stay on the long lease.
std::optional<Duration> get_failover_delay(const ClusterState& state, const Host& host);
// Whether the leader may mark the slots of `host`, once it is silent.
bool may_mark_slots(const ClusterState& state, const Host& host, std::int64_t cluster_time_ms);

}  // namespace qfence

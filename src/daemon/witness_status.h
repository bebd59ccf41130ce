#pragma once

#include <algorithm>

#include "cluster/cluster_state.h"

namespace qfence {

// A witness has no VM to stop, so it needs no watchdog. It still joins and renews a lease, which
// records in the state whether it is up. Returns the status of a watchdog that obeys `state` at
// once.
inline WatchdogStatus derive_witness_status(const ClusterState& state, const Host& witness) {
  if (witness.state != HostState::kOnline) {
    return {.phase = WatchdogPhase::kUnbound,
            .join_token = std::max<std::uint64_t>(witness.join_token + 1, 1)};
  }
  return {.phase = WatchdogPhase::kLeased,
          .join_token = witness.join_token,
          .incarnation = witness.incarnation,
          .arm_generation = state.get_arm_generation(),
          .is_disarmed = state.is_disarmed()};
}

}  // namespace qfence

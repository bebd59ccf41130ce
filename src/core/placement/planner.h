#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "core/state/cluster_state.h"

namespace qfence {

// What the lease layer knows beyond the committed state. Neither kind of host gets a VM.
struct HostHealth {
  std::set<HostId> silent_hosts;  // Capacity is kept for their VMs, by priority.
  std::set<HostId> lagging_hosts;

  bool operator==(const HostHealth&) const = default;
};

struct Plan {
  std::vector<cluster_pb::Command> commands;  // To be applied in this order.
  // The cluster time at which the result can change although state and health do not.
  std::optional<std::int64_t> replan_time_ms;
  // Queued VMs without rules that fit on no host. They cost far less time than the other ones.
  std::size_t oversized_vm_count = 0;
};

// A deterministic, level-triggered function. Call it when the state or `health` has changed and at
// replan_time_ms, on a state that includes the commands already proposed. It visits no VM while
// none is queued, waiting or due to move. Precondition: cluster_time_ms is at least the state's,
// and the entry that carries the commands is stamped no earlier.
Plan plan(const ClusterState& state, const HostHealth& health, std::int64_t cluster_time_ms);

// The leader calls this before it proposes an operator command; any other command is refused. It
// adds the MoveHints to a RelocateVm or MigrateVm. Only the state refuses such a request, because
// only the state knows whether its idempotency key has already taken effect.
Status prepare_request(const ClusterState& state, const HostHealth& health,
                       cluster_pb::Command& command);

}  // namespace qfence

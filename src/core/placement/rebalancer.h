#pragma once

// Evens out the load, and restores preferred locations and spread rules.

#include <vector>

#include "core/placement/moves.h"

namespace qfence {

struct RebalanceMove {
  VmId vm;
  HostId source;
  HostId destination;
  bool is_for_rule = false;
  std::int64_t wait_ms = 0;  // Until the probation of `destination` ends.
};

// A host's utilization is that of its scarcer resource.
struct UtilizationRange {
  double lowest = 0;
  double highest = 0;
};

struct RebalancePreview {
  std::vector<RebalanceMove> moves;
  UtilizationRange before;
  UtilizationRange after;
  std::size_t lower_bound = 0;  // No fewer moves relieve each host of as much.
};

// The moves that a rebalancing would make from `state`. O(VMs); call it off the node's thread.
RebalancePreview preview_rebalancing(const ClusterState& state, const HostHealth& health,
                                     bool allows_restart);

// Issues the next moves of a requested or automatic rebalancing, unless the plan has other work or
// a recovery is in progress.
void continue_rebalancing(PlanContext& context, Mover& mover);

// `move` is a Plan::unchecked_move. Compute the next plan before any request is admitted.
void record_move_verdict(const cluster_pb::Command& move, const Status& verdict,
                         std::int64_t cluster_time_ms, PlanHints& hints);

}  // namespace qfence

#pragma once

#include "core/raft/raft_node.h"
#include "core/state/cluster_state.h"

namespace qfence {

// Moves the leadership away from a host that should not lead. The interval between attempts grows,
// because in a partial partition this host may be the only possible leader.
class LeadershipTransfer {
 public:
  LeadershipTransfer(HostId self, RaftNode& raft) : self_(self), raft_(raft) {}

  // With is_exiting, any voter is a target if no eligible one can take over.
  void start_attempt_if_due(const ClusterState& state, bool is_exiting, MonotonicTime now);
  void reset_backoff() { backoff_ = {}; }

 private:
  HostId self_;
  RaftNode& raft_;
  MonotonicTime next_attempt_time_;
  Duration backoff_{};
};

}  // namespace qfence

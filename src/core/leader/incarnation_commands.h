#pragma once

// The commands with which a leader ends and begins incarnations. `state` is that at its log's end.

#include <map>
#include <vector>

#include "core/leader/leader_log.h"
#include "core/lease/lease_report.h"

namespace qfence {

using CommandList = std::vector<cluster_pb::Command>;

cluster_pb::Revoke make_revocation(const RevocableIncarnation& revocable,
                                   const LeaseReport& report);

// Adds a Revoke to `commands` for each of `revocable` that is still online.
void add_revocations(const ClusterState& state, const std::vector<RevocableIncarnation>& revocable,
                     const LeaseReport& report, CommandList& commands);

// Adds the Fenced commands that are due, and returns when to call it again. Invariant: none is
// added before its fence_time, so none can commit within the fence margin.
MonotonicTime add_fences(const ClusterState& state, const LeaseReport& report,
                         const LeaderTimes& times, CommandList& commands);
// Removes the fences that would make one step too long, and returns whether there was one. The next
// call of add_fences() adds them again.
bool defer_excess_fences(const ClusterState& state, CommandList& commands);

// A Join waits here until the previous incarnation is fenced, and then precedes the plan. After a
// power loss of every host, the plan therefore sees all hosts that are back.
class JoinQueue {
 public:
  void add_join(HostId host, cluster_pb::Command command, std::int64_t expiry_cluster_time_ms) {
    joins_[host] = {std::move(command), expiry_cluster_time_ms};
  }
  CommandList take_due_joins(const ClusterState& state, const LeaseReport& report,
                             const LeaderTimes& times);

 private:
  struct PendingJoin {
    cluster_pb::Command command;
    std::int64_t expiry_cluster_time_ms = 0;
    bool was_announced = false;  // A lease report has shown a join token of this host since.
  };

  std::map<HostId, PendingJoin> joins_;
};

}  // namespace qfence

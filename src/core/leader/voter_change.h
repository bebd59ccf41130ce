#pragma once

// A lease and an election need direct paths to a majority. The log also passes through a relay, so
// Raft's own check of a new configuration cannot tell whether each host would keep its majority.

#include "core/leader/silence_poll.h"
#include "core/routing/router.h"
#include "core/state/cluster_state.h"

namespace qfence {

// The voter that `next` adds or removes, if that can cost a host its majority; otherwise unset.
HostId find_critical_voter(const Configuration& current, const Configuration& next);

node_pb::SilenceQuery answer_voter_change_query(node_pb::SilenceQuery query,
                                                const Configuration& configuration,
                                                const LeaseReport& report, const Router& router);

// Fails if a voter of `next` has a majority now, and would have none of `next`. Empty until `poll`
// has decided that.
std::optional<Status> check_voter_change(const SilencePoll& poll, const Configuration& next,
                                         const ClusterState& state, const RaftNode& raft,
                                         MonotonicTime now);

}  // namespace qfence

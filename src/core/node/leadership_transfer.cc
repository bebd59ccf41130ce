#include "core/node/leadership_transfer.h"

#include <algorithm>
#include <vector>

#include "base/instrumentation.h"

namespace qfence {

void LeadershipTransfer::start_attempt_if_due(const ClusterState& state, bool is_exiting,
                                              MonotonicTime now) {
  constexpr Duration kMaxBackoff = 60s;
  if (now < next_attempt_time_ - (is_exiting ? backoff_ : Duration()) || !raft_.can_propose()) {
    return;
  }
  std::vector<HostId> targets;
  for (const Host& host : state.get_hosts()) {
    if (host.id != self_ && !host.spec->is_witness() && !host.is_leaving && !host.is_retired) {
      targets.push_back(host.id);
    }
  }
  if ((!targets.empty() && raft_.transfer_leadership(targets, now)) ||
      (is_exiting && raft_.transfer_leadership({}, now))) {
    QFENCE_PROBE("node_leadership_handed_over");
    const bool is_repeated = now - kMaxBackoff < next_attempt_time_;
    backoff_ = is_repeated && !is_exiting ? std::min(kMaxBackoff, 2 * backoff_ + 1s) : Duration();
    next_attempt_time_ = now + raft_.get_election_timeout() + backoff_;
  }
}

}  // namespace qfence

#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "core/log/cluster_clock.h"
#include "core/raft/raft_node.h"
#include "core/routing/node.pb.h"
#include "core/routing/node_types.h"
#include "core/state/cluster_state.h"

namespace qfence {

struct VoterCounts {
  std::size_t reached = 0;
  std::size_t needed = 0;
  std::size_t total = 0;

  bool has_majority() const { return reached >= needed; }
};

// Follows each change and read that this host's API accepted until its outcome is known.
//
// A change is proposed to the leader of one term, which appends it at most once. Its outcome is
// read from this host's own applied log. If an entry of a later term applies first, the change is
// certainly not in the log, and is proposed again.
class RequestTracker {
 public:
  RequestTracker(std::uint64_t boot_id, RaftNode& raft, const ClusterClock& clock);

  void submit_change(RequestId id, ChangeRequest request, MonotonicTime now);
  void submit_read(RequestId id, MonotonicTime now);

  void handle_applied_entry(const cluster_pb::Entry& entry, const ApplyResult& result,
                            const AppliedChangePointer& change = {});
  void handle_installed_snapshot();
  void handle_read_result(const ReadResult& result);
  void handle_refusal(const node_pb::Refusal& refusal);

  // Returns the proposals that are due for the current leader. A host that reaches no majority
  // proposes no new change, so that it can refuse it with certainty. `state` is that at `applied`.
  std::vector<node_pb::Proposal> take_proposals(const ClusterState& state, LogPosition applied,
                                                VoterCounts voters, MonotonicTime now);
  // Completes reads, and fails the requests that have timed out or cannot reach a majority.
  std::vector<RequestOutcome> take_outcomes(LogPosition applied, VoterCounts voters,
                                            MonotonicTime now);
  MonotonicTime get_next_wakeup() const;
  bool is_observed(const cluster_pb::Entry& entry) const;
  std::size_t count_requests() const { return requests_.size(); }

 private:
  struct Request {
    MonotonicTime submit_time;
    // Empty for a read. proposal->term() is 0 while the change is certainly not in any log.
    std::optional<node_pb::Proposal> proposal;
    MonotonicTime resend_time = MonotonicTime::max();
    bool may_be_in_snapshot = false;
    std::optional<LogIndex> read_index;
    bool is_observed = false;

    bool may_be_stored() const { return proposal && proposal->term() != 0; }
  };

  bool add_request(RequestId id, Request request);
  void complete_request(RequestId id, Status status, LogIndex revision,
                        const AppliedChangePointer& change = {});
  Error describe_failure(const Request& request, VoterCounts voters, MonotonicTime now) const;
  Duration get_timeout() const;

  std::uint64_t boot_id_;
  RaftNode& raft_;
  const ClusterClock& clock_;
  std::map<RequestId, Request> requests_;
  std::vector<RequestOutcome> outcomes_;
};

}  // namespace qfence

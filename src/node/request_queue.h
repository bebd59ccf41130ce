#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "node/leader_log.h"
#include "node/node.pb.h"
#include "placement/planner.h"

namespace qfence {

// The leader's side of operator requests: appends or refuses each of them once in this term.
class RequestQueue {
 public:
  RequestQueue(HostId self, const RaftNode& raft) : self_(self), raft_(raft) {}

  void add_request(HostId origin, node_pb::Proposal proposal, std::int64_t cluster_time_ms);
  // Precondition: raft.can_propose().
  void append_requests(LeaderLog& log, const HostHealth& health, const LeaderTimes& times);
  std::vector<std::pair<HostId, node_pb::Refusal>> take_refusals() {
    return std::exchange(refusals_, {});
  }
  // A queued request removes this host, which only another leader can do.
  bool needs_other_leader() const { return needs_other_leader_; }

 private:
  using RequestKey = std::pair<std::uint64_t, std::uint64_t>;  // Origin boot and request id.
  struct Request {
    HostId origin;
    node_pb::Proposal proposal;
    std::int64_t arrival_cluster_time_ms = 0;
  };

  // Returns false if the request must wait.
  bool process_request(Request& request, LeaderLog& log, const HostHealth& health,
                       const LeaderTimes& times);
  void refuse_request(const Request& request, const Error& error);

  HostId self_;
  const RaftNode& raft_;
  std::vector<Request> queue_;
  // Each request of this term until it expires, and its refusal if there was one.
  std::map<RequestKey, std::optional<node_pb::Refusal>> seen_requests_;
  std::deque<std::pair<std::int64_t, RequestKey>> expiries_;
  std::vector<std::pair<HostId, node_pb::Refusal>> refusals_;
  bool needs_other_leader_ = false;
};

}  // namespace qfence

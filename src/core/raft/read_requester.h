#pragma once

#include <deque>

#include "core/raft/raft_context.h"

namespace qfence {

// Obtains read indexes from the leader, which may be this host. One request covers all reads.
class ReadRequester {
 public:
  explicit ReadRequester(RaftContext& context) : context_(context) {}

  void add_read(RequestId id);
  void cancel_read(RequestId id);
  void handle_response(const raft_pb::Message& message);
  // Sends a request if there is a new read or a new leader, or if a retransmission is due.
  void send_request(HostId leader);
  MonotonicTime get_next_wakeup() const;
  std::vector<ReadResult> take_results();

 private:
  struct PendingRead {
    RequestId id;
    std::uint64_t preceding_round = 0;  // Only responses to later rounds complete the read.
  };

  RaftContext& context_;
  std::deque<PendingRead> reads_;
  std::vector<ReadResult> results_;
  HostId leader_;
  MonotonicTime next_send_time_;
};

}  // namespace qfence

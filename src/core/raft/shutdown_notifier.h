#pragma once

#include "core/raft/raft_context.h"

namespace qfence {

// The last role of a verified follower whose host shuts down. It stores the level unverified, and
// then answers the leader of this term with notices, until one is confirmed. It takes no other
// step: the leader relies on this boot never voting or acknowledging again.
class ShutdownNotifier {
 public:
  explicit ShutdownNotifier(RaftContext& context)
      : context_(context), end_time_(context.now + 2 * context.get_election_timeout()) {
    context.hard_state.trust = DiskTrust::kUnverified;
  }

  void handle_message(HostId from, const raft_pb::Message& message) {
    if (!message.has_append_request() || Term(message.term()) != context_.hard_state.term ||
        context_.durable_hard_state.trust == DiskTrust::kVerified) {
      return;
    }
    if (has_sent_notice_ && message.append_request().leader().has_shutdown_notice()) {
      end_time_ = context_.now;
    }
    context_.send_response(from, message.tag()).mutable_shutdown_notice();
    has_sent_notice_ = true;
  }

  // A notice that is lost leaves an ordinary reboot.
  MonotonicTime get_end_time() const { return end_time_; }

 private:
  RaftContext& context_;
  MonotonicTime end_time_;
  bool has_sent_notice_ = false;
};

}  // namespace qfence

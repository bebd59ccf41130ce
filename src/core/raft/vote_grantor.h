#pragma once

#include "core/raft/candidacy_timer.h"

namespace qfence {

// Answers pre-vote and vote requests. Each response carries this host's DiskTrust, from which the
// candidate decides which quorum a grant counts toward.
class VoteGrantor {
 public:
  VoteGrantor(RaftContext& context, CandidacyTimer& timer) : context_(context), timer_(timer) {}

  // Returns whether this voter agrees that there is no leader, whatever the candidate's log.
  bool handle_pre_vote_request(HostId from, const raft_pb::Message& message);
  // Precondition: message.term() does not exceed the current term.
  void handle_vote_request(HostId from, const raft_pb::Message& message);
  // Sends the grant once it is durable.
  void send_durable_grant();

 private:
  struct Grant {
    Term term;
    raft_pb::RequestTag tag;
    MonotonicTime time;  // When it was decided, then when it became durable.
    bool is_durable = false;
    bool needs_response = true;
  };

  bool has_current_grant() const { return grant_ && grant_->term == context_.hard_state.term; }
  bool expects_leader() const;
  bool is_log_acceptable(const raft_pb::VoteRequest& request) const;
  void send_response(HostId to, const raft_pb::RequestTag& tag, bool is_granted);

  RaftContext& context_;
  CandidacyTimer& timer_;
  std::optional<Grant> grant_;
};

}  // namespace qfence

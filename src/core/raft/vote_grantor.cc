#include "core/raft/vote_grantor.h"

#include <utility>

#include "core/raft/raft_codec.h"

namespace qfence {

bool VoteGrantor::handle_pre_vote_request(HostId from, const raft_pb::Message& message) {
  const raft_pb::VoteRequest& request = message.vote_request();
  const bool is_election_due =
      Term(message.term()) >= context_.hard_state.term && !expects_leader();
  if (is_election_due) {
    timer_.observe_candidate(from, decode_position(request.last_position()));
  }
  send_response(from, message.tag(), is_election_due && is_log_acceptable(request));
  return is_election_due;
}

void VoteGrantor::handle_vote_request(HostId from, const raft_pb::Message& message) {
  HardState& hard_state = context_.hard_state;
  const bool is_current_term = Term(message.term()) == hard_state.term;
  if (is_current_term && !hard_state.vote.is_set() && is_log_acceptable(message.vote_request())) {
    hard_state.vote = from;
    grant_ = Grant{hard_state.term, message.tag(), context_.now};
    timer_.wait_for_leader();
  } else if (is_current_term && has_current_grant() && hard_state.vote == from &&
             grant_->tag.round() == message.tag().round()) {
    // Only a retransmission is granted again. A restarted candidate may have led in this term.
    grant_->tag = message.tag();
    grant_->needs_response = true;
  } else {
    send_response(from, message.tag(), false);
  }
}

void VoteGrantor::send_durable_grant() {
  if (!has_current_grant() || !grant_->needs_response || !context_.is_vote_durable()) {
    return;
  }
  if (!std::exchange(grant_->is_durable, true)) {
    grant_->time = context_.now;
  }
  grant_->needs_response = false;
  send_response(context_.hard_state.vote, grant_->tag, true);
}

bool VoteGrantor::expects_leader() const {
  // Shorter than the timeout, since the first candidate may have missed the last heartbeat.
  const Duration interval = context_.get_election_timeout() - context_.get_heartbeat_interval();
  return context_.has_leader_contact_within(
             std::min(interval, context_.get_leader_timeout() - 100ms)) ||
         context_.is_vote_pending() ||
         (has_current_grant() && (!grant_->is_durable || context_.now < grant_->time + interval));
}

bool VoteGrantor::is_log_acceptable(const raft_pb::VoteRequest& request) const {
  return decode_position(request.last_position()) >= context_.log.get_last_position();
}

void VoteGrantor::send_response(HostId to, const raft_pb::RequestTag& tag, bool is_granted) {
  context_.send_response(to, tag).mutable_vote_response()->set_is_granted(is_granted);
}

}  // namespace qfence

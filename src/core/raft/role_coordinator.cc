#include "core/raft/role_coordinator.h"

#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"

namespace qfence {
namespace {

constexpr int kOverrideTimeoutCount = 60;
// A bare majority may have forgotten terms. Skipping ahead keeps it from reusing one, so a voter
// that returns later detects the entries on which it disagrees.
constexpr std::uint64_t kOverrideTermStep = 1'000'000;
// Above this round-trip estimate, a voter without a leader measures whether it still holds.
constexpr Duration kPingThreshold = 500ms;
constexpr std::size_t kPingPeerCount = 5;

}  // namespace

void RoleCoordinator::handle_message(HostId from, const raft_pb::Message& message) {
  if (notifier_) {
    notifier_->handle_message(from, message);
    return;
  }
  detect_stale_disk(LogIndex(message.acknowledged_index()));
  detect_disk_copy(message);
  switch (message.body_case()) {
    case raft_pb::Message::kVoteRequest:
      handle_vote_request(from, message);
      break;
    case raft_pb::Message::kAppendRequest:
      handle_leader_request(from, message, message.append_request().leader());
      break;
    case raft_pb::Message::kSnapshotRequest:
      handle_leader_request(from, message, message.snapshot_request().leader());
      break;
    case raft_pb::Message::kReadRequest:
      if (leader_) {
        leader_->handle_read_request(from, message.tag());
      }
      break;
    case raft_pb::Message::kPingRequest:
      context_.send_response(from, message.tag()).mutable_ping_response();
      break;
    default:
      handle_response(from, message);
  }
}

void RoleCoordinator::detect_stale_disk(LogIndex acknowledged_index) {
  if (context_.hard_state.trust == DiskTrust::kUnverified &&
      acknowledged_index > context_.log.get_highest_durable_index()) {
    QFENCE_PROBE("raft_disk_behind_acknowledgement");
    context_.hard_state.trust = DiskTrust::kIncomplete;
    leader_.reset();
  }
}

// The store cannot detect the copy of a founding state, or of one that release 0.4.0 wrote last. If
// the cluster has moved on, this voter may have lost what it acknowledged.
void RoleCoordinator::detect_disk_copy(const raft_pb::Message& message) {
  const bool may_be_copy =
      (message.is_founding_complete() && context_.has_only_founding_state()) ||
      (message.has_committed_feature_version() && context_.log.get_last_index().is_set() &&
       context_.get_configuration().feature_version == 0);
  // After the first contact, such a log may be a leader's snapshot.
  if (may_be_copy && !context_.last_leader_contact &&
      context_.hard_state.trust == DiskTrust::kUnverified &&
      !std::exchange(context_.hard_state.is_copy, true)) {
    candidate_.discard_ballots();
  }
}

void RoleCoordinator::handle_vote_request(HostId from, const raft_pb::Message& message) {
  if (!message.vote_request().is_pre_vote()) {
    advance_term(Term(message.term()));
    grantor_.handle_vote_request(from, message);
  } else if (grantor_.handle_pre_vote_request(from, message)) {
    candidate_.observe_pre_vote(message.vote_request());
  }
}

void RoleCoordinator::handle_leader_request(HostId from, const raft_pb::Message& message,
                                            const raft_pb::LeaderState& state) {
  advance_term(Term(message.term()));
  if (Term(message.term()) < context_.hard_state.term) {
    context_.send_response(from, message.tag()).mutable_append_response();
    return;
  }
  if (leader_) {
    return;
  }
  if (!follower_) {
    follower_.emplace(context_, from);
    candidate_.discard_ballots();
    // This host may have cast a vote in this term and forgotten it.
    if (!context_.hard_state.vote.is_set()) {
      context_.hard_state.vote = from;
    }
  }
  follower_->handle_request(message);
  if (state.has_quorum()) {
    record_leader_contact(from);
    context_.override_expiry = MonotonicTime::min();
    timer_.wait_for_leader();
  }
  if (message.append_request().starts_election() && context_.get_trust() == DiskTrust::kVerified) {
    QFENCE_PROBE("raft_leadership_transferred");
    start_election();
  }
}

void RoleCoordinator::handle_response(HostId from, const raft_pb::Message& message) {
  if (message.tag().boot_id() != context_.hard_state.boot_id) {
    QFENCE_PROBE("raft_response_to_previous_boot");
    return;
  }
  if (message.has_read_response()) {
    reads_.handle_response(message);
    return;
  }
  if (!context_.get_configuration().has_voter(from)) {
    return;
  }
  context_.round_trips.add_sample(from, MonotonicTime(Duration(message.tag().send_time_ns())),
                                  context_.now);
  const Term term(message.term());
  if (message.has_vote_response() && candidate_.has_ballot()) {
    advance_term(term);
    candidate_.handle_vote_response(from, message);
  } else if (message.has_append_response()) {
    advance_term(term);
    if (leader_ && term == context_.hard_state.term) {
      leader_->handle_append_response(from, message);
    }
  } else if (message.has_shutdown_notice() && leader_ && term == context_.hard_state.term) {
    leader_->handle_shutdown_notice(from, message);
  }
}

void RoleCoordinator::advance_term(Term term) {
  if (term <= context_.hard_state.term) {
    return;
  }
  context_.hard_state.term = term;
  context_.hard_state.vote = HostId();
  context_.backoff.record_term_change(context_.now);
  leader_.reset();
  follower_.reset();
  candidate_.discard_ballots();
  timer_.wait_for_retry();
}

void RoleCoordinator::record_leader_contact(HostId leader) {
  context_.last_leader = leader;
  context_.last_leader_term = context_.hard_state.term;
  context_.last_leader_contact = context_.now;
  candidate_.handle_leader_contact();
}

HostId RoleCoordinator::get_leader() const {
  if (leader_) {
    return leader_->has_quorum() ? context_.options.self : HostId();
  }
  const bool has_leader = follower_ && context_.last_leader_term == context_.hard_state.term &&
                          context_.has_leader_contact_within(context_.get_election_timeout());
  return has_leader ? context_.last_leader : HostId();
}

void RoleCoordinator::accept_bare_majority() {
  context_.override_expiry = context_.now + kOverrideTimeoutCount * context_.get_election_timeout();
  candidate_.discard_ballots();
  timer_.expire_now();
}

// A notice from the time of trust_intact_disks would stay in force after that setting is off.
bool RoleCoordinator::can_send_notice() const {
  return context_.get_trust() == DiskTrust::kVerified &&
         !context_.get_configuration().trusts_intact_disks;
}

void RoleCoordinator::begin_shutdown() {
  const bool may_notify = can_send_notice() && !leader_;
  shutdown_deadline_ =
      std::min(shutdown_deadline_,
               may_notify ? context_.now + context_.get_election_timeout() : context_.now);
}

void RoleCoordinator::start_election() {
  const std::uint64_t step = context_.accepts_bare_majority() ? kOverrideTermStep : 1;
  advance_term(Term(context_.hard_state.term.get_value() + step));
  candidate_.start_vote();
}

void RoleCoordinator::run_candidate() {
  switch (candidate_.run_timers()) {
    case Candidate::Outcome::kWonPreVote:
      start_election();
      break;
    case Candidate::Outcome::kWonVote:
      QFENCE_CHECK(!follower_ && context_.hard_state.vote == context_.options.self,
                   "voter {} won term={}, in which it follows a leader or voted for {}",
                   context_.options.self, context_.hard_state.term, context_.hard_state.vote);
      leader_.emplace(context_, candidate_.is_cold_start());
      break;
    case Candidate::Outcome::kUndecided:
      break;
  }
}

void RoleCoordinator::run_timers() {
  if (!notifier_ && shutdown_deadline_ != MonotonicTime::max() &&
      context_.now < shutdown_deadline_ && follower_ && follower_->has_responded_as_verified() &&
      can_send_notice()) {
    notifier_.emplace(context_);
  }
  if (notifier_) {
    return;
  }
  context_.round_trips.update_estimate(context_.now);
  context_.backoff.expire_term_changes(context_.now);
  // An election that needs this vote waits for its write, however slow. Another one would too.
  if (std::exchange(was_vote_pending_, context_.is_vote_pending()) || was_vote_pending_) {
    timer_.wait_for_leader();
  }
  grantor_.send_durable_grant();
  if (!leader_) {
    run_candidate();
  }
  if (context_.now >= get_next_ping_time()) {
    send_pings();
  }
  reads_.send_request(get_leader());
  deliver_loopback();
  if (leader_) {
    leader_->run_timers();
    if (leader_->has_quorum()) {
      record_leader_contact(context_.options.self);
    }
    deliver_loopback();
  } else if (follower_) {
    follower_->advance_commit_index();
    follower_->send_response();
  }
  if ((leader_ && leader_->has_recovered()) || (follower_ && follower_->has_recovered())) {
    context_.hard_state.trust = DiskTrust::kVerified;
    context_.hard_state.is_copy = false;
  }
}

void RoleCoordinator::deliver_loopback() {
  for (const RaftMessage& queued : std::exchange(context_.loopback, {})) {
    handle_message(context_.options.self, queued.message);
  }
}

MonotonicTime RoleCoordinator::get_next_wakeup() const {
  if (notifier_) {
    return context_.now < notifier_->get_end_time() ? notifier_->get_end_time()
                                                    : MonotonicTime::max();
  }
  return std::min({leader_ ? leader_->get_next_wakeup() : candidate_.get_next_wakeup(),
                   reads_.get_next_wakeup(), get_next_ping_time()});
}

MonotonicTime RoleCoordinator::get_next_ping_time() const {
  if (leader_ || context_.round_trips.get_estimate() < kPingThreshold) {
    return MonotonicTime::max();
  }
  return context_.last_leader_contact
             ? std::max(next_ping_time_,
                        *context_.last_leader_contact + 4 * context_.get_heartbeat_interval())
             : next_ping_time_;
}

// The peers are fixed, to open few connections, and evenly spaced, to span the racks.
void RoleCoordinator::send_pings() {
  next_ping_time_ = context_.now + 2 * context_.get_heartbeat_interval();
  const std::vector<HostId>& voters = context_.get_voters();
  const std::size_t own_index =
      std::ranges::lower_bound(voters, context_.options.self) - voters.begin();
  const std::size_t group_size = std::min(kPingPeerCount + 1, voters.size());
  for (std::size_t step = 1; step < group_size; ++step) {
    const HostId peer = voters[(own_index + step * voters.size() / group_size) % voters.size()];
    context_.send_request(peer, context_.last_round).mutable_ping_request();
  }
}

}  // namespace qfence

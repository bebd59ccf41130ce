#include "core/raft/candidate.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/instrumentation.h"
#include "core/raft/raft_codec.h"

namespace qfence {
namespace {

// A voter with a newer log that has not won after this many attempts reaches no quorum itself.
constexpr int kMaxVetoedAttempts = 10;
// The recipients of each round of pre-vote requests from a voter that hears nobody.
constexpr std::size_t kIsolatedRecipientCount = 3;

void encode_cold_start(const ColdStartStatus& status, raft_pb::ColdStartReport& report) {
  report.set_required_count(status.required_count);
  report.set_counted_count(status.counted_count);
  for (const HostId host : status.missing_hosts) {
    report.add_missing_hosts(host.get_value());
  }
}

ColdStartStatus decode_cold_start(const raft_pb::ColdStartReport& report) {
  return {report.required_count(), report.counted_count(),
          std::vector<HostId>(report.missing_hosts().begin(), report.missing_hosts().end())};
}

}  // namespace

void Candidate::observe_pre_vote(const raft_pb::VoteRequest& request) {
  is_isolated_ = false;
  if (request.override_remaining_ms() != 0 && !context_.accepts_bare_majority()) {
    context_.override_expiry = context_.now + from_milliseconds(request.override_remaining_ms());
    discard_ballots();
  }
  if (request.has_cold_start()) {
    cold_start_status_ = decode_cold_start(request.cold_start());
  }
}

void Candidate::handle_vote_response(HostId from, const raft_pb::Message& message) {
  if (std::exchange(is_isolated_, false)) {
    next_send_time_ = context_.now;
  }
  for (std::optional<Ballot>* ballot : {&pre_vote_, &vote_}) {
    if (*ballot && (*ballot)->get_round() == message.tag().round() &&
        context_.get_configuration().has_voter(from)) {
      (*ballot)->record_response(from, decode_disk_status(message),
                                 message.vote_response().is_granted());
      if (message.vote_response().is_granted() && context_.has_only_founding_state()) {
        granting_founders_.insert(from);
      }
    }
  }
}

Candidate::Outcome Candidate::run_timers() {
  if (!is_eligible()) {
    discard_ballots();
    return Outcome::kUndecided;
  }
  if (vote_ && has_won_vote()) {
    return Outcome::kWonVote;
  }
  if (is_vote_open()) {
    send_requests(*vote_, false);
    return Outcome::kUndecided;
  }
  if (context_.now < timer_.get_candidacy_time()) {
    attempt_start_time_.reset();
    return Outcome::kUndecided;
  }
  if (!attempt_start_time_) {
    attempt_start_time_ = next_send_time_ = context_.now;
  }
  if (!pre_vote_) {
    start_pre_vote_ballot(++context_.last_round);
  }
  if (has_won_pre_vote()) {
    return Outcome::kWonPreVote;
  }
  if (context_.now >= *attempt_start_time_ + context_.get_election_timeout()) {
    finish_attempt();
  } else {
    send_requests(*pre_vote_, true);
  }
  return Outcome::kUndecided;
}

MonotonicTime Candidate::get_next_wakeup() const {
  if (!is_eligible()) {
    return MonotonicTime::max();
  }
  return is_vote_open() || attempt_start_time_ ? next_send_time_ : timer_.get_candidacy_time();
}

void Candidate::start_vote() {
  context_.hard_state.vote = context_.options.self;
  vote_.emplace(++context_.last_round, context_.make_quorum_counter());
  vote_start_time_ = next_send_time_ = context_.now;
  timer_.wait_for_leader();
  // The requests need not wait for the fsync: only this ballot counts their responses, and a voter
  // does not repeat its grant for another ballot.
  send_requests(*vote_, false);
}

void Candidate::discard_ballots() {
  pre_vote_.reset();
  vote_.reset();
  attempt_start_time_.reset();
}

void Candidate::handle_leader_contact() {
  discard_ballots();
  vetoed_attempt_count_ = 0;
  is_isolated_ = false;
  is_cold_start_ = false;
  cold_start_status_.reset();
}

bool Candidate::is_eligible() const {
  return context_.get_trust() != DiskTrust::kIncomplete &&
         context_.get_configuration().has_voter(context_.options.self);
}

bool Candidate::is_vote_open() const {
  return vote_ && context_.now < vote_start_time_ + context_.get_election_timeout();
}

bool Candidate::has_won_vote() {
  if (context_.is_vote_durable()) {
    vote_->record_response(context_.options.self, context_.get_disk_status(), true);
  }
  const QuorumCounter& counter = vote_->get_quorum_counter();
  return counter.has_majority() || (is_cold_start_ && counter.has_cold_quorum());
}

// The cold-start quorum alone tolerates stale disks on a sixth of the voters. The delay and the
// veto go further: any number may be stale if one voter with the newest log is reachable.
bool Candidate::has_won_pre_vote() {
  if (pre_vote_->get_quorum_counter().has_majority()) {
    is_cold_start_ = false;
    return true;
  }
  const bool has_waited = pre_vote_->get_response_count() >= context_.get_voters().size() ||
                          context_.now > *attempt_start_time_ + context_.get_cold_start_delay();
  if (!pre_vote_->get_quorum_counter().has_cold_quorum() || !has_waited || diagnose_founding() ||
      (vetoed_attempt_count_ < kMaxVetoedAttempts && pre_vote_->has_veto())) {
    return false;
  }
  QFENCE_PROBE("raft_cold_start");
  is_cold_start_ = true;
  return true;
}

// Hosts that were installed again from their founding states look like new founders. Only the
// voter that is missing may know that the cluster has run.
std::optional<ColdStartStatus> Candidate::diagnose_founding() const {
  if (!context_.has_only_founding_state() || context_.accepts_bare_majority() ||
      context_.get_configuration().trusts_intact_disks) {
    return std::nullopt;
  }
  ColdStartStatus status{.required_count = context_.get_voters().size()};
  std::ranges::copy_if(
      context_.get_voters(), std::back_inserter(status.missing_hosts), [&](HostId voter) {
        return voter != context_.options.self && !granting_founders_.contains(voter);
      });
  status.counted_count = status.required_count - status.missing_hosts.size();
  return status.missing_hosts.empty() ? std::nullopt : std::optional(status);
}

void Candidate::start_pre_vote_ballot(std::uint64_t round) {
  pre_vote_.emplace(round, context_.make_quorum_counter());
  pre_vote_->record_response(context_.options.self, context_.get_disk_status(), true);
}

void Candidate::finish_attempt() {
  is_isolated_ = pre_vote_->get_response_count() <= 1;
  if (pre_vote_->get_quorum_counter().has_cold_quorum()) {
    QFENCE_PROBE("raft_cold_start_vetoed");
    ++vetoed_attempt_count_;
  }
  // A founding state that is known to be a copy waits for a newer log, not for the other founders.
  cold_start_status_ = context_.hard_state.is_copy ? std::nullopt : diagnose_founding();
  if (!cold_start_status_) {
    cold_start_status_ =
        diagnose_cold_start(context_.get_voters(), context_.make_quorum_counter(),
                            [&](HostId voter) { return pre_vote_->find_disk(voter); });
  }
  start_pre_vote_ballot(pre_vote_->get_round());
  attempt_start_time_.reset();
  timer_.wait_for_retry();
}

void Candidate::send_requests(const Ballot& ballot, bool is_pre_vote) {
  if (context_.now < next_send_time_) {
    return;
  }
  next_send_time_ = context_.now + context_.get_heartbeat_interval();
  raft_pb::VoteRequest request;
  request.set_is_pre_vote(is_pre_vote);
  encode_position(context_.log.get_last_position(), *request.mutable_last_position());
  if (context_.accepts_bare_majority()) {
    request.set_override_remaining_ms(to_milliseconds(context_.override_expiry - context_.now));
  }
  if (is_pre_vote && cold_start_status_) {
    encode_cold_start(*cold_start_status_, *request.mutable_cold_start());
  }
  // A network that holds packets would deliver every broadcast of a long stall at its end.
  const std::vector<HostId>& voters = context_.get_voters();
  const bool is_sampled =
      is_pre_vote && is_isolated_ && voters.size() > 2 * kIsolatedRecipientCount;
  for (std::size_t index = 0; index < (is_sampled ? kIsolatedRecipientCount : voters.size());
       ++index) {
    const HostId voter =
        voters[is_sampled
                   ? scramble_bits(context_.options.random_seed + ++sample_count_) % voters.size()
                   : index];
    if (voter != context_.options.self && !ballot.has_grant(voter)) {
      *context_.send_request(voter, ballot.get_round()).mutable_vote_request() = request;
    }
  }
}

}  // namespace qfence

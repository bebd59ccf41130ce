#pragma once

#include <set>

#include "core/raft/ballot.h"
#include "core/raft/candidacy_timer.h"

namespace qfence {

// Asks for pre-votes whenever the CandidacyTimer allows, and then for votes.
class Candidate {
 public:
  enum class Outcome { kUndecided, kWonPreVote, kWonVote };

  Candidate(RaftContext& context, CandidacyTimer& timer) : context_(context), timer_(timer) {}

  // Learns the operator's override and the cold-start status from another candidate.
  void observe_pre_vote(const raft_pb::VoteRequest& request);
  void handle_vote_response(HostId from, const raft_pb::Message& message);
  // Sends the requests that are due.
  Outcome run_timers();
  MonotonicTime get_next_wakeup() const;
  // Votes for this host in the current term, in which it has not voted, and asks the others.
  void start_vote();
  void discard_ballots();
  // Discards the ballots and all else that belongs to a period without a leader.
  void handle_leader_contact();

  bool has_ballot() const { return pre_vote_ || vote_; }
  // Whether the pre-vote needed the cold-start quorum.
  bool is_cold_start() const { return is_cold_start_; }
  const std::optional<ColdStartStatus>& get_cold_start_status() const { return cold_start_status_; }

 private:
  bool is_eligible() const;
  bool is_vote_open() const;
  bool has_won_vote();
  bool has_won_pre_vote();
  // Empty unless this host has only its founding state, and a founder has granted it no pre-vote.
  std::optional<ColdStartStatus> diagnose_founding() const;
  void start_pre_vote_ballot(std::uint64_t round);
  void finish_attempt();
  void send_requests(const Ballot& ballot, bool is_pre_vote);

  RaftContext& context_;
  CandidacyTimer& timer_;
  // Both ballots accept responses after their requests have stopped, so a quorum can form even if
  // the round trip or the voters' fsync time is underestimated.
  std::optional<Ballot> pre_vote_;
  std::optional<Ballot> vote_;
  std::optional<MonotonicTime> attempt_start_time_;  // Set while pre-vote requests are being sent.
  MonotonicTime vote_start_time_;
  MonotonicTime next_send_time_;
  int vetoed_attempt_count_ = 0;
  bool is_isolated_ = false;  // No other voter was heard in the last attempt, or since.
  std::uint64_t sample_count_ = 0;
  bool is_cold_start_ = false;
  std::set<HostId> granting_founders_;  // In any attempt since this daemon's start.
  std::optional<ColdStartStatus> cold_start_status_;
};

}  // namespace qfence

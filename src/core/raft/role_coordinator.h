#pragma once

#include "core/raft/candidate.h"
#include "core/raft/follower.h"
#include "core/raft/leader.h"
#include "core/raft/read_requester.h"
#include "core/raft/shutdown_notifier.h"
#include "core/raft/vote_grantor.h"

namespace qfence {

// Routes messages to the roles, and makes the transitions between terms and roles.
class RoleCoordinator {
 public:
  RoleCoordinator(RaftContext& context, ReadRequester& reads)
      : context_(context),
        reads_(reads),
        timer_(context),
        candidate_(context, timer_),
        grantor_(context, timer_) {}

  // Precondition: is_well_formed(message).
  void handle_message(HostId from, const raft_pb::Message& message);
  void run_timers();
  MonotonicTime get_next_wakeup() const;
  void accept_bare_majority();
  // The first run_timers() in which this host is a verified follower starts the notice.
  void begin_shutdown();
  MonotonicTime get_shutdown_end_time() const {
    return notifier_ ? notifier_->get_end_time() : shutdown_deadline_;
  }

  // Set while this host leads the current term, with or without a quorum.
  std::optional<Leader>& get_leader_role() { return leader_; }
  const Candidate& get_candidate() const { return candidate_; }
  HostId get_leader() const;

 private:
  void detect_stale_disk(LogIndex acknowledged_index);
  void detect_disk_copy(const raft_pb::Message& message);
  void handle_vote_request(HostId from, const raft_pb::Message& message);
  void handle_leader_request(HostId from, const raft_pb::Message& message,
                             const raft_pb::LeaderState& state);
  void handle_response(HostId from, const raft_pb::Message& message);
  // Enters `term` as a follower without a leader, if it exceeds the current term.
  void advance_term(Term term);
  void record_leader_contact(HostId leader);
  bool can_send_notice() const;
  void start_election();
  void run_candidate();
  void deliver_loopback();
  MonotonicTime get_next_ping_time() const;
  void send_pings();

  RaftContext& context_;
  ReadRequester& reads_;
  CandidacyTimer timer_;
  Candidate candidate_;
  VoteGrantor grantor_;
  // At most one is set, and only until the term changes.
  std::optional<Leader> leader_;
  std::optional<Follower> follower_;
  std::optional<ShutdownNotifier> notifier_;  // If set, it is the only role that runs.
  bool was_vote_pending_ = false;             // In the previous run_timers().
  MonotonicTime shutdown_deadline_ = MonotonicTime::max();
  MonotonicTime next_ping_time_ = MonotonicTime::min();
};

}  // namespace qfence

#include "core/raft/leader.h"

#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"

namespace qfence {
namespace {

// Group commit: a token bucket limits the leader to 20,000 requests per second, and each round
// carries all entries since the previous one. An idle leader sends kBurstRoundCount rounds at once.
constexpr Duration kRequestCost = 50us;
constexpr int kBurstRoundCount = 3;
constexpr Duration kReplicationStallTimeout = 15s;
constexpr std::size_t kMaxPendingReads = 100'000;
// Each request lists the outdated voters and disk faults.
constexpr std::size_t kMaxListedVoterCount = 8;

}  // namespace

Leader::Leader(RaftContext& context, bool is_cold_start)
    : context_(context),
      followers_(context, is_cold_start),
      election_time_(context.now),
      first_index_(context.log.get_last_index().get_next()),
      next_heartbeat_time_(context.now) {
  append_entry({});
}

LogIndex Leader::append_entry(std::string payload, std::optional<Configuration> configuration) {
  QFENCE_CHECK(context_.hard_state.vote == context_.options.self,
               "voter {} appends in term={}, in which it voted for {}", context_.options.self,
               context_.hard_state.term, context_.hard_state.vote);
  const LogIndex index = context_.log.get_last_index().get_next();
  context_.log.append_entry(std::make_shared<const LogEntry>(
      LogEntry{index, context_.hard_state.term, std::move(payload), std::move(configuration)}));
  needs_round_ = true;
  return index;
}

Result<LogIndex> Leader::append_configuration(Configuration configuration, std::string payload) {
  std::ranges::sort(configuration.voters);
  configuration.generation = context_.get_configuration().generation + 1;
  QFENCE_RETURN_IF_ERROR(followers_.validate_configuration(configuration));
  followers_.change_configuration(configuration);
  responses_until_commit_check_ = responses_until_read_check_ = 0;
  return append_entry(std::move(payload), std::move(configuration));
}

Status Leader::start_transfer(const std::vector<HostId>& targets) {
  if (is_transferring()) {
    return {};
  }
  transfer_target_ = followers_.select_successor(targets);
  if (!transfer_target_.is_set()) {
    return make_error(ErrorCode::kConflict,
                      "cannot transfer leadership: no target is reachable and recovered");
  }
  transfer_expiry_ = context_.now + context_.get_election_timeout();
  needs_round_ = true;
  return {};
}

void Leader::handle_append_response(HostId from, const raft_pb::Message& message) {
  const auto found = followers_.get_replicators().find(from);
  if (found == followers_.get_replicators().end()) {
    return;
  }
  Replicator& replicator = found->second;
  replicator.handle_response(message);
  followers_.clear_joining_voter_if_recovered(from);
  needs_recovery_entry_ |= replicator.needs_recovery_entry();
  needs_round_ |=
      replicator.has_pending_request() || (is_transferring() && from == transfer_target_);
  responses_until_commit_check_ -= responses_until_commit_check_ > 0 ? 1 : 0;
  responses_until_read_check_ -= responses_until_read_check_ > 0 ? 1 : 0;
}

void Leader::handle_shutdown_notice(HostId from, const raft_pb::Message& message) {
  if (const auto found = followers_.get_replicators().find(from);
      found != followers_.get_replicators().end()) {
    found->second.handle_shutdown_notice(message);
  }
}

void Leader::handle_read_request(HostId from, const raft_pb::RequestTag& tag) {
  if (reads_.empty()) {
    responses_until_read_check_ = 0;
  }
  if (has_quorum_ && reads_.size() < kMaxPendingReads) {
    reads_.push_back({from, tag, context_.last_round});
    needs_round_ = needs_read_round_ = true;
  }
}

void Leader::run_timers() {
  const bool is_heartbeat = context_.now >= next_heartbeat_time_;
  if (std::exchange(needs_recovery_entry_, false)) {
    append_recovery_entry();
  }
  if (is_heartbeat || (!has_quorum_ && responses_until_commit_check_ == 0)) {
    check_quorum();
  }
  if (is_heartbeat || responses_until_commit_check_ == 0) {
    advance_commit_index();
  }
  if (!reads_.empty() && has_committed_in_term() &&
      (is_heartbeat || responses_until_read_check_ == 0)) {
    answer_reads();
  }
  notify_commit_waiters();
  if (is_heartbeat || (needs_round_ && context_.now >= get_round_time())) {
    send_round(is_heartbeat);
  }
}

MonotonicTime Leader::get_next_wakeup() const {
  return needs_round_ ? std::min(get_round_time(), next_heartbeat_time_) : next_heartbeat_time_;
}

// A restarted voter may have forgotten a vote. The recovery entry is appended after that restart,
// so the candidate that holds the vote lacks it, and cannot win once a quorum has stored it.
void Leader::append_recovery_entry() {
  QFENCE_PROBE("raft_recovery_entry");
  const LogIndex index = append_entry({});
  for (auto& [follower, replicator] : followers_.get_replicators()) {
    if (replicator.needs_recovery_entry()) {
      replicator.set_recovery_index(index);
    }
  }
}

void Leader::check_quorum() {
  if (context_.accepts_bare_majority() &&
      followers_.count_responsive_voters(QuorumCounter(context_.get_voters().size()))
          .has_majority()) {
    context_.override_expiry = MonotonicTime::min();
  }
  const bool had_quorum = has_quorum_;
  has_quorum_ =
      followers_.count_responsive_voters(context_.make_quorum_counter()).has_any_quorum() ||
      (had_quorum && context_.now < election_time_ + context_.get_election_timeout());
  // Heartbeats are datagrams, so they pass where this leader's streams do not.
  has_quorum_ &= !followers_.is_replication_stalled(kReplicationStallTimeout +
                                                    3 * context_.get_election_timeout());
  if (!has_quorum_) {
    reads_.clear();
  } else if (!had_quorum) {
    QFENCE_PROBE("raft_leader_resumed");
  }
}

void Leader::advance_commit_index() {
  RaftLog& log = context_.log;
  const LogIndex index = followers_.find_quorum_index();
  // An entry of an earlier term can be on a majority and still be replaced (Raft paper, Figure 8).
  if (index > log.get_commit_index() && context_.now >= first_commit_time_ &&
      index >= first_index_) {
    log.commit_through(index);
    for (auto& [follower, replicator] : followers_.get_replicators()) {
      replicator.handle_commit();
    }
    needs_round_ = has_unsent_commit_ = true;
  }
  is_sent_index_on_quorum_ = index >= sent_index_;
  responses_until_commit_check_ =
      followers_.count_missing_responses([&](const Replicator& replicator) {
        return replicator.get_durable_index() > log.get_commit_index();
      });
}

void Leader::answer_reads() {
  const Term commit_term = context_.log.get_position(context_.log.get_commit_index()).term;
  QFENCE_CHECK(commit_term == context_.hard_state.term,
               "the leader of term={} answers reads at an entry of term={}",
               context_.hard_state.term, commit_term);
  const std::uint64_t confirmed_round = followers_.find_confirmed_round();
  while (!reads_.empty() && reads_.front().preceding_round < confirmed_round) {
    context_.send_response(reads_.front().requester, reads_.front().tag)
        .mutable_read_response()
        ->set_read_index(context_.log.get_commit_index().get_value());
    expedite_commit(reads_.front().requester, context_.log.get_commit_index());
    reads_.pop_front();
  }
  if (!reads_.empty()) {
    responses_until_read_check_ =
        followers_.count_missing_responses([&](const Replicator& replicator) {
          return replicator.get_answered_round() > reads_.front().preceding_round;
        });
  }
}

void Leader::notify_commit_waiters() {
  const auto end = commit_waiters_.upper_bound(context_.log.get_commit_index());
  if (end == commit_waiters_.begin()) {
    return;
  }
  ReplicationRound round{.number = ++context_.last_round, .has_quorum = has_quorum_};
  for (const auto& [index, follower] : std::ranges::subrange(commit_waiters_.begin(), end)) {
    if (const auto found = followers_.get_replicators().find(follower);
        found != followers_.get_replicators().end()) {
      found->second.send_commit_index(round);
      notification_time_ = context_.now;
    }
  }
  commit_waiters_.erase(commit_waiters_.begin(), end);
}

MonotonicTime Leader::get_round_time() const {
  // Notifications leave in an output of their own, before the round is built.
  const MonotonicTime time = std::max(next_round_time_, notification_time_ + 1ns);
  return is_sent_index_on_quorum_ || has_unsent_commit_ ? time : std::max(time, quorum_wait_end_);
}

void Leader::send_round(bool is_heartbeat) {
  const bool sends_entries = sent_index_ < context_.log.get_last_index() &&
                             (is_sent_index_on_quorum_ || context_.now >= quorum_wait_end_);
  if (sends_entries) {
    sent_index_ = context_.log.get_last_index();
  }
  context_.disk_faults = followers_.count_disk_faults(kMaxListedVoterCount);
  context_.outdated_voters = followers_.list_outdated_voters(
      context_.options.supported_feature_version, kMaxListedVoterCount);
  ReplicationRound round{.number = ++context_.last_round,
                         .is_heartbeat = is_heartbeat,
                         .confirms_reads = std::exchange(needs_read_round_, false),
                         .has_quorum = has_quorum_,
                         .transfer_target = is_transferring() ? transfer_target_ : HostId(),
                         .last_index = sent_index_};
  const std::int64_t queued_count = std::ssize(context_.outbox);
  context_.outbox.reserve(queued_count + context_.get_voters().size());
  needs_round_ = has_unsent_commit_ = false;
  LogIndex replicated_index = context_.log.get_snapshot_index();
  for (auto& [follower, replicator] : followers_.get_replicators()) {
    replicated_index = std::min(replicated_index, replicator.get_durable_index());
    LogIndex& acknowledged_index = context_.acknowledged_indexes[follower];
    acknowledged_index = std::max(acknowledged_index, std::min(replicator.get_durable_index(),
                                                               context_.log.get_commit_index()));
    replicator.send_request(round);
    needs_round_ |= replicator.has_pending_request();
  }
  context_.log.discard_through(replicated_index);
  const Duration burst = kBurstRoundCount * std::ssize(context_.get_voters()) * kRequestCost;
  next_round_time_ = std::max(next_round_time_, context_.now - burst) +
                     (1 + std::ssize(context_.outbox) - queued_count) * kRequestCost;
  if (sends_entries) {
    is_sent_index_on_quorum_ = false;
    quorum_wait_end_ = context_.now + context_.get_max_quorum_wait();
  }
  if (is_heartbeat) {
    next_heartbeat_time_ = context_.now + context_.get_heartbeat_interval();
  }
}

}  // namespace qfence

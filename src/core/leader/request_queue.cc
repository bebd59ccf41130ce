#include "core/leader/request_queue.h"

#include <algorithm>

#include "core/leader/voter_change.h"
#include "core/log/work_estimate.h"
#include "core/placement/vm_constraint_cache.h"
#include "core/routing/request_compression.h"
#include "core/state/commands.h"
#include "core/state/preconditions.h"
#include "core/state/request_log.h"

namespace qfence {
namespace {

// Bounds the requests that a Revoke or Fenced can wait behind.
constexpr std::uint64_t kMaxUncommittedEntryCount = 8192;
// A new leader can take this long to receive the health of every host.
constexpr std::int64_t kHealthWaitMs = 2500;
// A request that waits for its admission check is refused before its client's timeout.
constexpr std::int64_t kMaxAdmissionWaitMs = 4000;
constexpr std::size_t kMaxWaitingRequestCount = 256;
// A round trip between the threads takes longer than a typical check, so one serves several.
constexpr std::size_t kMaxRequestsPerCheck = 32;
// While requests wait for their checks, automatic moves get one check in this time.
constexpr std::int64_t kMoveTurnIntervalMs = 5000;

// A retry must get its first outcome, although that outcome changed the entity tags.
Status check_proposal(const ClusterState& state, const node_pb::Proposal& proposal,
                      const cluster_pb::Command& command, bool is_retry) {
  return is_retry
             ? Status()
             : check_preconditions(state, command, {proposal.token_hash(), proposal.if_match()});
}

// A command that the checked state refuses is appended only so that the log records its refusal. An
// entry since then may have removed the cause, and the command would then apply without a check.
Status confirm_verdict(const AdmissionCheck& check, std::size_t index, const ClusterState& state,
                       const HostHealth& health) {
  const AdmissionCheck::Item& item = check.items[index];
  const bool may_apply_unchecked =
      !item.predicted_status && state.get_revision() != check.state.get_revision() &&
      (is_bulk_change(state, *item.command) || predict_status(state, health, *item.command));
  return may_apply_unchecked ? item.predicted_status : *item.verdict;
}

// Whether the later verdicts of the check may assume the effect of its item.
bool may_be_admitted(const AdmissionCheck& check, std::size_t index) {
  if (!check.is_complete) {
    return true;
  }
  const AdmissionCheck::Item& item = check.items[index];
  return item.predicted_status && item.verdict && *item.verdict;
}

}  // namespace

RequestQueue::RequestQueue(HostId self, RaftNode& raft, BackgroundTasks& tasks)
    : self_(self),
      raft_(raft),
      tasks_(tasks),
      admission_cache_(std::make_shared<VmConstraintCache>()) {}

void RequestQueue::add_request(HostId origin, node_pb::Proposal proposal,
                               std::int64_t cluster_time_ms) {
  remove_expired_requests(cluster_time_ms);
  const RequestKey key{proposal.entry().origin_boot(), proposal.entry().request_id()};
  const auto [seen, is_new] = seen_requests_.try_emplace(key);
  if (is_new) {
    expiries_.emplace_back(proposal.expiry_cluster_time_ms(), key);
    queue_.push_back({origin, std::move(proposal), cluster_time_ms});
    if (!queue_.back().proposal.compressed_inventory().empty()) {
      start_decoding(queue_.back());
    }
  } else if (seen->second) {
    refusals_.emplace_back(origin, *seen->second);
  }
}

void RequestQueue::remove_expired_requests(std::int64_t cluster_time_ms) {
  for (; !expiries_.empty() && expiries_.front().first < cluster_time_ms; expiries_.pop_front()) {
    seen_requests_.erase(expiries_.front().second);
  }
}

void RequestQueue::append_requests(LeaderLog& log, const HostHealth& health,
                                   const LeaderTimes& times) {
  remove_expired_requests(times.cluster_time_ms);
  stall_notice_.deactivate_if_due(times.now);
  needs_other_leader_ = false;
  step_work_bytes_ = 0;
  is_step_due_ = false;
  for (Request& request : std::exchange(queue_, {})) {
    request.awaits_preparation = false;
    if (times.cluster_time_ms <= request.proposal.expiry_cluster_time_ms() &&
        !advance_request(request, log, health, times)) {
      queue_.push_back(std::move(request));
      continue;
    }
    if (request.check && !request.has_taken_effect &&
        may_be_admitted(*request.check, request.check_index)) {
      request.check->is_outdated = true;
    }
    if (request.large_entry || request.decoding.task) {
      tasks_.destroy_in_background(std::move(request));
    }
  }
  start_due_check(log.get_state(), health, times.cluster_time_ms);
  // What has waited for a preparation gets a step before the next one starts.
  has_preparation_ended_ = preparer_.remove_complete_task();
}

void RequestQueue::start_decoding(Request& request) {
  request.decoding = tasks_.start_task(
      TaskKind::kEntry, [entry = request.proposal.entry(),
                         bytes = std::move(*request.proposal.mutable_compressed_inventory())] {
        return decompress_inventory(bytes).map([&](cluster_pb::Command command) -> SharedEntry {
          auto decoded = std::make_shared<cluster_pb::Entry>(entry);
          decoded->clear_commands();
          *decoded->add_commands() = std::move(command);
          return decoded;
        });
      });
}

bool RequestQueue::advance_request(Request& request, LeaderLog& log, const HostHealth& health,
                                   const LeaderTimes& times) {
  if (request.decoding.task) {
    const Result<SharedEntry>* decoded = request.decoding.find_value();
    if (decoded == nullptr) {
      return false;
    }
    if (!*decoded) {
      refuse_request(request, decoded->error());
      return true;
    }
    request.large_entry = **decoded;
    request.decoding = {};
  }
  // A backlog would otherwise slow down every step, and so grow.
  if (running_check_ &&
      (request.check ||
       (request.awaits_check &&
        times.cluster_time_ms - request.arrival_cluster_time_ms <= kMaxAdmissionWaitMs))) {
    return false;
  }
  request.awaits_check = false;
  return !must_yield(request.get_entry()) && process_request(request, log, health, times);
}

bool RequestQueue::must_yield(const cluster_pb::Entry& entry) {
  if (preparer_.is_preparing()) {
    return !preparer_.is_preparing(entry) && !entry.commands(0).has_confirm_powered_off();
  }
  is_step_due_ |= !tasks_.fits_in_step(step_work_bytes_);
  return is_step_due_;
}

void RequestQueue::start_due_preparation(const LeaderLog& log, const HostHealth& health,
                                         const LeaderTimes& times) {
  const auto request = std::ranges::find_if(queue_, &Request::awaits_preparation);
  if (request != queue_.end() && !has_preparation_ended_ && !preparer_.has_task()) {
    preparer_.start_preparation(log.get_state(), health, request->share_entry(), times);
  }
}

bool RequestQueue::process_request(Request& request, LeaderLog& log, const HostHealth& health,
                                   const LeaderTimes& times) {
  const cluster_pb::Entry& entry = request.get_entry();
  const auto prepare_command = [&] {
    return prepare_request(log.get_state(), health,
                           *request.proposal.mutable_entry()->mutable_commands(0));
  };
  const std::uint64_t uncommitted_count =
      raft_.get_last_index().get_value() - raft_.get_commit_index().get_value();
  const bool is_retry = find_earlier_outcome(log.get_state().get_data(), entry).has_value();
  bool is_bulk = false;
  bool may_await_health = false;
  std::optional<Status> prepared_status;
  const std::size_t work_bytes = estimate_entry_work(log.get_state(), entry);
  Status status;
  if (uncommitted_count >= kMaxUncommittedEntryCount) {
    status = make_error(ErrorCode::kOverloaded,
                        "the leader has {} uncommitted entries; retry later", uncommitted_count);
  } else if (entry.commands(0).has_add_host() &&
             log.get_state().has_feature_version(request.proposal.added_host_feature_version() +
                                                 1)) {
    status = make_error(ErrorCode::kConflict,
                        "cannot add a host that supports only feature_version={}; install qfence "
                        "{} on it, and join again",
                        request.proposal.added_host_feature_version(), QFENCE_VERSION);
  } else if (const Status check =
                 check_proposal(log.get_state(), request.proposal, entry.commands(0), is_retry);
             !check) {
    status = check;
  } else if (is_configuration_command(entry.commands(0))) {
    const Configuration configuration = log.predict_configuration(entry, times);
    needs_other_leader_ |= !configuration.has_voter(self_);
    if (!raft_.can_change_configuration() || !configuration.has_voter(self_)) {
      request.silence_poll.reset();  // Its answers would predate the change in progress.
      return false;
    }
    if (!is_retry) {
      const auto verdict = verify_configuration(request, configuration, log.get_state(), times.now);
      if (!verdict) {
        return false;
      }
      status = verdict->and_then(prepare_command);
    }
    may_await_health = true;
  } else if (!is_retry || request.large_entry) {
    // A retry must get its first outcome, and not a refusal.
    const auto verdict =
        is_retry ? Status()
        : entry.commands(0).has_confirm_powered_off()
            ? verify_host_silent(request, log.get_state(), health, times.now)
            : obtain_verdict(request, log.get_state(), health, times.cluster_time_ms);
    is_bulk = verdict && *verdict && is_bulk_change(log.get_state(), entry.commands(0));
    if (!verdict || (is_bulk && !stall_notice_.announce_stall(log, times))) {
      return false;
    }
    if (*verdict && (request.large_entry || !tasks_.fits_in_step(work_bytes))) {
      prepared_status = preparer_.append_if_prepared(entry, log, times.now);
      request.awaits_preparation = !prepared_status;
      if (request.awaits_preparation) {
        return false;
      }
    }
    status =
        verdict->and_then([&] { return prepared_status ? *prepared_status : prepare_command(); });
  }
  if (status && !prepared_status) {
    step_work_bytes_ += work_bytes;
    status = log.append_request(entry, times);
  }
  if (!status && may_await_health &&
      times.cluster_time_ms < request.arrival_cluster_time_ms + kHealthWaitMs) {
    return false;
  }
  if (is_bulk) {
    stall_notice_.cover_appended_entries(times.now);
  }
  if (status) {
    request.has_taken_effect = !is_retry;
    raft_.expedite_commit(request.origin, raft_.get_last_index());
  } else {
    refuse_request(request, status.error());
  }
  return true;
}

std::optional<Status> RequestQueue::obtain_verdict(Request& request, const ClusterState& state,
                                                   const HostHealth& health,
                                                   std::int64_t cluster_time_ms) {
  const cluster_pb::Command& command = request.get_entry().commands(0);
  if (const AdmissionCheck* check = request.check.get()) {
    // An earlier request can have its verdict, and still wait for the stall notice.
    if (!check->is_complete || std::ranges::count(queue_, request.check, &Request::check) > 0) {
      return std::nullopt;
    }
    if (!check->is_outdated && check->items[request.check_index].verdict) {
      return confirm_verdict(*check, request.check_index, state, health);
    }
    request.check = nullptr;
  }
  if (!is_admission_check_needed(state, command)) {
    return Status();
  }
  const std::int64_t wait_ms = cluster_time_ms - request.arrival_cluster_time_ms;
  if (wait_ms > kMaxAdmissionWaitMs || queue_.size() >= kMaxWaitingRequestCount) {
    return make_error(
        ErrorCode::kOverloaded,
        "the leader's queue of admission checks exceeds {} requests or {} ms; retry later",
        kMaxWaitingRequestCount, kMaxAdmissionWaitMs);
  }
  request.awaits_check = true;
  return std::nullopt;
}

void RequestQueue::start_due_check(const ClusterState& state, const HostHealth& health,
                                   std::int64_t cluster_time_ms) {
  if (running_check_ || std::ranges::none_of(queue_, &Request::awaits_check) ||
      std::ranges::any_of(queue_,
                          [](const Request& request) { return request.check != nullptr; })) {
    return;
  }
  if (waiting_move_ && cluster_time_ms >= next_move_turn_ms_) {
    next_move_turn_ms_ = cluster_time_ms + kMoveTurnIntervalMs;
    start_move_check(state, health);
    return;
  }
  AdmissionCheck& check = start_check(state, health);
  for (Request& request : queue_) {
    if (request.awaits_check && check.items.size() < kMaxRequestsPerCheck) {
      request.check = running_check_;
      request.check_index = check.items.size();
      const SharedEntry entry = request.share_entry();
      check.items.push_back({{entry, &entry->commands(0)}});
    }
  }
}

AdmissionCheck& RequestQueue::start_check(const ClusterState& state, const HostHealth& health) {
  due_check_ = running_check_ = std::make_shared<AdmissionCheck>(
      AdmissionCheck{raft_.get_term(), state, health, admission_cache_});
  return *running_check_;
}

void RequestQueue::check_move_if_idle(const ClusterState& state, const HostHealth& health,
                                      const cluster_pb::Command& move) {
  if (move_check_) {
    return;
  }
  waiting_move_ = move;
  if (queue_.empty() && !running_check_) {
    start_move_check(state, health);
  }
}

void RequestQueue::start_move_check(const ClusterState& state, const HostHealth& health) {
  start_check(state, health)
      .items.push_back(
          {std::make_shared<const cluster_pb::Command>(*std::exchange(waiting_move_, {}))});
  move_check_ = running_check_;
}

void RequestQueue::handle_completed_check() {
  std::exchange(running_check_, {})->is_complete = true;
  if (const auto check = std::exchange(move_check_, {})) {
    const AdmissionCheck::Item& item = check->items.front();
    move_verdict_.emplace(*item.command, *item.verdict ? item.predicted_status : *item.verdict);
  }
}

const SilencePoll& RequestQueue::continue_poll(Request& request, HostId host, MonotonicTime now) {
  if (!request.silence_poll) {
    request.silence_poll.emplace(host, silence_query_count_ + 1);
  }
  SilencePoll& poll = *request.silence_poll;
  if (poll.start_round_if_due(raft_.get_round_trip(), now)) {
    node_pb::SilenceQuery& query = silence_queries_.emplace_back();
    query.set_term(raft_.get_term().get_value());
    query.set_sequence(++silence_query_count_);
    query.set_host(host.get_value());
    query.set_is_for_voter_change(is_configuration_command(request.proposal.entry().commands(0)));
  }
  return poll;
}

std::optional<Status> RequestQueue::verify_configuration(Request& request,
                                                         const Configuration& next,
                                                         const ClusterState& state,
                                                         MonotonicTime now) {
  request.first_check_time = std::min(request.first_check_time, now);
  std::optional<Status> verdict = Status();
  if (const HostId voter =
          find_critical_voter(raft_.get_latest_configuration().configuration, next);
      voter.is_set()) {
    verdict = check_voter_change(continue_poll(request, voter, now), next, state, raft_, now);
  }
  return raft_.is_replication_undecided_since(request.first_check_time) ? std::nullopt : verdict;
}

// A refusal waits for the end of the poll, because the voters list a host as silent at different
// times.
std::optional<Status> RequestQueue::verify_host_silent(Request& request, const ClusterState& state,
                                                       const HostHealth& health,
                                                       MonotonicTime now) {
  cluster_pb::Command& command = *request.proposal.mutable_entry()->mutable_commands(0);
  const Host* host = state.find_host(command.confirm_powered_off().host());
  if (host == nullptr || host->state == HostState::kFenced) {
    return Status();
  }
  const SilencePoll& poll = continue_poll(request, host->id, now);
  Status status = prepare_request(state, health, command);
  if (const Host* voter = state.find_host(poll.find_hearing_voter()); status && voter != nullptr) {
    status = make_error(ErrorCode::kConflict,
                        "cannot confirm that host {} is powered off: a voter still hears it ({}); "
                        "check the name",
                        host->get_name(), voter->get_name());
  }
  const std::vector<HostId>& voters = raft_.get_latest_configuration().configuration.voters;
  const bool is_decided = poll.has_timed_out() || (status && poll.have_all_answered(voters));
  return is_decided ? std::optional(status) : std::nullopt;
}

void RequestQueue::handle_silence_answer(HostId voter, const node_pb::SilenceQuery& answer) {
  for (Request& request : queue_) {
    if (request.silence_poll && answer.term() == request.proposal.term()) {
      request.silence_poll->handle_answer(voter, answer);
    }
  }
}

MonotonicTime RequestQueue::get_next_wakeup() const {
  MonotonicTime wakeup =
      is_step_due_ || has_preparation_ended_ ? MonotonicTime() : MonotonicTime::max();
  for (const Request& request : queue_) {
    if (request.silence_poll && !preparer_.is_preparing()) {
      wakeup = std::min(wakeup, request.silence_poll->get_next_round_time());
    }
  }
  return wakeup;
}

void RequestQueue::refuse_request(const Request& request, const Error& error) {
  node_pb::Refusal refusal;
  refusal.set_term(request.proposal.term());
  refusal.set_origin_boot(request.proposal.entry().origin_boot());
  refusal.set_request_id(request.proposal.entry().request_id());
  refusal.set_error_code(static_cast<std::uint32_t>(error.code));
  refusal.set_message(error.message);
  seen_requests_.at({refusal.origin_boot(), refusal.request_id()}) =
      std::make_unique<node_pb::Refusal>(refusal);
  refusals_.emplace_back(request.origin, std::move(refusal));
}

}  // namespace qfence

#include "core/leader/leader_log.h"

#include <algorithm>

#include "base/check.h"
#include "core/log/background_tasks.h"
#include "core/log/entry_codec.h"
#include "core/log/feature_gate.h"
#include "core/log/work_estimate.h"
#include "core/routing/entry_check.h"
#include "core/state/commands.h"

namespace qfence {
namespace {

void set_times(cluster_pb::Entry& entry, const LeaderTimes& times) {
  entry.set_cluster_time_ms(times.cluster_time_ms);
  entry.set_wall_time_ms(times.wall_time_ms);
}

Result<EvaluatedEntry> evaluate_for_log(const ClusterState& state, LogIndex index,
                                        cluster_pb::Entry entry, const LeaderTimes& times) {
  set_times(entry, times);
  entry.set_state_delta_work_bytes(
      needs_state_delta(state, entry) ? estimate_entry_work(state, entry) : 0);
  return evaluate_entry(state, index, std::move(entry));
}

Result<EvaluatedEntry> evaluate_request(const ClusterState& state, LogIndex index,
                                        cluster_pb::Entry entry, const LeaderTimes& times) {
  QFENCE_RETURN_IF_ERROR(check_feature_version(state, entry.commands(0)));
  QFENCE_RETURN_IF_ERROR(check_decodable(entry));
  return evaluate_for_log(state, index, std::move(entry), times);
}

}  // namespace

Result<PreparedRequest> prepare_request_entry(const ClusterState& state, LogPosition position,
                                              cluster_pb::Entry entry, const LeaderTimes& times) {
  return evaluate_request(state, position.index, std::move(entry), times)
      .map([&](EvaluatedEntry evaluated) {
        std::string payload = encode_entry(evaluated.entry);
        return PreparedRequest{std::move(payload), std::make_shared<PreparedEntry>(
                                                       position, std::move(evaluated), state)};
      });
}

LeaderLog::LeaderLog(RaftNode& raft, const EntryApplier& applier, MonotonicTime now)
    : raft_(raft), state_(applier.get_state()), initial_time_ms_(state_.get_cluster_time_ms()) {
  for (LogIndex index = raft.get_commit_index().get_next(); index <= raft.get_last_index();
       index = index.get_next()) {
    const auto decoded = applier.apply_to_copy(raft.get_entry(index), state_);
    const cluster_pb::Entry& entry = *decoded;
    // A 0.4.0 leader appends Fenced commit_delay_ms before the fence margin ends. That append
    // preceded `now`, so the margin has ended after this wait.
    raft.postpone_commits(now + from_milliseconds(entry.commit_delay_ms()));
    initial_time_ms_ =
        std::max(initial_time_ms_, entry.cluster_time_ms() - entry.commit_delay_ms());
  }
}

void LeaderLog::share_records_if_idle(const ClusterState& applied, std::int64_t cluster_time_ms) {
  constexpr std::int64_t kIdleDelayMs = 1000;
  if (applied.get_revision() == state_.get_revision() &&
      cluster_time_ms >= state_.get_cluster_time_ms() + kIdleDelayMs) {
    state_ = applied;
  }
}

Configuration LeaderLog::predict_configuration(cluster_pb::Entry entry,
                                               const LeaderTimes& times) const {
  ClusterState changed_state = state_;
  set_times(entry, times);
  changed_state.apply(get_next_index(), entry);
  return make_configuration(changed_state);
}

Status LeaderLog::append_request(const cluster_pb::Entry& entry, const LeaderTimes& times) {
  return evaluate_request(state_, get_next_index(), entry, times)
      .and_then([&](EvaluatedEntry evaluated) {
        return append_entry(evaluated, is_configuration_command(entry.commands(0)), times.now);
      });
}

void LeaderLog::append_prepared_request(PreparedRequest request, MonotonicTime now) {
  const Result<LogIndex> index = raft_.propose(std::move(request.payload), now);
  QFENCE_CHECK(index == request.entry->position.index,
               "the entry that was prepared for index={} does not follow the last entry",
               request.entry->position.index);
  state_ = request.entry->state;
  prepared_.push_back(std::move(request.entry));
}

void LeaderLog::raise_feature_version_if_supported(const LeaderTimes& times) {
  if (raft_.can_raise_feature_version()) {
    cluster_pb::Entry entry;
    entry.add_commands()->mutable_raise_feature_version()->set_version(kFeatureVersion);
    // Repeated in the next step if Raft refuses it.
    std::ignore = evaluate_for_log(state_, get_next_index(), std::move(entry), times)
                      .and_then([&](EvaluatedEntry evaluated) {
                        return append_entry(evaluated, true, times.now);
                      });
  }
}

Status LeaderLog::append_entry(EvaluatedEntry& evaluated, bool may_change_configuration,
                               MonotonicTime now) {
  // A refused or repeated configuration command changes nothing, and is an ordinary entry.
  std::string payload = encode_entry(evaluated.entry);
  QFENCE_RETURN_IF_ERROR(may_change_configuration &&
                                 make_configuration(evaluated.state) != make_configuration(state_)
                             ? raft_.propose_configuration(make_configuration(evaluated.state),
                                                           std::move(payload), now)
                             : raft_.propose(std::move(payload), now));
  state_ = std::move(evaluated.state);
  return {};
}

ApplyResult LeaderLog::append_commands(std::vector<cluster_pb::Command> commands,
                                       const LeaderTimes& times) {
  cluster_pb::Entry entry;
  for (cluster_pb::Command& command : commands) {
    *entry.add_commands() = std::move(command);
  }
  restrict_to_feature_version(state_, entry);
  remove_undecodable_commands(entry);
  if (needs_state_delta(state_, entry)) {
    return append_reports(entry, times);
  }
  return entry.commands().empty() ? ApplyResult() : append_internal_entry(std::move(entry), times);
}

ApplyResult LeaderLog::append_reports(const cluster_pb::Entry& entry, const LeaderTimes& times) {
  Result<EvaluatedEntry> evaluated = evaluate_for_log(state_, get_next_index(), entry, times);
  if (evaluated) {
    const Status status = append_entry(*evaluated, false, times.now);
    QFENCE_CHECK(status.has_value(), "cannot append an entry: {}", status.error().message);
    return std::move(evaluated->result);
  }
  // A report whose effect cannot be stored must not block the others.
  for (int index = 0; entry.commands_size() > 1 && index < entry.commands_size(); ++index) {
    append_commands({entry.commands(index)}, times);
  }
  return {.status = tl::unexpected(evaluated.error())};
}

ApplyResult LeaderLog::append_internal_entry(cluster_pb::Entry entry, const LeaderTimes& times) {
  set_times(entry, times);
  const Result<LogIndex> index = raft_.propose(encode_entry(entry), times.now);
  QFENCE_CHECK(index.has_value(), "cannot append an entry: {}", index.error().message);
  if (estimate_entry_work(state_, entry) < kMaxStepWorkBytes / 2) {
    return state_.apply(*index, entry);
  }
  // Many entries can commit in one step, which then takes over their states.
  prepared_.push_back(std::make_shared<PreparedEntry>(LogPosition{raft_.get_term(), *index},
                                                      std::move(entry), state_));
  state_ = prepared_.back()->state;
  return prepared_.back()->result;
}

}  // namespace qfence

#include "core/leader/leader_log.h"

#include <algorithm>

#include "base/check.h"
#include "base/instrumentation.h"
#include "core/log/entry_codec.h"
#include "core/state/commands.h"

namespace qfence {

Configuration make_configuration(const ClusterState& state) {
  Configuration configuration{.lease_ms = state.get_settings().lease_ms()};
  for (const Host& host : state.get_hosts()) {
    configuration.voters.push_back(host.id);
  }
  return configuration;
}

LeaderLog::LeaderLog(RaftNode& raft, ClusterState applied)
    : raft_(raft), state_(std::move(applied)), initial_time_ms_(state_.get_cluster_time_ms()) {
  for (LogIndex index = raft.get_commit_index().get_next(); index <= raft.get_last_index();
       index = index.get_next()) {
    const auto entry = decode_entry(raft.get_entry(index));
    record_entry(index, *entry);
    initial_time_ms_ =
        std::max(initial_time_ms_, entry->cluster_time_ms() - entry->commit_delay_ms());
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
  changed_state.apply(raft_.get_last_index().get_next(), entry);
  return make_configuration(changed_state);
}

Status LeaderLog::append_request(cluster_pb::Entry& entry, const LeaderTimes& times) {
  set_times(entry, times);
  // A refused or repeated configuration command changes nothing, and is an ordinary entry.
  std::optional<Configuration> configuration;
  if (is_configuration_command(entry.commands(0))) {
    configuration = predict_configuration(entry, times);
  }
  const Result<LogIndex> index =
      configuration && *configuration != make_configuration(state_)
          ? raft_.propose_configuration(*configuration, encode_entry(entry), times.now)
          : raft_.propose(encode_entry(entry), times.now);
  QFENCE_RETURN_IF_ERROR(index);
  record_entry(*index, entry);
  return {};
}

ApplyResult LeaderLog::append_commands(std::vector<cluster_pb::Command> commands,
                                       const LeaderTimes& times) {
  cluster_pb::Entry entry;
  set_times(entry, times);
  for (cluster_pb::Command& command : commands) {
    *entry.add_commands() = std::move(command);
  }
  const Result<LogIndex> index = raft_.propose(encode_entry(entry), times.now);
  QFENCE_CHECK(index.has_value(), "cannot append an entry: {}", index.error().message);
  return record_entry(*index, entry);
}

std::int64_t LeaderLog::get_entry_time_ms(const LeaderTimes& times) const {
  return std::max({times.cluster_time_ms, earliest_commit_time_ms_, state_.get_cluster_time_ms()});
}

void LeaderLog::delay_commits_until(std::int64_t cluster_time_ms) {
  earliest_commit_time_ms_ = std::max(earliest_commit_time_ms_, cluster_time_ms);
}

void LeaderLog::release_commits(std::int64_t cluster_time_ms) {
  while (!delayed_entries_.empty() && delayed_entries_.front().cluster_time_ms <= cluster_time_ms) {
    delayed_entries_.pop_front();
    update_commit_limit();
  }
}

std::optional<std::int64_t> LeaderLog::get_next_release_time_ms() const {
  if (delayed_entries_.empty()) {
    return std::nullopt;
  }
  return delayed_entries_.front().cluster_time_ms;
}

void LeaderLog::set_times(cluster_pb::Entry& entry, const LeaderTimes& times) const {
  entry.set_cluster_time_ms(get_entry_time_ms(times));
  entry.set_commit_delay_ms(entry.cluster_time_ms() - times.cluster_time_ms);
  entry.set_wall_time_ms(times.wall_time_ms + entry.commit_delay_ms());
}

ApplyResult LeaderLog::record_entry(LogIndex index, const cluster_pb::Entry& entry) {
  if (entry.commit_delay_ms() != 0 && !QFENCE_MUTANT("node_commit_delay_ignored")) {
    delayed_entries_.push_back({index, entry.cluster_time_ms()});
    update_commit_limit();
  }
  return state_.apply(index, entry);
}

void LeaderLog::update_commit_limit() {
  raft_.set_commit_limit(delayed_entries_.empty()
                             ? std::nullopt
                             : std::optional(get_previous_index(delayed_entries_.front().index)));
}

}  // namespace qfence

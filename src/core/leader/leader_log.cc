#include "core/leader/leader_log.h"

#include <algorithm>

#include "base/check.h"
#include "core/log/entry_codec.h"
#include "core/log/feature_gate.h"
#include "core/routing/entry_check.h"
#include "core/state/commands.h"
#include "core/state/request_log.h"
#include "core/state/vm_selection.h"

namespace qfence {
namespace {

void set_times(cluster_pb::Entry& entry, const LeaderTimes& times) {
  entry.set_cluster_time_ms(times.cluster_time_ms);
  entry.set_wall_time_ms(times.wall_time_ms);
}

// An inventory that is applied again and again would otherwise fill the log with its domain XML.
void remove_unchanged_vms(ClusterState state, cluster_pb::Entry& entry) {
  cluster_pb::Command& command = *entry.mutable_commands(0);
  const auto exists = [&](const cluster_pb::VmSpec& spec) {
    return state.find_vm(spec.name()) != nullptr;
  };
  if (command.apply_vms().vms_size() < 2 ||
      std::ranges::none_of(command.apply_vms().vms(), exists)) {
    return;
  }
  if (!list_pruned_vms(state, command.apply_vms()).empty()) {
    return;  // A shortened list would prune the unchanged VMs too.
  }
  const ApplyResult result = state.apply(state.get_revision().get_next(), entry);
  if (!result.status) {
    return;
  }
  command.set_request_hash(hash_command(command));
  command.mutable_apply_vms()->clear_prune();
  auto& specs = *command.mutable_apply_vms()->mutable_vms();
  const auto is_unchanged = [&](const cluster_pb::VmSpec& spec) {
    const Vm* vm = state.find_vm(spec.name());
    return vm != nullptr && !std::ranges::binary_search(result.changed_vms, vm->id);
  };
  specs.erase(std::remove_if(specs.begin(), specs.end(), is_unchanged), specs.end());
}

Status finish_request_entry(const ClusterState& state, cluster_pb::Entry& entry,
                            const LeaderTimes& times) {
  QFENCE_RETURN_IF_ERROR(check_feature_version(state, entry.commands(0)));
  set_times(entry, times);
  remove_unchanged_vms(state, entry);
  return check_decodable(entry);
}

}  // namespace

Result<PreparedRequest> prepare_request_entry(const ClusterState& state, LogPosition position,
                                              cluster_pb::Entry entry, const LeaderTimes& times) {
  QFENCE_RETURN_IF_ERROR(finish_request_entry(state, entry, times));
  std::string payload = encode_entry(entry);
  return PreparedRequest{std::move(payload),
                         std::make_shared<const PreparedEntry>(position, std::move(entry), state)};
}

LeaderLog::LeaderLog(RaftNode& raft, ClusterState applied, MonotonicTime now)
    : raft_(raft), state_(std::move(applied)), initial_time_ms_(state_.get_cluster_time_ms()) {
  for (LogIndex index = raft.get_commit_index().get_next(); index <= raft.get_last_index();
       index = index.get_next()) {
    const cluster_pb::Entry entry = decode_entry(raft.get_entry(index));
    state_.apply(index, entry);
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
  changed_state.apply(raft_.get_last_index().get_next(), entry);
  return make_configuration(changed_state);
}

Status LeaderLog::append_request(cluster_pb::Entry& entry, const LeaderTimes& times) {
  QFENCE_RETURN_IF_ERROR(finish_request_entry(state_, entry, times));
  return append_entry(entry, times);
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
    std::ignore = append_entry(entry, times);  // Repeated in the next step if Raft refuses it.
  }
}

Status LeaderLog::append_entry(cluster_pb::Entry& entry, const LeaderTimes& times) {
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
  state_.apply(*index, entry);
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
  return entry.commands().empty() ? ApplyResult() : append_internal_entry(std::move(entry), times);
}

ApplyResult LeaderLog::append_internal_entry(cluster_pb::Entry entry, const LeaderTimes& times) {
  set_times(entry, times);
  const Result<LogIndex> index = raft_.propose(encode_entry(entry), times.now);
  QFENCE_CHECK(index.has_value(), "cannot append an entry: {}", index.error().message);
  return state_.apply(*index, entry);
}

}  // namespace qfence

#include "core/state/state_delta.h"

#include <algorithm>
#include <utility>

#include "core/state/commands.h"
#include "core/state/record_fields.h"
#include "core/state/state_changes.h"

namespace qfence {
namespace {

QFENCE_DEFINE_FIELDS(ClusterEvent, cluster_pb::StoredEvent, kind, host, incarnation, vm, state,
                     cause, epoch, detail);
QFENCE_DEFINE_FIELDS(ApplyResult, cluster_pb::StoredResult, revision, has_membership_changed,
                     have_settings_changed, have_credentials_changed);

cluster_pb::StoredResult encode_result(const ApplyResult& result) {
  cluster_pb::StoredResult stored;
  encode_fields(result, stored);
  if (!result.status) {
    stored.set_error_code(static_cast<std::uint32_t>(result.status.error().code));
    stored.set_error_message(result.status.error().message);
  }
  for (const ClusterEvent& event : result.events) {
    encode_fields(event, *stored.add_events());
  }
  for (const VmId id : result.changed_vms) {
    stored.add_changed_vms(id.get_value());
  }
  for (const HostId id : result.changed_hosts) {
    stored.add_changed_hosts(id.get_value());
  }
  return stored;
}

ApplyResult decode_result(const cluster_pb::StoredResult& stored, const StateData& data) {
  ApplyResult result{
      .changed_vms = std::vector<VmId>(stored.changed_vms().begin(), stored.changed_vms().end()),
      .changed_hosts =
          std::vector<HostId>(stored.changed_hosts().begin(), stored.changed_hosts().end())};
  decode_fields(stored, result);
  if (stored.error_code() != 0) {
    result.status =
        make_error(static_cast<ErrorCode>(stored.error_code()), "{}", stored.error_message());
  }
  for (const cluster_pb::StoredEvent& event : stored.events()) {
    decode_fields(event, result.events.emplace_back(ClusterEvent{
                             .revision = data.revision, .wall_time_ms = data.wall_time_ms}));
  }
  return result;
}

}  // namespace

bool needs_state_delta(const ClusterState& state, const cluster_pb::Entry& entry) {
  return state.has_feature_version(3) &&
         std::ranges::any_of(entry.commands(), is_evaluated_by_leader);
}

Result<EvaluatedEntry> evaluate_entry(const ClusterState& state, LogIndex index,
                                      cluster_pb::Entry entry) {
  entry.clear_state_delta();
  ClusterState evaluated = state;
  ApplyResult result = evaluated.apply(index, entry);
  if (!needs_state_delta(state, entry)) {
    return EvaluatedEntry{std::move(entry), std::move(evaluated), std::move(result)};
  }
  entry.clear_commands();
  entry.set_state_delta(
      encode_state_changes(state.get_data(), evaluated.get_data(), encode_result(result)));
  StateData data = state.get_data();
  return apply_state_delta(entry, data).map([&](ApplyResult replica_result) {
    return EvaluatedEntry{std::move(entry), ClusterState(std::move(data)),
                          std::move(replica_result)};
  });
}

Result<ApplyResult> apply_state_delta(const cluster_pb::Entry& entry, StateData& data) {
  const Result<cluster_pb::StoredResult> stored = merge_state_changes(entry.state_delta(), data);
  if (!stored) {
    return make_error(ErrorCode::kCorruptData, "cannot apply the state delta: {}",
                      stored.error().message);
  }
  return decode_result(*stored, data);
}

}  // namespace qfence

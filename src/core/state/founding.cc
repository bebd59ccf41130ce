#include "core/state/founding.h"

#include "core/state/validation.h"

namespace qfence {

Status apply_founding_command(ClusterState& state, const cluster_pb::Command& command) {
  cluster_pb::Entry entry;
  entry.set_actor("founder");
  *entry.add_commands() = command;
  return state.apply(LogIndex(1), entry).status;
}

Result<ClusterState> make_founding_state(const cluster_pb::Founding& founding,
                                         std::int64_t wall_time_ms) {
  QFENCE_RETURN_IF_ERROR(validate_range("host count", founding.hosts_size(), 1, kMaxHostCount));
  if (!founding.cluster_name().empty()) {
    QFENCE_RETURN_IF_ERROR(validate_name("cluster name", founding.cluster_name()));
  }
  StateData data{.wall_time_ms = wall_time_ms};
  data.metadata.get_mutable() = {.cluster_id = founding.cluster_id(),
                                 .cluster_name = founding.cluster_name(),
                                 .settings = get_default_settings(),
                                 .credentials = founding.cluster_credentials(),
                                 .feature_version = kFeatureVersion};
  set_version_3_defaults(data.metadata.get_mutable().settings);
  ClusterState state(std::move(data));
  cluster_pb::Command command;
  *command.mutable_update_settings()->mutable_settings() = founding.settings();
  command.mutable_update_settings()->mutable_settings()->clear_lease_ms();
  cluster_pb::Command lease_command;
  lease_command.mutable_set_lease()->set_lease_ms(founding.settings().lease_ms());
  if (founding.settings().has_lease_ms()) {
    QFENCE_RETURN_IF_ERROR(apply_founding_command(state, lease_command));
  }
  QFENCE_RETURN_IF_ERROR(apply_founding_command(state, command));
  for (const cluster_pb::HostSpec& host : founding.hosts()) {
    *command.mutable_add_host()->mutable_host() = host;
    QFENCE_RETURN_IF_ERROR(apply_founding_command(state, command));
  }
  for (const cluster_pb::RackSettings& rack : founding.racks()) {
    *command.mutable_set_rack() = rack;
    QFENCE_RETURN_IF_ERROR(apply_founding_command(state, command));
  }
  for (const cluster_pb::ApiToken& token : founding.api_tokens()) {
    *command.mutable_create_api_token()->mutable_token() = token;
    QFENCE_RETURN_IF_ERROR(apply_founding_command(state, command));
  }
  // The audit trail starts with the first request to the running cluster.
  data = state.get_data();
  data.audit_records = {};
  return ClusterState(std::move(data));
}

}  // namespace qfence

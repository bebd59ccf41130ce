#include "simulation/upgrade_checker.h"

#include "core/log/entry_codec.h"
#include "core/log/feature_gate.h"
#include "simulation/violation.h"

namespace qfence {

ClusterState make_previous_version_state(const ClusterState& state) {
  cluster_pb::Entry entry;
  *entry.add_commands()->mutable_update_settings()->mutable_settings() = state.get_settings();
  restrict_to_feature_version(ClusterState(), entry);
  StateData data = state.get_data();
  data.metadata.get_mutable().feature_version = kPreviousFeatureVersion;
  data.metadata.get_mutable().settings = entry.commands(0).update_settings().settings();
  return ClusterState(std::move(data));
}

// This finds a path around the feature gate. The gate's own schema has directed tests.
void require_previous_version_content(HostId host, const WriteBatch& batch) {
  QFENCE_REQUIRE(get_feature_version(batch) <= kPreviousFeatureVersion,
                 "upgrade: host {} stores feature_version={}, which it does not support", host,
                 get_feature_version(batch));
  const ClusterState previous_version_state;
  for (const LogEntryPointer& log_entry : batch.entries) {
    const cluster_pb::Entry entry = decode_entry(*log_entry);
    cluster_pb::Entry restricted = entry;
    restrict_to_feature_version(previous_version_state, restricted);
    QFENCE_REQUIRE(restricted.ByteSizeLong() == entry.ByteSizeLong(),
                   "upgrade: host {} would skip a part of {}", host, entry.ShortDebugString());
  }
}

}  // namespace qfence

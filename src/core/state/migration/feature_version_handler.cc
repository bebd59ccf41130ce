#include "core/state/commands/handlers.h"
#include "core/state/datastores/storage_fence.h"
#include "core/state/migration/version_2.h"
#include "core/state/migration/version_3.h"
#include "core/state/migration_limits.h"
#include "core/state/validation.h"

namespace qfence {

Status apply_command(Transaction& transaction, const cluster_pb::RaiseFeatureVersion& command) {
  if (transaction.get_state().has_feature_version(command.version()) ||
      command.version() > kFeatureVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot raise the feature version to {}; qfence {} supports {}",
                      command.version(), QFENCE_VERSION, kFeatureVersion);
  }
  // A cold upgrade skips versions.
  const bool reaches_version_2 =
      !transaction.get_state().has_feature_version(2) && command.version() >= 2;
  if (reaches_version_2) {
    infer_opened_exports(transaction);
  }
  const bool reaches_version_3 =
      !transaction.get_state().has_feature_version(3) && command.version() >= 3;
  ClusterMetadata& metadata = transaction.get_data().metadata.get_mutable();
  metadata.feature_version = command.version();
  // The settings that the previous version lacked get their defaults, except the short lease, which
  // stays off in an upgraded cluster until the operator sets a delay.
  cluster_pb::Settings settings = get_default_settings();
  if (command.version() >= 3) {
    set_version_3_defaults(settings);
    discard_inspections_without_nvram(transaction);
  }
  if (reaches_version_3) {
    keep_fixed_migration_limits(metadata.settings);
  }
  settings.MergeFrom(metadata.settings);
  metadata.settings = std::move(settings);
  if (reaches_version_2 && !metadata.webhook.url().empty()) {
    metadata.webhook.mutable_notified()->set_last_error_revision(
        transaction.get_state().get_revision().get_value());
  }
  if (reaches_version_2) {
    pin_all_local_disks(transaction);
  }
  if (reaches_version_3) {
    derive_all_disks(transaction);
  }
  transaction.get_result().have_settings_changed = true;
  transaction.emit_event(ClusterEventKind::kSettingsChanged,
                         fmt::format("feature_version: {}", command.version()));
  return {};
}

}  // namespace qfence

#include <algorithm>

#include "base/text.h"
#include "core/state/commands/handlers.h"
#include "core/state/service_links.h"
#include "core/state/validation.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

Status merge_settings(Transaction& transaction, const cluster_pb::Settings& changes,
                      bool unsets_service_links = false) {
  QFENCE_RETURN_IF_ERROR(validate_settings(changes));
  ClusterMetadata& metadata = transaction.get_data().metadata.get_mutable();
  if (unsets_service_links || !changes.service_links().empty()) {
    metadata.settings.clear_service_links();
  }
  metadata.settings.MergeFrom(changes);
  metadata.longest_lease_ms = std::max(metadata.longest_lease_ms, metadata.settings.lease_ms());
  transaction.get_result().have_settings_changed = true;
  transaction.emit_event(ClusterEventKind::kSettingsChanged,
                         sanitize_text((unsets_service_links ? "service_links: [] " : "") +
                                       changes.ShortDebugString()));
  return {};
}

}  // namespace

Status check_pause_mode(const ClusterState& state, const cluster_pb::Settings& settings,
                        const StoredSpec& spec) {
  if (!state.has_feature_version(1) && settings.on_lease_loss() == cluster_pb::Settings::PAUSE &&
      needs_io_drain(spec)) {
    return make_error(ErrorCode::kConflict,
                      "on_lease_loss=\"pause\" needs storage that enforces epochs until every host "
                      "is upgraded, but VM {} has "
                      "storage_enforces_epochs=false; use on_lease_loss=\"kill\"",
                      spec.name());
  }
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::SetLease& command) {
  cluster_pb::Settings changes;
  changes.set_lease_ms(command.lease_ms());
  return merge_settings(transaction, changes);
}

Status apply_command(Transaction& transaction, const cluster_pb::ExpireLongerLeases& /*command*/) {
  ClusterMetadata& metadata = transaction.get_data().metadata.get_mutable();
  metadata.longest_lease_ms = metadata.settings.lease_ms();
  transaction.get_result().have_settings_changed = true;
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::UpdateSettings& command) {
  const ClusterState& state = transaction.get_state();
  const cluster_pb::Settings& changes = command.settings();
  if (changes.has_lease_ms() && changes.lease_ms() != state.get_settings().lease_ms()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "lease_ms={} must be set in a request of its own", changes.lease_ms());
  }
  if (changes.has_max_migrations_per_host() && !state.has_feature_version(3)) {
    QFENCE_RETURN_IF_ERROR(validate_fixed_migration_limits(changes));
  }
  if (changes.has_on_lease_loss()) {
    for (const Vm& vm : state.get_vms()) {
      QFENCE_RETURN_IF_ERROR(check_pause_mode(state, changes, *vm.spec));
      QFENCE_RETURN_IF_ERROR(check_pause_mode(state, changes, vm.get_latest_spec()));
    }
  }
  // A founding applies its settings before it adds the hosts.
  if (!state.get_hosts().empty()) {
    QFENCE_RETURN_IF_ERROR(validate_service_links(changes, count_links(state)));
  }
  return merge_settings(transaction, changes, command.unset_service_links());
}

}  // namespace qfence

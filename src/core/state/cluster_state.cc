#include "core/state/cluster_state.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "core/state/audit_changes.h"
#include "core/state/commands.h"
#include "core/state/commands/handlers.h"
#include "core/state/commands/short_lease_handlers.h"
#include "core/state/commands/webhook_handlers.h"
#include "core/state/datastores/datastore_handlers.h"
#include "core/state/disks/disk_replacement.h"
#include "core/state/disks/image_claims.h"
#include "core/state/guests/guest_status.h"
#include "core/state/probation.h"
#include "core/state/readiness/readiness.h"
#include "core/state/request_log.h"
#include "core/state/state_delta.h"
#include "core/state/validation.h"
#include "core/state/vm_selection.h"

namespace qfence {
namespace {

using cluster_pb::Command;

Status dispatch_command(Transaction& transaction, const Command& command) {
  switch (command.kind_case()) {
    case Command::kApplyVms:
      return apply_command(transaction, command.apply_vms());
    case Command::kRemoveVm:
      return apply_command(transaction, command.remove_vm());
    case Command::kEnableVm:
      return apply_command(transaction, command.enable_vm());
    case Command::kDisableVm:
      return apply_command(transaction, command.disable_vm());
    case Command::kRelocateVm:
      return apply_command(transaction, command.relocate_vm(), command.move_hints());
    case Command::kMigrateVm:
      return apply_command(transaction, command.migrate_vm(), command.move_hints());
    case Command::kRestartVm:
      return apply_command(transaction, command.restart_vm());
    case Command::kSetHost:
      return apply_command(transaction, command.set_host());
    case Command::kSetWebhook:
      return apply_command(transaction, command.set_webhook());
    case Command::kRemoveWebhook:
      return apply_command(transaction, command.remove_webhook());
    case Command::kTestWebhook:
      return apply_command(transaction, command.test_webhook());
    case Command::kRecordRefusal:
      return make_error(ErrorCode::kPermissionDenied, "{}", command.record_refusal().reason());
    case Command::kRecordNotification:
      return apply_command(transaction, command.record_notification());
    case Command::kSetRule:
      return apply_command(transaction, command.set_rule());
    case Command::kRemoveRule:
      return apply_command(transaction, command.remove_rule());
    case Command::kReportGuest:
      return apply_command(transaction, command.report_guest());
    case Command::kReportReadiness:
      return apply_command(transaction, command.report_readiness());
    case Command::kExpectDisk:
      return apply_command(transaction, command.expect_disk());
    case Command::kReleaseVm:
      return apply_command(transaction, command.release_vm());
    case Command::kCancelMigration:
      return apply_command(transaction, command.cancel_migration());
    case Command::kSetDatastore:
      return apply_command(transaction, command.set_datastore());
    case Command::kRemoveDatastore:
      return apply_command(transaction, command.remove_datastore());
    case Command::kReportDatastore:
      return apply_command(transaction, command.report_datastore());
    case Command::kDrainHost:
      return apply_command(transaction, command.drain_host());
    case Command::kUndrainHost:
      return apply_command(transaction, command.undrain_host());
    case Command::kStopVms:
      return apply_command(transaction, command.stop_vms());
    case Command::kStartVms:
      return apply_command(transaction, command.start_vms());
    case Command::kStartRoll:
      return apply_command(transaction, command.start_roll());
    case Command::kChangeRoll:
      return apply_command(transaction, command.change_roll());
    case Command::kRebalance:
      return apply_command(transaction, command.rebalance());
    case Command::kSuspendDrain:
      return apply_command(transaction, command.suspend_drain());
    case Command::kFinishRebalance:
      return apply_command(transaction, command.finish_rebalance());
    case Command::kAddHost:
      return apply_command(transaction, command.add_host());
    case Command::kRetireHost:
      return apply_command(transaction, command.retire_host());
    case Command::kRemoveHost:
      return apply_command(transaction, command.remove_host());
    case Command::kSetLease:
      return apply_command(transaction, command.set_lease());
    case Command::kUpdateSettings:
      return apply_command(transaction, command.update_settings());
    case Command::kDisarm:
      return apply_command(transaction, command.disarm());
    case Command::kArm:
      return apply_command(transaction, command.arm());
    case Command::kConfirmPoweredOff:
      return apply_command(transaction, command.confirm_powered_off());
    case Command::kCreateApiToken:
      return apply_command(transaction, command.create_api_token());
    case Command::kRemoveApiToken:
      return apply_command(transaction, command.remove_api_token());
    case Command::kCreateJoinToken:
      return apply_command(transaction, command.create_join_token());
    case Command::kSetHostCredentials:
      return apply_command(transaction, command.set_host_credentials());
    case Command::kSetClusterCredentials:
      return apply_command(transaction, command.set_cluster_credentials());
    case Command::kJoin:
      return apply_command(transaction, command.join());
    case Command::kRevoke:
      return apply_command(transaction, command.revoke());
    case Command::kFenced:
      return apply_command(transaction, command.fenced());
    case Command::kLeave:
      return apply_command(transaction, command.leave());
    case Command::kAcknowledgeArming:
      return apply_command(transaction, command.acknowledge_arming());
    case Command::kReportStorage:
      return apply_command(transaction, command.report_storage());
    case Command::kReportHypervisor:
      return apply_command(transaction, command.report_hypervisor());
    case Command::kReportInstance:
      return apply_command(transaction, command.report_instance());
    case Command::kEnableShortLease:
      return apply_command(transaction, command.enable_short_lease());
    case Command::kDisableShortLease:
      return apply_command(transaction, command.disable_short_lease());
    case Command::kReportLongLease:
      return apply_command(transaction, command.report_long_lease());
    case Command::kSetRack:
      return apply_command(transaction, command.set_rack());
    case Command::kHoldHosts:
      return apply_command(transaction, command.hold_hosts());
    case Command::kEndHold:
      return apply_command(transaction, command.end_hold());
    case Command::kReportReconnection:
      return apply_command(transaction, command.report_reconnection());
    case Command::kExpireHolds:
      return apply_command(transaction, command.expire_holds());
    case Command::kExpireLongerLeases:
      return apply_command(transaction, command.expire_longer_leases());
    case Command::kPlanAction:
      return apply_command(transaction, command.plan_action());
    case Command::kRaiseFeatureVersion:
      return apply_command(transaction, command.raise_feature_version());
    case Command::kClaimImages:
      return apply_command(transaction, command.claim_images());
    case Command::kReleaseImages:
      return apply_command(transaction, command.release_images());
    case Command::kConfirmDisks:
      return apply_command(transaction, command.confirm_disks());
    case Command::kRefreshSummaries:
      return apply_command(transaction, command.refresh_summaries());
    case Command::kChangeVms:  // apply_request() expands it.
    case Command::KIND_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kInvalidArgument, "the command is empty or unknown to qfence {}",
                    QFENCE_VERSION);
}

Status apply_vm_changes(Transaction& transaction, const Command& request) {
  const Result<std::vector<VmId>> ids = select_vms(transaction.get_state(), request.change_vms());
  QFENCE_RETURN_IF_ERROR(ids);
  return transaction.apply_atomically([&]() -> Status {
    if (request.change_vms().action() == cluster_pb::ChangeVms::REMOVE) {
      return remove_vms(transaction, *ids);
    }
    if (request.change_vms().action() == cluster_pb::ChangeVms::SET) {
      return edit_vms(transaction, request.change_vms(), *ids);
    }
    const cluster_pb::MoveHints& hints = request.move_hints();
    int index = 0;
    for (Command& command :
         expand_vm_changes(transaction.get_state(), request.change_vms(), *ids)) {
      *command.mutable_move_hints()->mutable_unreachable_hosts() = hints.unreachable_hosts();
      command.mutable_move_hints()->set_is_queued(true);
      if (index < hints.suggested_hosts_size()) {
        command.mutable_move_hints()->set_suggested_host(hints.suggested_hosts(index++));
      }
      QFENCE_RETURN_IF_ERROR(dispatch_command(transaction, command));
    }
    return {};
  });
}

Status apply_request(Transaction& transaction, const cluster_pb::Entry& entry) {
  if (entry.idempotency_key().size() > kMaxIdempotencyKeyBytes) {
    return make_error(ErrorCode::kInvalidArgument, "idempotency key has {} bytes; the limit is {}",
                      entry.idempotency_key().size(), kMaxIdempotencyKeyBytes);
  }
  if (const auto outcome = find_earlier_outcome(transaction.get_data(), entry)) {
    transaction.get_result().revision = outcome->revision;
    return outcome->status;
  }
  const Command& command = entry.commands(0);
  const ClusterState& state = transaction.get_state();
  const AuditBaseline baseline(state, command);
  Status status = command.has_change_vms() ? apply_vm_changes(transaction, command)
                                           : dispatch_command(transaction, command);
  const std::string changes = status && state.has_feature_version(1)
                                  ? baseline.encode_changes(state, transaction.get_result())
                                  : "";
  record_request(transaction.get_data(), entry, status, changes);
  return status;
}

Status apply_internal_commands(Transaction& transaction, const cluster_pb::Entry& entry) {
  if (std::ranges::any_of(entry.commands(), is_operator_command)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an operator command must be the only command of its entry");
  }
  Status first_error;
  for (const Command& command : entry.commands()) {
    Status status = dispatch_command(transaction, command);
    if (!status && first_error) {
      first_error = std::move(status);
    }
  }
  return first_error;
}

template <typename Id>
void sort_and_deduplicate(std::vector<Id>& ids) {
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
}

}  // namespace

ClusterState::ClusterState() { data_.metadata.get_mutable().settings = get_default_settings(); }

ClusterState::ClusterState(StateData data) : data_(std::move(data)) {}

ApplyResult ClusterState::apply(LogIndex index, const cluster_pb::Entry& entry) {
  if (!entry.state_delta().empty()) {
    Result<ApplyResult> result = apply_state_delta(entry, data_);
    QFENCE_CHECK(result.has_value(), "entry index={}: {}", index, result.error().message);
    QFENCE_CHECK(data_.revision == index, "entry index={} has the state delta of revision={}",
                 index, data_.revision);
    return std::move(*result);
  }
  data_.revision = index;
  data_.cluster_time_ms =
      std::max(data_.cluster_time_ms, std::min(entry.cluster_time_ms(), kMaxTimeMs));
  if (entry.wall_time_ms() > 0) {
    data_.wall_time_ms = std::min(entry.wall_time_ms(), kMaxTimeMs);
  }
  ApplyResult result{.revision = index};
  Transaction transaction(*this, data_, result);
  const bool is_request = entry.commands_size() == 1 && is_operator_command(entry.commands(0));
  result.status =
      is_request ? apply_request(transaction, entry) : apply_internal_commands(transaction, entry);
  reconcile_after_moves(transaction);
  sort_and_deduplicate(result.changed_vms);
  sort_and_deduplicate(result.changed_hosts);
  return result;
}

ApplyResult ClusterState::apply_speculatively(Command command, std::int64_t cluster_time_ms) {
  cluster_pb::Entry entry;
  entry.set_cluster_time_ms(cluster_time_ms);
  *entry.add_commands() = std::move(command);
  return apply(data_.revision.get_next(), entry);
}

Status ClusterState::apply_founding_change(const std::function<Status(Transaction&)>& change) {
  ApplyResult result;
  Transaction transaction(*this, data_, result);
  return change(transaction);
}

std::vector<AuditRecord> ClusterState::list_audit_records() const {
  std::vector<AuditRecord> records(data_.audit_records.size());
  std::ranges::copy(data_.audit_records.view_records(), records.begin());
  return records;
}

std::size_t ClusterState::count_vms(VmState state) const {
  return data_.vm_counts[static_cast<std::size_t>(state)];
}

std::vector<VmId> ClusterState::list_vm_ids(VmState state) const {
  if (count_vms(state) == 0) {
    return {};
  }
  return data_.vm_ids_by_state[static_cast<std::size_t>(state)].list_ids();
}

const std::vector<VmId>& ClusterState::get_vm_ids(HostId host) const {
  static const std::vector<VmId> no_vm_ids;
  const Host* record = find_host(host);
  return record != nullptr ? *record->vm_ids : no_vm_ids;
}

WatchdogPolicy ClusterState::get_watchdog_policy(HostId host) const {
  const Host* record = find_host(host);
  QFENCE_CHECK(record != nullptr, "host id {} does not exist", host);
  const bool is_revoked =
      record->state == HostState::kRevoked || record->state == HostState::kFenced;
  return {.join_token = record->join_token,
          .incarnation = record->incarnation,
          .is_revoked = is_revoked,
          .revocation_reason = is_revoked ? record->fences->back().revocation_reason : "",
          .arm_generation = get_arm_generation(),
          .is_disarmed = is_disarmed() && record->state == HostState::kOnline,
          .pauses_on_lease_loss = get_settings().on_lease_loss() == cluster_pb::Settings::PAUSE};
}

}  // namespace qfence

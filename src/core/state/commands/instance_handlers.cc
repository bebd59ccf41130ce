// The protocol between the state and a host's agent: goals out, reports in.

#include "base/instrumentation.h"
#include "base/text.h"
#include "core/state/commands/handlers.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/datastores/storage_fence.h"
#include "core/state/guests/guest_status.h"
#include "core/state/guests/guest_texts.h"
#include "core/state/guests/migration_abort.h"
#include "core/state/migration/local_disk_pins.h"
#include "core/state/restart_batch.h"
#include "core/state/rules/constraints.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

enum class ReportEffect {
  kNone,
  kStartConfirmed,
  kStartWithdrawn,
  kStopConfirmed,
  kInstanceFailed,
  kTargetReady,
  kTargetStopped,
  kSendCompleted,
  kSendFailed,
  kOverdue,
};

bool has_migration_target(const Vm& vm, HostId host) {
  return vm.target_host == host && vm.migration_phase != MigrationPhase::kNone &&
         vm.migration_phase != MigrationPhase::kQueued;
}

bool can_restart_on_host(const ClusterState& state, const Vm& vm, const Host& host) {
  return vm.is_restarting() && !(state.has_feature_version(3) && is_growth_contested(state, vm)) &&
         vm.get_latest_size().fits_in(host.get_free_resources() + vm.get_size()) &&
         RuleFilter(state, vm).find_violated_rule(host) == nullptr &&
         !find_ineligibility(state, get_host_requirements(state, vm), host);
}

ReportEffect classify_target_report(const Vm& vm, const InstanceReport& report) {
  if (report.phase == InstancePhase::kStandby && vm.migration_phase == MigrationPhase::kPreparing) {
    return ReportEffect::kTargetReady;
  }
  return report.phase == InstancePhase::kStopped ? ReportEffect::kTargetStopped
                                                 : ReportEffect::kNone;
}

ReportEffect classify_report(const ClusterState& state, HostId host, const InstanceReport& report) {
  const Vm* vm = state.find_vm(report.vm);
  if (vm == nullptr) {
    return ReportEffect::kNone;
  }
  if (report.phase == InstancePhase::kOverdue) {
    const Epoch epoch = host == vm->host ? vm->epoch : vm->highest_epoch;
    const bool is_new = host == vm->get_blocking_host() && report.epoch == epoch &&
                        sanitize_text(report.detail) != *vm->overdue_detail;
    return is_new ? ReportEffect::kOverdue : ReportEffect::kNone;
  }
  if (has_migration_target(*vm, host) && report.epoch == vm->highest_epoch) {
    return classify_target_report(*vm, report);
  }
  if (host != vm->host || report.epoch != vm->epoch) {
    return ReportEffect::kNone;
  }
  const bool is_sending = vm->migration_phase == MigrationPhase::kSending;
  switch (report.phase) {
    case InstancePhase::kRunning:
      return vm->state == VmState::kStarting ? ReportEffect::kStartConfirmed : ReportEffect::kNone;
    case InstancePhase::kSendFailed:
      return is_sending ? ReportEffect::kSendFailed : ReportEffect::kNone;
    case InstancePhase::kStopped:
      if ((is_sending || may_complete_during_abort(state, *vm)) &&
          report.stop_cause == StopCause::kMigrated) {
        return ReportEffect::kSendCompleted;
      }
      if (report.stop_cause == StopCause::kWithdrawn && vm->state == VmState::kStarting &&
          vm->origin == InstanceOrigin::kLaunch && state.has_feature_version(3)) {
        return ReportEffect::kStartWithdrawn;
      }
      return vm->state == VmState::kStopping ? ReportEffect::kStopConfirmed
                                             : ReportEffect::kInstanceFailed;
    default:
      return ReportEffect::kNone;
  }
}

bool is_unsafe_start(const ClusterState& state, const cluster_pb::ReportInstance& report) {
  return state.has_feature_version(3)
             ? report.failure_kind() == cluster_pb::ReportInstance::UNSAFE_START
             : state.has_feature_version(2) &&
                   report.detail().starts_with(failure_prefix::kUnsafeStart);
}

VmCause get_failure_cause(StopCause cause) {
  switch (cause) {
    case StopCause::kStartFailed:
      return VmCause::kStartFailed;
    case StopCause::kLeaseLost:
      return VmCause::kLeaseLost;
    case StopCause::kMigrated:
      return VmCause::kMigrationAborted;
    case StopCause::kDiskLocked:
      return VmCause::kDiskLocked;
    case StopCause::kStorageUnavailable:
      return VmCause::kStorageUnavailable;
    case StopCause::kHypervisorUnavailable:
      return VmCause::kHypervisorUnavailable;
    case StopCause::kStartTimedOut:
      return VmCause::kStartTimedOut;
    default:
      return VmCause::kCrashed;
  }
}

void apply_effect(ReportEffect effect, Vm& vm, const Host& host, const InstanceReport& report,
                  bool has_storage, std::int64_t now_ms) {
  switch (effect) {
    case ReportEffect::kStartConfirmed:
      vm.state = VmState::kRunning;
      vm.origin = InstanceOrigin::kLaunch;
      break;
    case ReportEffect::kStartWithdrawn:
      withdraw_start(vm, host, now_ms);
      break;
    case ReportEffect::kStopConfirmed:
      finish_stop(vm, now_ms);
      break;
    case ReportEffect::kInstanceFailed:
      set_cause(vm, get_failure_cause(report.stop_cause), report.detail);
      handle_instance_failure(vm, host, has_storage, now_ms);
      break;
    case ReportEffect::kTargetReady:
      vm.migration_phase = MigrationPhase::kSending;
      vm.migration_address.get_mutable() = sanitize_text(report.detail);
      break;
    case ReportEffect::kTargetStopped:
      if (vm.state == VmState::kMigrating && vm.failure_detail->empty()) {
        set_cause(vm, VmCause::kMigrationAborted, report.detail);
      }
      finish_migration_abort(vm, now_ms);
      break;
    case ReportEffect::kSendCompleted:
      if (vm.migration_phase == MigrationPhase::kAborting) {
        set_cause(vm, VmCause::kMigrationAborted,
                  "the abort came too late, so the guest has moved");
      }
      complete_migration(vm);
      break;
    case ReportEffect::kSendFailed:
      set_cause(vm, VmCause::kMigrationAborted, report.detail);
      release_target(vm);
      break;
    case ReportEffect::kOverdue:
      QFENCE_PROBE("vm_overdue");
      vm.overdue_detail.get_mutable() = sanitize_text(report.detail);
      break;
    case ReportEffect::kNone:
      break;
  }
}

DesiredInstance get_desired_target(const Vm& vm) {
  DesiredInstance desired{
      .epoch = vm.highest_epoch,
      .goal = InstanceGoal::kStop,
      .is_confirmation_pending = vm.migration_phase != MigrationPhase::kSending};
  if (vm.migration_phase == MigrationPhase::kPreparing ||
      vm.migration_phase == MigrationPhase::kSending) {
    desired.goal = InstanceGoal::kReceive;
    desired.migration_peer = vm.host;
  }
  return desired;
}

DesiredInstance get_desired_owner(const Vm& vm) {
  DesiredInstance desired{
      .epoch = vm.epoch,
      .is_confirmation_pending = vm.state == VmState::kStarting || vm.state == VmState::kStopping};
  if (vm.state == VmState::kStopping) {
    desired.goal = is_being_released(vm) ? InstanceGoal::kResume : InstanceGoal::kStop;
  } else if (vm.migration_phase == MigrationPhase::kSending ||
             vm.migration_phase == MigrationPhase::kAborting) {
    desired.goal = InstanceGoal::kSend;
    desired.migration_peer = vm.target_host;
    desired.migration_epoch = vm.highest_epoch;
    desired.migration_address = *vm.migration_address;
    desired.migration_bandwidth_mib_s = vm.migration_bandwidth_mib_s;
  } else if (vm.origin == InstanceOrigin::kMigration) {
    desired.goal = InstanceGoal::kResume;
  } else {
    desired.is_adoption = vm.origin == InstanceOrigin::kAdoption;
  }
  return desired;
}

}  // namespace

std::optional<DesiredInstance> ClusterState::get_desired_instance(HostId host, VmId vm) const {
  const Vm* record = find_vm(vm);
  if (record == nullptr || !host.is_set()) {
    return std::nullopt;
  }
  if (record->host == host) {
    return get_desired_owner(*record);
  }
  if (has_migration_target(*record, host)) {
    return get_desired_target(*record);
  }
  return std::nullopt;
}

bool ClusterState::is_report_needed(HostId host, const InstanceReport& report) const {
  const Host* record = find_host(host);
  return record != nullptr && record->state == HostState::kOnline &&
         classify_report(*this, host, report) != ReportEffect::kNone;
}

// A revoked host's reports are ignored: its VMs start elsewhere only after its deadline.
Status apply_command(Transaction& transaction, const cluster_pb::ReportInstance& command) {
  const ClusterState& state = transaction.get_state();
  const HostId host_id(command.host());
  QFENCE_RETURN_IF_ERROR(
      check_incarnation(state, host_id, Incarnation(command.incarnation()), HostState::kOnline));
  const InstanceReport report{VmId(command.vm()), Epoch(command.epoch()),
                              static_cast<InstancePhase>(command.phase()),
                              static_cast<StopCause>(command.stop_cause()), command.detail()};
  const ReportEffect effect = classify_report(state, host_id, report);
  if (effect == ReportEffect::kNone) {
    return make_error(ErrorCode::kConflict, "the report for VM id {} at epoch {} is stale",
                      report.vm, report.epoch);
  }
  if (const Vm& vm = *state.find_vm(report.vm);
      (vm.origin == InstanceOrigin::kAdoption || is_being_released(vm)) &&
      report.phase == InstancePhase::kStopped) {
    Host& host = transaction.get_mutable_host(host_id);
    host.capacity -= host.select_detected_resources(vm.get_size());  // It stays unmanaged.
  }
  transaction.update_vm(report.vm, [&](Vm& vm) {
    const Host& host = *state.find_host(host_id);
    const bool has_storage = !has_lost_storage(state, vm, host);
    // A write can still be in flight on a failed storage path after the process is gone.
    if (report.phase == InstancePhase::kStopped && effect != ReportEffect::kStartWithdrawn &&
        !has_storage && needs_io_drain(*vm.spec)) {
      vm.io_drain_end_ms = transaction.get_time_ms() + state.get_settings().io_drain_ms();
    }
    const bool awaits_cluster_stop = state.are_vms_stopped() && vm.is_active();
    const bool keeps_host = can_restart_on_host(state, vm, host);
    if (state.has_feature_version(2) && effect == ReportEffect::kInstanceFailed &&
        vm.state == VmState::kMigrating && report.stop_cause != StopCause::kLeaseLost) {
      keep_stopped_without_ha(vm);
    }
    apply_effect(effect, vm, host, report, has_storage, transaction.get_time_ms());
    if (awaits_cluster_stop) {
      include_in_cluster_stop(vm);
    }
    if (state.has_feature_version(3) && effect == ReportEffect::kStopConfirmed &&
        vm.state == VmState::kQueued && is_queued_since_stop(vm)) {
      vm.queued_since_ms = vm.state_since_ms;
    }
    if (state.has_feature_version(2) && effect == ReportEffect::kInstanceFailed &&
        vm.relocate_count > vm.failed_hosts->size()) {
      vm.failed_hosts.get_mutable().push_back(host_id);
    }
    if (state.has_feature_version(2) && vm.state == VmState::kRunning && vm.running_since_ms == 0) {
      vm.running_since_ms = transaction.get_time_ms();
    }
    pin_local_disk(state, vm);
    if (keeps_host && vm.state == VmState::kQueued) {
      reassign_vm(vm, host_id);
    }
    vm.was_guest_hung |= effect == ReportEffect::kInstanceFailed &&
                         command.failure_kind() == cluster_pb::ReportInstance::GUEST_HUNG;
    if (effect == ReportEffect::kInstanceFailed && vm.awaits_start() &&
        is_unsafe_start(state, command)) {
      release_target(vm);
      vm.state = VmState::kError;
    }
    if (effect == ReportEffect::kTargetStopped && vm.cause == VmCause::kMigrationAborted &&
        state.has_feature_version(1)) {
      count_migration_failure(vm);
    }
  });
  if (has_lost_any_storage(state, *state.find_host(host_id))) {
    fence_hung_instances(transaction, host_id);
  }
  return {};
}

}  // namespace qfence

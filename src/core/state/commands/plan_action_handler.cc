// Validates a decision of the planner against the state that it is applied to.

#include "base/instrumentation.h"
#include "core/state/commands/handlers.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/rules/constraints.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

using cluster_pb::PlanAction;

bool is_action_permitted(const ClusterState& state, const Vm& vm, PlanAction::Kind kind) {
  if (state.are_vms_stopped() && kind != PlanAction::ABORT_MIGRATION) {
    return kind == PlanAction::STOP && vm.is_active() && vm.origin != InstanceOrigin::kAdoption;
  }
  switch (kind) {
    case PlanAction::START:
      return vm.awaits_start() && get_earliest_start_ms(state, vm) <= state.get_cluster_time_ms() &&
             find_unmet_dependency(state, vm) == nullptr;
    case PlanAction::RESERVE:
      return vm.awaits_start();
    case PlanAction::RELOCATE:
      return vm.is_movable();
    case PlanAction::MIGRATE:
      return vm.state == VmState::kRunning;
    case PlanAction::REQUEUE:
    case PlanAction::PREEMPT:
      return vm.is_movable() || vm.state == VmState::kWaiting;
    case PlanAction::ABORT_MIGRATION:
      return vm.state == VmState::kMigrating;
    case PlanAction::BEGIN_MIGRATION:
      return vm.migration_phase == MigrationPhase::kQueued;
    default:
      return false;
  }
}

Status check_action(const ClusterState& state, const PlanAction& action) {
  const Vm* vm = state.find_vm(VmId(action.vm()));
  if (vm == nullptr || vm->version != action.vm_version() ||
      !is_action_permitted(state, *vm, action.kind())) {
    return make_error(ErrorCode::kConflict, "plan action {} for VM id {} is stale",
                      PlanAction::Kind_Name(action.kind()), action.vm());
  }
  const bool has_destination = action.kind() <= PlanAction::MIGRATE;
  if (!has_destination) {
    return {};
  }
  const HostId host_id(action.host());
  QFENCE_RETURN_IF_ERROR(
      check_incarnation(state, host_id, Incarnation(action.incarnation()), HostState::kOnline));
  // The rules were checked for a reservation when it was made, and at each change since.
  if (host_id == vm->target_host && state.find_host(host_id)->accepts_vms() &&
      has_datastores(state, *vm, host_id)) {
    return {};
  }
  // A VM with live_migration is restarted only if it cannot stay, so it stops in any case.
  const bool is_latest = state.has_feature_version(2) && action.kind() == PlanAction::RELOCATE &&
                         !vm->spec->live_migration();
  return check_destination(state, {&vm->id, 1}, *state.find_host(host_id), RuleFilter(state, *vm),
                           is_latest);
}

VmCause get_move_cause(const ClusterState& state, const PlanAction& action, const Vm& vm) {
  switch (action.purpose()) {
    case PlanAction::DEFRAGMENTATION:
      return VmCause::kDefragmented;
    case PlanAction::REBALANCING:
      return VmCause::kRebalanced;
    case PlanAction::SERVICE_LINK:
      return VmCause::kServiceLinkLost;
    case PlanAction::RETURN:
      return VmCause::kReturned;
    default:
      break;
  }
  const Host& source = *state.find_host(vm.host);
  if (has_lost_storage(state, vm, source)) {
    return VmCause::kStorageLost;
  }
  if (source.is_leaving) {
    return VmCause::kHostLeaving;
  }
  return source.is_drained ? VmCause::kHostDrained : VmCause::kRuleViolated;
}

void apply_action(const ClusterState& state, const PlanAction& action, Vm& vm) {
  if (action.kind() == PlanAction::STOP) {
    return stop_with_cluster(vm);
  }
  const HostId destination(action.host());
  if (action.kind() == PlanAction::PREEMPT) {
    set_cause(vm, VmCause::kPreempted);
  } else if (vm.is_movable()) {
    set_cause(vm, get_move_cause(state, action, vm));
    if (state.has_feature_version(1) && state.find_host(vm.host)->is_drained &&
        !vm.drained_from.is_set()) {
      vm.drained_from = vm.host;
    }
  }
  // From feature version 2 on, only the arrival ends the return.
  if (destination == vm.drained_from && !state.has_feature_version(2)) {
    vm.drained_from = {};
  }
  switch (action.kind()) {
    case PlanAction::START:
      start_instance(vm, destination);
      break;
    case PlanAction::RESERVE:
    case PlanAction::RELOCATE:
      reassign_vm(vm, destination);
      break;
    case PlanAction::MIGRATE:
      begin_migration(vm, destination, state.get_settings().migration_bandwidth_mib_s());
      if (state.has_feature_version(2) && action.is_queued()) {
        vm.migration_phase = MigrationPhase::kQueued;
      }
      break;
    case PlanAction::BEGIN_MIGRATION:
      vm.migration_phase = MigrationPhase::kPreparing;
      break;
    case PlanAction::ABORT_MIGRATION:
      release_target(vm);
      break;
    default:
      reassign_vm(vm, HostId());
  }
}

}  // namespace

Status apply_command(Transaction& transaction, const PlanAction& command) {
  const ClusterState& state = transaction.get_state();
  if (Status status = check_action(state, command); !status) {
    QFENCE_PROBE("plan_action_stale");
    return status;
  }
  transaction.update_vm(VmId(command.vm()), [&](Vm& vm) { apply_action(state, command, vm); });
  return {};
}

}  // namespace qfence

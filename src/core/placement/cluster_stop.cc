#include "core/placement/cluster_stop.h"

namespace qfence {
namespace {

using cluster_pb::PlanAction;

constexpr std::array kInstanceStates{VmState::kStarting, VmState::kRunning, VmState::kStopping,
                                     VmState::kMigrating};

// A VM on a failed host, or whose stop hangs, delays no other.
VmIdSet collect_needed_vms(const PlanContext& context) {
  const ClusterState& state = context.state;
  std::vector<VmId> dependents;
  for (const VmState vm_state : kInstanceStates) {
    std::ranges::copy_if(state.list_vm_ids(vm_state), std::back_inserter(dependents), [&](VmId id) {
      const Vm& vm = *state.find_vm(id);
      return !vm.is_overdue() && context.is_reachable(*state.find_host(vm.host));
    });
  }
  VmIdSet needed_vms;
  for (std::size_t index = 0; index < dependents.size(); ++index) {
    for (const VmId id : state.get_rule_set().list_dependencies(dependents[index])) {
      if (!needed_vms.contains(id)) {
        needed_vms.set_membership(id, true);
        dependents.push_back(id);
      }
    }
  }
  return needed_vms;
}

// A guest that a migration has paused must run again first, or it would be killed.
bool can_shut_down(const Vm& vm) {
  return vm.is_movable() &&
         (vm.state == VmState::kRunning || vm.cause != VmCause::kMigrationAborted);
}

bool can_abort_migration(const Vm& vm) {
  return vm.state == VmState::kMigrating && vm.migration_phase != MigrationPhase::kAborting &&
         vm.migration_phase != MigrationPhase::kCancelling;
}

}  // namespace

Plan plan_cluster_stop(PlanContext context) {
  const ClusterState& state = context.state;
  const VmIdSet needed_vms = collect_needed_vms(context);
  for (const VmState vm_state : {VmState::kQueued, VmState::kWaiting}) {
    for (const VmId id : state.list_vm_ids(vm_state)) {
      context.add_action(PlanAction::STOP, *state.find_vm(id));
    }
  }
  for (const VmState vm_state : kInstanceStates) {
    for (const VmId id : state.list_vm_ids(vm_state)) {
      const Vm& vm = *state.find_vm(id);
      if (!vm.is_active() || vm.origin == InstanceOrigin::kAdoption) {
        continue;
      }
      if (vm.state == VmState::kStopping || !context.is_reachable(*state.find_host(vm.host)) ||
          (can_shut_down(vm) && !needed_vms.contains(id))) {
        context.add_action(PlanAction::STOP, vm);
      } else if (can_abort_migration(vm)) {
        context.add_action(PlanAction::ABORT_MIGRATION, vm);
      }
    }
  }
  return std::move(context.result);
}

}  // namespace qfence

#include "core/placement/dependency_wait.h"

#include <algorithm>
#include <set>

#include "core/state/readiness/readiness.h"

namespace qfence {
namespace {

// Vm::readiness_since_ms is 0 before the VM runs, and below feature version 3.
bool reports_readiness(const Vm& vm) {
  return vm.readiness_since_ms != 0 && has_readiness(*vm.spec);
}

std::int64_t get_configured_boot_ms(const ClusterState& state, const Vm& vm) {
  return std::max(state.get_settings().boot_window_ms(), vm.spec->boot_ms());
}

// The end of the operator's fixed delay, which a ready_check replaces.
std::int64_t get_boot_timer_end_ms(const ClusterState& state, const Vm& vm) {
  const std::int64_t since_ms = vm.running_since_ms != 0 ? vm.running_since_ms : vm.state_since_ms;
  if (!reports_readiness(vm)) {
    return since_ms + get_configured_boot_ms(state, vm);
  }
  return since_ms + (vm.spec->ready_check().empty() ? state.get_settings().boot_window_ms() : 0);
}

// These failures of a host leave no incident.
bool is_host_failure(VmCause cause) {
  return cause == VmCause::kHostFenced || cause == VmCause::kLeaseLost ||
         cause == VmCause::kStorageLost || cause == VmCause::kServiceLinkLost;
}

}  // namespace

std::int64_t get_boot_end_ms(const ClusterState& state, const Vm& vm) {
  return std::max(get_boot_timer_end_ms(state, vm),
                  vm.readiness == Readiness::kBooting ? get_ready_deadline_ms(vm) : 0);
}

std::int64_t get_longest_wait_end_ms(const ClusterState& state, const Vm& dependency) {
  const bool is_awaited =
      reports_readiness(dependency) && dependency.readiness != Readiness::kReady;
  return std::max(get_boot_timer_end_ms(state, dependency),
                  is_awaited ? get_ready_deadline_ms(dependency) : 0);
}

std::int64_t get_expected_boot_ms(const ClusterState& state, const Vm& vm) {
  return vm.spec->ready_check().empty() || vm.boot_durations_ms->empty()
             ? get_configured_boot_ms(state, vm)
             : vm.boot_durations_ms->back();
}

std::int64_t DependencyWait::get_end_ms(const Vm& vm, const Vm& dependency) {
  const std::int64_t timer_end_ms = get_boot_timer_end_ms(state_, dependency);
  const std::int64_t longest_end_ms = get_longest_wait_end_ms(state_, dependency);
  if (longest_end_ms <= std::max(timer_end_ms, now_ms_)) {
    return longest_end_ms;
  }
  if (!deadlines_ms_) {
    collect_deadlines();
  }
  const auto deadline = deadlines_ms_->find(vm.id);
  return deadline != deadlines_ms_->end()
             ? std::clamp(deadline->second, timer_end_ms, longest_end_ms)
             : longest_end_ms;
}

// For a VM that got its host too late for P3, the time counts from then, so that the order holds.
std::optional<std::int64_t> DependencyWait::find_own_deadline_ms(const Vm& vm) const {
  std::optional<std::int64_t> fault_ms = state_.get_data().incidents.find_fault_time_ms(vm);
  if (!fault_ms && is_host_failure(vm.cause)) {
    fault_ms = vm.queued_since_ms - state_.get_settings().lease_ms();
  }
  if (!fault_ms) {
    return std::nullopt;
  }
  const std::int64_t placed_ms = vm.state == VmState::kWaiting ? vm.state_since_ms : now_ms_;
  return (placed_ms > *fault_ms + kRunDeadlineMs ? placed_ms : *fault_ms) + kRunDeadlineMs -
         kLastLaunchAllowanceMs;
}

void DependencyWait::collect_deadlines() {
  std::unordered_map<VmId, std::int64_t>& deadlines_ms = deadlines_ms_.emplace();
  std::set<VmId> changed_ids;
  for (const VmState vm_state : {VmState::kQueued, VmState::kWaiting}) {
    for (const VmId id : state_.list_vm_ids(vm_state)) {
      if (const auto deadline_ms = state_.get_rule_set().has_rules(id)
                                       ? find_own_deadline_ms(*state_.find_vm(id))
                                       : std::nullopt) {
        deadlines_ms[id] = *deadline_ms;
        changed_ids.insert(id);
      }
    }
  }
  // Each round passes one level. The rules form no cycle.
  while (!changed_ids.empty()) {
    for (const VmId id : std::exchange(changed_ids, {})) {
      const std::int64_t deadline_ms = deadlines_ms.at(id) - kLevelAllowanceMs;
      for (const VmId dependency : state_.get_rule_set().list_dependencies(id)) {
        if (!state_.find_vm(dependency)->awaits_start()) {
          continue;
        }
        if (std::int64_t& stored_ms = deadlines_ms.try_emplace(dependency, INT64_MAX).first->second;
            deadline_ms < stored_ms) {
          stored_ms = deadline_ms;
          changed_ids.insert(dependency);
        }
      }
    }
  }
}

}  // namespace qfence

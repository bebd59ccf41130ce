#include "core/placement/stop_gate.h"

#include "base/instrumentation.h"
#include "core/placement/start_gate.h"
#include "core/state/readiness/readiness.h"
#include "core/state/rules/constraints.h"

namespace qfence {

bool StopGate::admit_stops(std::span<const Vm* const> vms, const Host& destination) {
  if (vms.empty() || context_->result.hints.ignores_start_waits) {
    return true;
  }
  const cluster_pb::Settings& settings = context_->state.get_settings();
  // A group that exceeds a limit moves alone.
  const auto is_full = [&](std::size_t count, std::size_t limit) {
    return limit != 0 && count != 0 && count + vms.size() > limit;
  };
  Starts& starts = get_starts();
  if (is_full(starts.cluster_count, settings.max_starts_per_cluster()) ||
      is_full(starts.host_counts[destination.id], settings.max_starts_per_host()) ||
      !std::ranges::all_of(vms, [&](const Vm* vm) { return can_start(*vm, vms); })) {
    QFENCE_PROBE("stop_awaits_start");
    has_deferred_stop_ = true;
    return false;
  }
  for (const Vm* vm : vms) {
    add_start(*vm, destination.id, false);
  }
  return true;
}

// Stopping an awaited VM would keep its dependent down for a whole restart.
bool StopGate::can_start(const Vm& vm, std::span<const Vm* const> group) {
  const ClusterState& state = context_->state;
  const auto has_booted = [&](VmId id) {
    const Vm& dependency = *state.find_vm(id);
    return std::ranges::count(group, &dependency) != 0 ||
           (is_guest_running(dependency) && !context_->handled_vms.contains(id) &&
            context_->check_or_await_time(get_longest_wait_end_ms(state, dependency)));
  };
  return !starts_->awaited_vms.contains(vm.id) &&
         context_->check_or_await_time(get_earliest_start_ms(state, vm)) &&
         std::ranges::all_of(state.get_rule_set().list_dependencies(vm.id), has_booted);
}

void StopGate::add_start(const Vm& vm, HostId host, bool is_launched) {
  ++starts_->cluster_count;
  ++starts_->host_counts[host];
  if (!is_launched) {
    for (const VmId id : context_->state.get_rule_set().list_dependencies(vm.id)) {
      starts_->awaited_vms.set_membership(id, true);
    }
  }
}

StopGate::Starts& StopGate::get_starts() {
  if (starts_) {
    return *starts_;
  }
  starts_ = Starts{};
  const ClusterState& state = context_->state;
  const auto is_progressing = [&](const Vm& vm) {
    return !vm.is_overdue() && context_->is_reachable(*state.find_host(vm.get_assigned_host()));
  };
  for (const VmState vm_state : {VmState::kStopping, VmState::kWaiting}) {
    for (const VmId id : state.list_vm_ids(vm_state)) {
      if (const Vm& vm = *state.find_vm(id); vm.get_final_host().is_set() && is_progressing(vm)) {
        add_start(vm, vm.get_final_host(), false);
      }
    }
  }
  if (state.get_settings().max_starts_per_cluster() + state.get_settings().max_starts_per_host() >
      0) {
    for (const Vm& vm : state.get_vms()) {
      if (is_booting(*context_, vm) && is_progressing(vm)) {
        add_start(vm, vm.host, true);
      }
    }
  }
  return *starts_;
}

}  // namespace qfence

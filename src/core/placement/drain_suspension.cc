#include "core/placement/drain_suspension.h"

#include <algorithm>

namespace qfence {
namespace {

using cluster_pb::PlanAction;

bool awaits_recovery(const ClusterState& state, const Vm& vm) {
  return vm.state == VmState::kQueued && state.get_data().incidents.is_down_after_fault(vm);
}

bool is_any_recovery_queued(const ClusterState& state) {
  return std::ranges::any_of(state.list_vm_ids(VmState::kQueued),
                             [&](VmId id) { return awaits_recovery(state, *state.find_vm(id)); });
}

bool has_unfinished_drain(const Host& host) {
  return host.has_active_drain() && host.state == HostState::kOnline && !host.vm_ids->empty();
}

std::size_t count_recovered_vms(const ClusterState& state, const Plan& plan) {
  return std::ranges::count_if(plan.commands, [&](const cluster_pb::Command& command) {
    return command.plan_action().host() != 0 &&
           awaits_recovery(state, *state.find_vm(VmId(command.plan_action().vm())));
  });
}

bool reclaims_capacity(const cluster_pb::Command& command) {
  return command.plan_action().kind() == PlanAction::PREEMPT ||
         command.plan_action().purpose() == PlanAction::DEFRAGMENTATION;
}

bool is_destination(const Plan& plan, const Host& host) {
  return std::ranges::any_of(plan.commands, [&](const cluster_pb::Command& command) {
    return HostId(command.plan_action().host()) == host.id;
  });
}

cluster_pb::Command make_suspension(const Host& host, bool is_suspended) {
  cluster_pb::Command command;
  command.mutable_suspend_drain()->set_host(host.id.get_value());
  command.mutable_suspend_drain()->set_is_suspended(is_suspended);
  return command;
}

}  // namespace

bool may_need_draining_host(const ClusterState& state) {
  return state.count_vms(VmState::kQueued) > 0 && state.has_feature_version(3) &&
         std::ranges::any_of(state.get_hosts(), has_unfinished_drain) &&
         is_any_recovery_queued(state);
}

void suspend_needed_drains(const ClusterState& state,
                           const std::function<Plan(const ClusterState&)>& plan_for, Plan& plan) {
  if (!may_need_draining_host(state)) {
    return;
  }
  // The other hosts are filled first, since each VM on a draining one must move again.
  const std::size_t recovered_count = count_recovered_vms(state, plan);
  if (recovered_count > 0 && std::ranges::none_of(plan.commands, reclaims_capacity)) {
    return;
  }
  StateData data = state.get_data();
  for (const Host& host : state.get_hosts()) {
    if (has_unfinished_drain(host)) {
      data.hosts.get_mutable(host.id.get_value()).is_drain_suspended = true;
    }
  }
  Plan trial = plan_for(ClusterState(std::move(data)));
  if (count_recovered_vms(state, trial) <= recovered_count) {
    return;
  }
  for (const Host& host : state.get_hosts()) {
    if (has_unfinished_drain(host) && is_destination(trial, host)) {
      trial.commands.insert(trial.commands.begin(), make_suspension(host, true));
    }
  }
  plan = std::move(trial);
}

void resume_drains(const ClusterState& state, Plan& plan) {
  const auto is_waiting = [&](VmId id) { return state.find_vm(id)->state == VmState::kWaiting; };
  for (const Host& host : state.get_hosts()) {
    if (host.is_drain_suspended && !is_destination(plan, host) &&
        (host.vm_ids->empty() ||
         (std::ranges::none_of(*host.vm_ids, is_waiting) && !is_any_recovery_queued(state)))) {
      plan.commands.push_back(make_suspension(host, false));
    }
  }
}

}  // namespace qfence

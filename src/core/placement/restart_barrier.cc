#include "core/placement/restart_barrier.h"

#include <algorithm>
#include <map>
#include <set>

#include "core/state/restart_batch.h"
#include "core/state/rules/constraints.h"

namespace qfence {
namespace {

// A VM can make room only once it runs, but a throttled or slow start must not delay the others.
constexpr std::int64_t kMaxStartWaitMs = 10'000;

bool is_queued_by(const Vm& vm, VmCause cause) {
  return vm.state == VmState::kQueued && vm.cause == cause;
}

bool is_advancing(PlanContext& context, const Vm& vm) {
  if (vm.is_overdue() || !context.is_reachable(*context.state.find_host(vm.get_assigned_host()))) {
    return false;
  }
  if (vm.state == VmState::kStopping || vm.state == VmState::kMigrating) {
    return true;
  }
  return find_unmet_dependency(context.state, vm) == nullptr &&
         !context.check_or_await_time(vm.state_since_ms + kMaxStartWaitMs);
}

// The restarts that kept a VM queued at some time, with the revision of its placement.
std::map<LogIndex, LogIndex> collect_placed_restarts(const ClusterState& state) {
  std::map<LogIndex, LogIndex> placement_revisions;
  for (const Vm& vm : state.get_vms()) {
    for (std::size_t index = 2; vm.cause == VmCause::kRestarted && index < vm.history.size();
         ++index) {
      if (const VmTransition& stop = vm.history[index - 2];
          stop.cause == VmCause::kRestarted && stop.state == VmState::kStopping &&
          vm.history[index - 1].state == VmState::kQueued) {
        LogIndex& revision = placement_revisions[stop.revision];
        revision = std::max(revision, vm.history[index].revision);
      }
    }
  }
  return placement_revisions;
}

// Adds the restarts that still have a queued VM, or a queued victim.
void add_unfinished_restarts(const ClusterState& state, std::set<LogIndex>& revisions) {
  std::set<LogIndex> preemptions;
  for (const VmId id : state.list_vm_ids(VmState::kQueued)) {
    const Vm& vm = *state.find_vm(id);
    revisions.insert(find_restart_revision(vm));
    if (vm.cause == VmCause::kPreempted && vm.history.size() > 1) {
      preemptions.insert(vm.history.end()[-2].revision);
    }
  }
  if (preemptions.empty()) {
    return;
  }
  for (const auto& [restart, placement] : collect_placed_restarts(state)) {
    if (preemptions.lower_bound(restart) != preemptions.upper_bound(placement)) {
      revisions.insert(restart);
    }
  }
}

// The revisions of the restarts whose round has not ended.
std::set<LogIndex> collect_open_rounds(PlanContext& context) {
  const ClusterState& state = context.state;
  std::set<LogIndex> revisions;
  bool is_reclaiming = false;
  for (const VmState vm_state :
       {VmState::kStopping, VmState::kMigrating, VmState::kWaiting, VmState::kStarting}) {
    for (const VmId id : state.list_vm_ids(vm_state)) {
      const Vm& vm = *state.find_vm(id);
      if (vm.cause == VmCause::kRestarted && is_advancing(context, vm)) {
        revisions.insert(find_restart_revision(vm));
      }
      is_reclaiming |= (vm.cause == VmCause::kDefragmented || vm.cause == VmCause::kPreempted) &&
                       is_advancing(context, vm);
    }
  }
  if (is_reclaiming) {
    add_unfinished_restarts(state, revisions);
  }
  revisions.erase(LogIndex());
  return revisions;
}

HostAssignments collect_ready_claims(const PlanContext& context,
                                     const std::vector<Demand>& demands) {
  const ClusterState& state = context.state;
  const HostAssignments& claims = context.result.hints.claimed_hosts;
  HostAssignments ready_claims;
  std::set<HostId> taken_hosts;  // The next plan serves a second claim on one host.
  for (const Demand& demand : demands) {
    const Vm& vm = *demand.vm;
    const Host* host = is_queued_by(vm, VmCause::kRestarted) && claims.contains(vm.id)
                           ? state.find_host(claims.at(vm.id))
                           : nullptr;
    if (host != nullptr && context.is_usable(*host) &&
        check_destination(state, {&vm.id, 1}, *host, RuleFilter(state, vm)) &&
        taken_hosts.insert(host->id).second) {
      ready_claims[vm.id] = host->id;
    }
  }
  return ready_claims;
}

}  // namespace

bool awaits_restart_round(PlanContext& context, const Vm& vm) {
  return is_queued_by(vm, VmCause::kRestarted) &&
         collect_open_rounds(context).contains(find_restart_revision(vm));
}

std::optional<HostAssignments> continue_restart_round(PlanContext& context,
                                                      const std::vector<Demand>& demands) {
  if (std::ranges::none_of(demands, [](const Demand& demand) {
        return is_queued_by(*demand.vm, VmCause::kRestarted) ||
               is_queued_by(*demand.vm, VmCause::kPreempted);
      })) {
    return std::nullopt;
  }
  HostAssignments ready_claims = collect_ready_claims(context, demands);
  std::set<LogIndex> rounds = collect_open_rounds(context);
  for (const auto& [id, host] : ready_claims) {
    rounds.insert(find_restart_revision(*context.state.find_vm(id)));
  }
  if (rounds.empty()) {
    return std::nullopt;
  }
  const auto is_older = [&](const Vm& vm) { return vm.history.back().revision < *rounds.begin(); };
  const auto is_in_round = [&](const Demand& demand) {
    const Vm& vm = *demand.vm;
    return vm.cause == VmCause::kPreempted
               ? !is_older(vm)
               : vm.state == VmState::kQueued && rounds.contains(find_restart_revision(vm));
  };
  // Such a demand could only take the capacity that the restart has freed.
  const auto can_wait = [&](const Demand& demand) {
    return is_in_round(demand) || demand.kind == DemandKind::kVoluntary ||
           (demand.kind == DemandKind::kQueued && is_older(*demand.vm));
  };
  return std::ranges::any_of(demands, is_in_round) && std::ranges::all_of(demands, can_wait)
             ? std::optional(std::move(ready_claims))
             : std::nullopt;
}

}  // namespace qfence

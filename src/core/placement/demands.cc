#include "core/placement/demands.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "core/placement/cluster_restart.h"
#include "core/placement/dependencies.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/guests/guest_status.h"
#include "core/state/probation.h"
#include "core/state/rules/destinations.h"

namespace qfence {
namespace {

void add_expected_demands(const ClusterState& state, const Host& host,
                          std::vector<Demand>& demands) {
  for (const VmId id : *host.vm_ids) {
    const Vm& vm = *state.find_vm(id);
    if (vm.is_enabled && vm.spec->ha() && !vm.target_host.is_set()) {
      demands.push_back({&vm, DemandKind::kExpected});
    }
  }
}

// A VM that the planner has stopped without a destination is queued once that stop ends.
void add_stopping_demands(const PlanContext& context, std::vector<Demand>& demands) {
  for (const VmId id : context.state.list_vm_ids(VmState::kStopping)) {
    const Vm& vm = *context.state.find_vm(id);
    const Host& host = *context.state.find_host(vm.host);
    if ((host.is_leaving || vm.cause == VmCause::kPreempted) && context.is_reachable(host) &&
        vm.is_active() && !vm.target_host.is_set() && !vm.is_overdue()) {
      demands.push_back({&vm, DemandKind::kExpected});
    }
  }
}

// A voluntary move does not stop a VM that could not start again.
bool needs_dependencies(const Demand& demand) {
  return demand.vm->awaits_start() ||
         (demand.kind == DemandKind::kVoluntary && !demand.vm->spec->live_migration());
}

// A misplaced VM that cannot join its affinity group takes the whole group to a host that can hold
// it. Returns whether it replaced the group's demands by such a one.
bool gather_group(const PlanContext& context, const Vm& misplaced, std::vector<Demand>& demands) {
  const ClusterState& state = context.state;
  const auto has_destination = [&](std::span<const VmId> ids) {
    return !explain_missing_destination(state, ids, RuleFilter(state, *state.find_vm(ids.front())),
                                        [&](const Host& host) { return context.is_usable(host); });
  };
  std::vector<VmId> ids = list_vms_moving_with(state, misplaced);
  std::vector<VmId> neighbor_ids = ids;
  std::erase_if(neighbor_ids, [&](VmId id) { return state.find_vm(id)->host != misplaced.host; });
  std::ranges::stable_partition(ids, [&](VmId id) { return !state.find_vm(id)->is_misplaced; });
  const auto is_movable = [&](VmId id) {
    const Vm& vm = *state.find_vm(id);
    return vm.state == VmState::kRunning && !has_failed_to_migrate(vm) &&
           context.is_usable(*state.find_host(vm.host)) &&
           find_unmet_dependency(state, vm, context.health.unreachable_hosts) == nullptr;
  };
  if (state.find_vm(ids.front())->is_misplaced || !std::ranges::all_of(ids, is_movable) ||
      has_destination(neighbor_ids) || !has_destination(ids)) {
    return false;
  }
  std::erase_if(demands,
                [&](const Demand& demand) { return std::ranges::count(ids, demand.vm->id) != 0; });
  demands.push_back({state.find_vm(ids.front()), DemandKind::kVoluntary});
  for (const VmId id : std::span(ids).subspan(1)) {
    demands.back().other_members.push_back(state.find_vm(id));
  }
  return true;
}

// One at a time, because each move can give the other misplaced VMs a destination.
void gather_blocked_group(const PlanContext& context, std::vector<Demand>& demands) {
  const ClusterState& state = context.state;
  const std::vector<VmId> ids = state.get_data().misplaced_vm_ids.list_ids();
  if (std::ranges::none_of(ids, [&](VmId id) { return state.find_vm(id)->target_host.is_set(); })) {
    for (const VmId id : ids) {
      if (gather_group(context, *state.find_vm(id), demands)) {
        return;
      }
    }
  }
}

// The VMs that a drain moved, once `undrain --restore` has made their host usable. An affinity
// group returns whole, and only while all of it runs.
void add_returning_demands(PlanContext& context, std::vector<Demand>& demands) {
  const ClusterState& state = context.state;
  std::set<VmId> groups;
  for (const VmId id : state.get_data().drained_vm_ids.list_ids()) {
    const Vm& vm = *state.find_vm(id);
    const Host* home = state.find_host(vm.drained_from);
    if (home == nullptr || home->is_drained || !context.is_usable(*home) ||
        !context.check_or_await_time(get_probation_end_ms(state, *home)) ||
        !groups.insert(state.get_rule_set().get_group_representative(id)).second) {
      continue;
    }
    const std::vector<VmId> ids = list_vms_moving_with(state, vm);
    if (std::ranges::all_of(ids, [&](VmId member_id) {
          const Vm& member = *state.find_vm(member_id);
          return member.state == VmState::kRunning && member.host == vm.host &&
                 !member.is_misplaced && !has_failed_to_migrate(member) &&
                 context.is_usable(*state.find_host(vm.host)) &&
                 !has_lost_storage(state, member, *state.find_host(vm.host)) &&
                 (member.spec->live_migration() ||
                  find_unmet_dependency(state, member, context.health.unreachable_hosts) ==
                      nullptr);
        })) {
      demands.push_back({.vm = &vm, .kind = DemandKind::kVoluntary, .required_host = home->id});
      for (const VmId member_id : std::span(ids).subspan(1)) {
        demands.back().other_members.push_back(state.find_vm(member_id));
      }
    }
  }
}

}  // namespace

std::vector<Demand> collect_demands(PlanContext& context,
                                    const std::vector<Departure>& departures) {
  const ClusterState& state = context.state;
  std::vector<Demand> demands;
  add_returning_demands(context, demands);
  if (demands.empty() && departures.empty() && state.count_vms(VmState::kQueued) == 0) {
    return demands;
  }
  const ClusterRestart restart(context);
  for (const Departure& departure : departures) {
    demands.push_back({departure.vm, departure.kind, departure.needs_stable_storage});
  }
  gather_blocked_group(context, demands);
  VmIdSet queued_vms;
  for (const VmId id : state.list_vm_ids(VmState::kQueued)) {
    const Vm& vm = *state.find_vm(id);
    if (const std::optional<std::int64_t> wait_end_ms = restart.get_wait_end_ms(vm)) {
      QFENCE_PROBE("placement_awaits_joining_hosts");
      context.schedule_replan_at(*wait_end_ms);
    } else {
      demands.push_back({&vm, DemandKind::kQueued});
      queued_vms.set_membership(id, true);
    }
  }
  remove_blocked_demands(context, queued_vms, demands);
  if (!demands.empty()) {
    add_stopping_demands(context, demands);
  }
  for (const Host& host : state.get_hosts()) {
    if (!demands.empty() && context.is_fence_expected(host) && !restart.is_host_awaited(host)) {
      add_expected_demands(state, host, demands);
    }
  }
  return demands;
}

bool remove_blocked_demands(const PlanContext& context, const VmIdSet& placed_vms,
                            std::vector<Demand>& demands) {
  DependencyResolver start_resolver(context.state, placed_vms);
  DependencyResolver move_resolver(context.state, placed_vms, &context);
  return std::erase_if(demands, [&](const Demand& demand) {
           return needs_dependencies(demand) &&
                  (demand.vm->awaits_start() ? start_resolver : move_resolver)
                      .is_blocked(demand.vm->id);
         }) > 0;
}

std::vector<std::vector<VmId>> index_bound_queued_vms(const ClusterState& state) {
  std::vector<std::vector<VmId>> ids_by_host(state.get_next_host_id().get_value());
  for (const VmId id : state.list_vm_ids(VmState::kQueued)) {
    const RuleFilter filter(state, *state.find_vm(id));
    for (const RuleFilter::PeerLocation& peer : filter.get_peer_locations()) {
      ids_by_host[peer.host->id.get_value()].push_back(id);
    }
  }
  return ids_by_host;
}

void count_starts(const PlanContext& context, const std::vector<Demand>& demands,
                  std::vector<ProblemHost>& hosts) {
  const ClusterState& state = context.state;
  std::vector<std::uint32_t> counts(state.get_next_host_id().get_value());
  for (const VmState vm_state : {VmState::kStarting, VmState::kWaiting}) {
    for (const VmId id : state.list_vm_ids(vm_state)) {
      ++counts[state.find_vm(id)->get_assigned_host().get_value()];
    }
  }
  const std::int64_t recent_ms = context.now_ms - state.get_settings().lease_ms() / 2;
  if (std::ranges::any_of(demands, [&](const Demand& demand) {
        return demand.vm->cause == VmCause::kHostFenced && demand.vm->queued_since_ms >= recent_ms;
      })) {
    for (const Vm& vm : state.get_vms()) {
      counts[vm.host.get_value()] += vm.state == VmState::kRunning &&
                                     vm.cause == VmCause::kHostFenced &&
                                     vm.queued_since_ms >= recent_ms;
    }
    // Replicating to this many followers costs the leader as much CPU time as one launch.
    constexpr std::size_t kFollowersPerLaunch = 5;
    if (const Host* leader = state.find_host(context.result.hints.leader)) {
      counts[leader->id.get_value()] += hosts.size() / kFollowersPerLaunch;
    }
  }
  for (ProblemHost& host : hosts) {
    host.start_count = counts[host.id];
  }
}

}  // namespace qfence

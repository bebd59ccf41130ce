#include "core/placement/planner.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "core/placement/capacity_reclaimer.h"
#include "core/placement/cluster_stop.h"
#include "core/placement/demands.h"
#include "core/placement/dependencies.h"
#include "core/placement/drain_suspension.h"
#include "core/placement/rack_recovery.h"
#include "core/placement/rebalancer.h"
#include "core/placement/restart_barrier.h"
#include "core/placement/service_order.h"
#include "core/placement/solver.h"
#include "core/placement/start_balancer.h"
#include "core/placement/start_gate.h"
#include "core/state/datastores/storage_access.h"

namespace qfence {
namespace {

using cluster_pb::PlanAction;

struct StartCandidate {
  ServiceOrder order;
  const Vm* vm;
  const Host* host;
};

struct Placement {
  Problem problem;
  Solution solution;
  Solution claims;  // `solution`, and the hosts on which capacity is being reclaimed.

  VmIdSet collect_placed_vms(const Solution& hosts) const {
    VmIdSet ids;
    for (std::size_t index = 0; index < solution.size(); ++index) {
      problem.demands[index].visit_vms(
          [&](const Vm& vm) { ids.set_membership(vm.id, hosts[index] != kNoHost); });
    }
    return ids;
  }
};

Solution make_hint(const Problem& problem, const HostAssignments& reserved_hosts) {
  Solution hint(reserved_hosts.empty() ? 0 : problem.demands.size(), kNoHost);
  for (std::size_t index = 0; index < hint.size(); ++index) {
    if (const auto entry = reserved_hosts.find(problem.demands[index].vm->id);
        entry != reserved_hosts.end()) {
      hint[index] = problem.find_host(entry->second);
    }
  }
  return hint;
}

HostAssignments collect_hosts(const Problem& problem, const Solution& solution) {
  HostAssignments hosts;
  for (std::size_t index = 0; index < solution.size(); ++index) {
    if (solution[index] != kNoHost) {
      hosts[problem.demands[index].vm->id] = problem.hosts[solution[index]].record->id;
    }
  }
  return hosts;
}

// Empty unless capacity is reserved for a VM whose host is not fenced yet.
HostAssignments collect_reserved_hosts(const Placement& placement) {
  HostAssignments reserved_hosts;
  for (std::size_t index = 0; index < placement.solution.size(); ++index) {
    const Demand& demand = placement.problem.demands[index];
    if (const HostIndex host = placement.claims[index];
        host != kNoHost && demand.kind == DemandKind::kExpected) {
      reserved_hosts[demand.vm->id] = placement.problem.hosts[host].record->id;
    }
  }
  return reserved_hosts;
}

HostAssignments collect_claimed_hosts(const Placement& placement) {
  HostAssignments claimed_hosts;
  for (std::size_t index = 0; index < placement.solution.size(); ++index) {
    const Demand& demand = placement.problem.demands[index];
    if (const HostIndex host = placement.claims[index]; host != kNoHost &&
                                                        placement.solution[index] == kNoHost &&
                                                        demand.kind != DemandKind::kExpected) {
      claimed_hosts[demand.vm->id] = placement.problem.hosts[host].record->id;
    }
  }
  return claimed_hosts;
}

// A VM whose dependency gets no host must hold no capacity, so the solution is then repaired.
// A new solution would leave other dependencies without a host, and need further rounds.
// Empty if PlanHints::avoids_search prevents the result.
std::optional<Placement> place_demands(PlanContext& context, ProblemBuilder& builder, Mover& mover,
                                       std::vector<Demand> demands,
                                       const HostAssignments& reserved_hosts) {
  std::vector<ProblemHost> hosts = collect_usable_hosts(context);
  count_starts(context, demands, hosts);
  const std::tuple initial_values(context.result, context.handled_vms, mover);
  std::optional<HostAssignments> previous_hosts;
  while (true) {
    Placement placement{builder.build_problem(hosts, demands)};
    set_launch_times(context.result.hints.launch_intervals, placement.problem);
    const bool avoids_search = context.result.hints.avoids_search;
    placement.solution =
        previous_hosts
            ? repair_solution(placement.problem, make_hint(placement.problem, *previous_hosts))
            : solve_problem(placement.problem, make_hint(placement.problem, reserved_hosts),
                            !avoids_search);
    if (avoids_search && std::ranges::count(placement.solution, kNoHost) != 0) {
      return std::nullopt;
    }
    placement.claims =
        reclaim_capacity(context, builder, mover, placement.problem, placement.solution);
    if (!remove_blocked_demands(context, placement.collect_placed_vms(placement.claims), demands)) {
      return placement;
    }
    std::tie(context.result, context.handled_vms, mover) = initial_values;
    previous_hosts = collect_hosts(placement.problem, placement.solution);
  }
}

// A silent host may return, and release the capacity that is reserved for its VMs. A queued VM that
// would then fit must not find a VM of lower priority there. That includes a VM deferred here.
void defer_lower_priority_demands(Placement& placement) {
  const Problem& problem = placement.problem;
  std::vector<Resources> available(problem.hosts.size());  // As if no capacity were reserved.
  std::ranges::transform(problem.hosts, available.begin(), &ProblemHost::free);
  std::vector<std::uint32_t> minimum_priorities(problem.hosts.size());
  for (std::size_t index = 0; index < problem.demands.size(); ++index) {
    const Demand& demand = problem.demands[index];
    HostIndex& host = placement.solution[index];
    if (demand.kind != DemandKind::kQueued || !demand.fits_alone) {
      continue;
    }
    if (host != kNoHost && demand.priority < minimum_priorities[host]) {
      QFENCE_PROBE("lower_priority_start_deferred");
      host = kNoHost;
    }
    if (host == kNoHost) {
      const HostPenalties& penalties = problem.groups[demand.group_index].penalties;
      for (HostIndex other = 0; other < problem.hosts.size(); ++other) {
        if (demand.size.fits_in(available[other]) && penalties.permits_host(problem.hosts[other])) {
          minimum_priorities[other] = std::max(minimum_priorities[other], demand.priority);
        }
      }
    } else {
      available[host] -= demand.size;
    }
  }
}

// Moves the placed VMs that run, and returns those that await their start.
std::vector<StartCandidate> apply_placement(PlanContext& context, Mover& mover,
                                            const Placement& placement) {
  std::vector<StartCandidate> candidates;
  for (std::size_t index = 0; index < placement.solution.size(); ++index) {
    const Demand& demand = placement.problem.demands[index];
    if (placement.solution[index] == kNoHost) {
      context.result.oversized_vm_count += demand.kind == DemandKind::kQueued &&
                                           !demand.fits_alone &&
                                           !context.state.get_rule_set().has_rules(demand.vm->id);
      continue;
    }
    const Host& host = *placement.problem.hosts[placement.solution[index]].record;
    if (demand.vm->awaits_start()) {
      demand.visit_vms([&](const Vm& vm) {
        candidates.push_back({get_service_order(context.state, vm), &vm, &host});
      });
    } else if (demand.kind != DemandKind::kExpected) {
      mover.move_vms(demand, host,
                     demand.required_host.is_set() ? PlanAction::RETURN : PlanAction::EVACUATION);
    }
  }
  return candidates;
}

// Adds the waiting VMs whose host is usable, and releases those whose dependency will not run.
void add_waiting_candidates(PlanContext& context, const VmIdSet& placed_vms,
                            std::vector<StartCandidate>& candidates) {
  const ClusterState& state = context.state;
  DependencyResolver resolver(state, placed_vms);
  // A dependency may have lost its planned host to a preemption or a deferral.
  std::erase_if(candidates, [&](const StartCandidate& candidate) {
    return resolver.is_blocked(candidate.vm->id);
  });
  for (const VmId id : state.list_vm_ids(VmState::kWaiting)) {
    const Vm& vm = *state.find_vm(id);
    const Host& host = *state.find_host(vm.target_host);
    if (context.handled_vms.contains(id) || placed_vms.contains(id)) {
      continue;
    }
    if (resolver.is_blocked(id)) {
      context.add_action(PlanAction::REQUEUE, vm);
    } else if (context.is_usable(host) && has_datastores(state, vm, host.id)) {
      candidates.push_back({get_service_order(state, vm), &vm, &host});
    }
  }
}

void start_candidates(PlanContext& context, std::vector<StartCandidate> candidates) {
  std::ranges::sort(candidates, {}, &StartCandidate::order);
  StartGate gate(context);
  for (const auto& [order, vm, host] : candidates) {
    if (gate.admit_start(*vm, *host)) {
      context.add_action(PlanAction::START, *vm, host);
    } else if (vm->target_host != host->id) {
      context.add_action(PlanAction::RESERVE, *vm, host);
    }
  }
}

Plan plan_placements(const ClusterState& state, const HostHealth& health,
                     std::int64_t cluster_time_ms, const PlanHints& hints) {
  PlanContext context{state, health, cluster_time_ms, {.hints = hints}};
  HostAssignments& reserved_hosts = context.result.hints.reserved_hosts;
  abort_overdue_migrations(context);
  const std::vector<Departure> departures = collect_departures(context);
  std::vector<Demand> demands = collect_demands(context, departures);
  Mover mover(context);
  mover.continue_group_migrations();
  VmIdSet placed_vms;
  VmIdSet claiming_vms;
  HostAssignments claimed_hosts;
  std::vector<StartCandidate> candidates;
  if (const std::optional<HostAssignments> ready_claims =
          continue_restart_round(context, demands)) {
    claimed_hosts = hints.claimed_hosts;
    for (const auto& [id, host] : *ready_claims) {
      const Vm& vm = *state.find_vm(id);
      candidates.push_back({get_service_order(state, vm), &vm, state.find_host(host)});
      placed_vms.set_membership(id, true);
    }
  } else if (!demands.empty()) {
    ProblemBuilder builder(context);
    std::optional<Placement> result =
        place_demands(context, builder, mover, std::move(demands), reserved_hosts);
    if (!result) {
      return {.needs_search = true};
    }
    Placement& placement = *result;
    reserved_hosts = collect_reserved_hosts(placement);
    claimed_hosts = collect_claimed_hosts(placement);
    if (!reserved_hosts.empty()) {
      defer_lower_priority_demands(placement);
    }
    candidates = apply_placement(context, mover, placement);
    placed_vms = placement.collect_placed_vms(placement.solution);
    claiming_vms = placement.collect_placed_vms(placement.claims);
  } else if (!context.is_any_fence_expected()) {
    reserved_hosts.clear();
  }
  context.result.hints.claimed_hosts = std::move(claimed_hosts);
  if (!departures.empty()) {
    for (const Departure& departure : departures) {
      if (departure.vm->host.is_set() && !placed_vms.contains(departure.vm->id)) {
        context.result.blocked_vms.push_back(departure.vm->id);
        context.result.has_evacuation_claim |=
            departure.kind == DemandKind::kEvacuation && claiming_vms.contains(departure.vm->id);
      }
    }
    requeue_unplaced_vms(context, departures, placed_vms, claiming_vms);
    schedule_host_changes(context);
  }
  add_waiting_candidates(context, placed_vms, candidates);
  start_candidates(context, std::move(candidates));
  mover.begin_queued_migrations();
  continue_rebalancing(context, mover);
  return std::move(context.result);
}

// A VM that fits on no host with a service link still starts, on one without.
void add_starts_without_service_link(const ClusterState& state, HostHealth health,
                                     std::int64_t cluster_time_ms, Plan& result) {
  health.hosts_without_service_link.clear();
  health.service_handover_hosts.clear();
  Plan fallback = plan_placements(state, health, cluster_time_ms, result.hints);
  result.needs_search = fallback.needs_search;
  for (cluster_pb::Command& command : fallback.commands) {
    const PlanAction& action = command.plan_action();
    if (action.kind() == PlanAction::START || action.kind() == PlanAction::RESERVE) {
      result.commands.push_back(std::move(command));
    }
  }
  if (fallback.replan_time_ms) {
    result.replan_time_ms =
        std::min(*fallback.replan_time_ms, result.replan_time_ms.value_or(INT64_MAX));
  }
}

}  // namespace

Plan compute_plan(const ClusterState& state, const HostHealth& health, std::int64_t cluster_time_ms,
                  const PlanHints& hints) {
  if (state.are_vms_stopped()) {
    return plan_cluster_stop({state, health, cluster_time_ms});
  }
  if (state.is_disarmed() && !health.service_handover_hosts.empty()) {
    HostHealth without_handover = health;
    without_handover.service_handover_hosts.clear();
    return compute_plan(state, without_handover, cluster_time_ms, hints);
  }
  Plan result = plan_placements(state, health, cluster_time_ms, hints);
  if (result.needs_search) {
    return result;
  }
  const std::set<HostId> rack = find_unsurvivable_rack(state, health, cluster_time_ms, result);
  if (!rack.empty() && hints.avoids_search) {
    return {.needs_search = true};
  }
  if (auto solution = rack.empty() ? std::nullopt : find_earlier_solution(state, health, rack)) {
    QFENCE_PROBE("rack_solution_followed");
    PlanHints rack_hints = hints;
    rack_hints.reserved_hosts = std::move(*solution);
    result = plan_placements(state, health, cluster_time_ms, rack_hints);
  }
  if (hints.avoids_search && may_need_draining_host(state)) {
    return {.needs_search = true};
  }
  suspend_needed_drains(
      state,
      [&](const ClusterState& trial) {
        return plan_placements(trial, health, cluster_time_ms, hints);
      },
      result);
  resume_drains(state, result);
  if (!health.hosts_without_service_link.empty() && result.commands.empty() &&
      !result.has_evacuation_claim &&
      state.count_vms(VmState::kQueued) + state.count_vms(VmState::kWaiting) > 0) {
    add_starts_without_service_link(state, health, cluster_time_ms, result);
  }
  return result;
}

}  // namespace qfence

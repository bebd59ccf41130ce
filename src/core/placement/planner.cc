#include "core/placement/planner.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "core/placement/completion.h"
#include "core/placement/demand.h"
#include "core/placement/dependencies.h"
#include "core/placement/free_space.h"
#include "core/placement/moves.h"
#include "core/placement/packer.h"
#include "core/placement/preemption.h"
#include "core/placement/start_gate.h"

namespace qfence {
namespace {

using cluster_pb::PlanAction;

struct StartCandidate {
  ServiceOrder order;
  const Vm* vm;
  const Host* host;
};

bool has_dependencies(const ClusterState& state) {
  return !state.get_rule_set().inherited_priorities.empty();
}

VmIdSet collect_vm_ids(const std::vector<PackingItem>& items, bool is_placed) {
  VmIdSet ids;
  for (const PackingItem& item : items) {
    item.visit_vms([&](const Vm& vm) { ids.set_membership(vm.id, item.is_placed() == is_placed); });
  }
  return ids;
}

// Returns whether it removed an item.
bool remove_blocked_items(const ClusterState& state, const VmIdSet& placed_vms,
                          std::vector<PackingItem>& items) {
  DependencyResolver resolver(state, placed_vms);
  return std::erase_if(items, [&](const PackingItem& item) {
           return item.vm->awaits_start() && resolver.is_blocked(item.vm->id);
         }) > 0;
}

// Leaves out what fits on no host, so that a lasting queue costs little and forces no tight
// packing.
PackingProblem build_problem(PlanContext& context, const std::vector<PackingItem>& moving_items) {
  const ClusterState& state = context.state;
  PackingProblem problem{.hosts = collect_usable_hosts(context)};
  const FreeSpaceIndex free_space(state, problem.hosts);
  const auto add_fitting_items = [&](const std::vector<PackingItem>& items) {
    std::ranges::copy_if(items, std::back_inserter(problem.items),
                         [&](const PackingItem& item) { return free_space.can_host(*item.vm); });
  };
  problem.items.reserve(moving_items.size() + state.count_vms(VmState::kQueued));
  add_fitting_items(moving_items);
  for (const VmId id : state.list_vm_ids(VmState::kQueued)) {
    const Vm& vm = *state.find_vm(id);
    if (state.get_settings().preemption() || free_space.can_host(vm)) {
      problem.items.emplace_back(state, vm, DemandKind::kQueued);
    } else if (!state.get_rule_set().has_rules(id)) {
      ++context.result.oversized_vm_count;
    }
  }
  if (has_dependencies(state)) {
    remove_blocked_items(state, collect_vm_ids(problem.items, false), problem.items);
  }
  if (!problem.items.empty()) {
    add_fitting_items(collect_expected_vms(context));
  }
  return problem;
}

std::optional<Packing> choose_hosts(PlanContext& context, PackingProblem problem) {
  const ClusterState& state = context.state;
  if (problem.items.empty()) {
    return std::nullopt;
  }
  const bool is_fence_expected = problem.items.back().kind == DemandKind::kExpected;
  // The hosts of one failure are fenced at slightly different times. If capacity is short, placing
  // each host's VMs by themselves would waste capacity, so they wait for the others or the window's
  // end.
  if (is_fence_expected && context.now_ms < state.get_data().failure_window_end_ms) {
    std::optional<Packing> packing = solve_by_spreading(state, problem);
    if (!packing) {
      QFENCE_PROBE("placement_deferred_for_further_fences");
      context.has_reached(state.get_data().failure_window_end_ms);
    }
    return packing;
  }
  Packing packing = solve_packing(state, problem);
  while (has_dependencies(state) &&
         remove_blocked_items(state, collect_vm_ids(packing.get_items(), true), problem.items)) {
    packing = solve_packing(state, problem);
  }
  if (state.get_settings().preemption()) {
    preempt_lower_priorities(context, packing);
  }
  if (is_fence_expected) {
    defer_overtaking_items(packing);
  }
  return packing;
}

std::vector<StartCandidate> collect_placed_candidates(const ClusterState& state,
                                                      const Packing& packing) {
  std::vector<StartCandidate> candidates;
  for (const PackingItem& item : packing.get_items()) {
    if (item.is_placed() && item.kind != DemandKind::kExpected && item.vm->awaits_start()) {
      item.visit_vms([&](const Vm& vm) {
        candidates.push_back(
            {get_service_order(state, vm), &vm, packing.get_hosts()[item.host_index].record});
      });
    }
  }
  return candidates;
}

// Adds the waiting VMs whose host is usable, and releases those whose dependency will not run.
void add_waiting_candidates(PlanContext& context, const VmIdSet& placed_vms,
                            std::vector<StartCandidate>& candidates) {
  const ClusterState& state = context.state;
  DependencyResolver resolver(state, placed_vms);
  const auto is_blocked = [&](VmId id) {
    return has_dependencies(state) && resolver.is_blocked(id);
  };
  // A dependency may have lost its planned host to a preemption or a deferral.
  std::erase_if(candidates,
                [&](const StartCandidate& candidate) { return is_blocked(candidate.vm->id); });
  for (const VmId id : state.list_vm_ids(VmState::kWaiting)) {
    const Vm& vm = *state.find_vm(id);
    const Host& host = *state.find_host(vm.target_host);
    if (context.handled_vms.contains(id) || placed_vms.contains(id)) {
      continue;
    }
    if (is_blocked(id)) {
      context.add_action(PlanAction::REQUEUE, vm);
    } else if (context.is_usable(host)) {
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

}  // namespace

Plan plan(const ClusterState& state, const HostHealth& health, std::int64_t cluster_time_ms) {
  PlanContext context{state, health, cluster_time_ms};
  abort_overdue_migrations(context);
  const std::vector<Departure> departures = collect_departures(context);
  const std::vector<PackingItem> moving_items = make_moving_items(context, departures);
  VmIdSet placed_vms;
  std::vector<StartCandidate> candidates;
  if (!moving_items.empty() || state.count_vms(VmState::kQueued) > 0) {
    if (const auto packing = choose_hosts(context, build_problem(context, moving_items))) {
      move_placed_vms(context, *packing);
      placed_vms = collect_vm_ids(packing->get_items(), true);
      candidates = collect_placed_candidates(state, *packing);
    }
  }
  if (!moving_items.empty()) {
    requeue_stranded_vms(context, departures, placed_vms);
    schedule_host_changes(context);
  }
  add_waiting_candidates(context, placed_vms, candidates);
  start_candidates(context, std::move(candidates));
  return std::move(context.result);
}

}  // namespace qfence

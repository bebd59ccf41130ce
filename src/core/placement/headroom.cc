#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "core/placement/demands.h"
#include "core/placement/greedy_packer.h"
#include "core/placement/problem_builder.h"
#include "core/placement/quorum.h"
#include "core/placement/solver.h"
#include "core/placement/speculation.h"
#include "core/placement/what_if.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxBlockingRuleCount = 5;

// The rules that forbid the hosts that have capacity for an unplaced VM.
std::set<std::string> collect_blocking_rules(const ClusterState& state, const Demand& demand,
                                             const std::vector<ProblemHost>& hosts,
                                             const PlacementAssumptions& assumptions) {
  std::set<std::string> names;
  if (!state.get_rule_set().has_rules(demand.vm->id)) {
    return names;
  }
  const RuleFilter filter(state, *demand.vm, assumptions);
  for (const ProblemHost& host : hosts) {
    if (const auto* rule =
            demand.size.fits_in(host.free) ? filter.find_violated_rule(*host.record) : nullptr) {
      names.insert(rule->name());
    }
  }
  return names;
}

void add_queued_vm(const Resources& size, std::set<std::string> blocking_rules,
                   HeadroomShortfall& shortfall) {
  ++shortfall.queued_vm_count;
  shortfall.missing += size;
  shortfall.lacks_capacity |= blocking_rules.empty();
  while (!blocking_rules.empty() && shortfall.blocking_rules.size() < kMaxBlockingRuleCount) {
    shortfall.blocking_rules.insert(blocking_rules.extract(blocking_rules.begin()));
  }
}

// Evaluates losses against the placement that results once the moves in progress have ended.
class LossEvaluator {
 public:
  explicit LossEvaluator(const PlanContext& context)
      : context_(context),
        state_(context.state),
        health_(context.health),
        builder_(context, Occupancy::kFinal),
        final_vms_(state_.get_next_host_id().get_value()),
        hosts_(collect_usable_hosts(context)) {
    for (const Vm& vm : state_.get_vms()) {
      if (vm.get_final_host().is_set()) {
        final_vms_[vm.get_final_host().get_value()].push_back(&vm);
      }
    }
    for (ProblemHost& host : hosts_) {
      host.free = host.capacity;
      for (const Vm* vm : final_vms_[host.id]) {
        host.free -= vm->get_size();
      }
    }
  }

  // Adds to `shortfalls` if the loss is not survivable.
  void evaluate_loss(const std::string& name, const std::set<HostId>& failed_hosts,
                     std::vector<HeadroomShortfall>& shortfalls) {
    HeadroomShortfall shortfall{.name = name,
                                .has_quorum = has_quorum_without(state_, health_, failed_hosts)};
    place_lost_vms(failed_hosts, shortfall);
    if (shortfall.queued_vm_count > 0 || !shortfall.has_quorum) {
      shortfalls.push_back(std::move(shortfall));
    }
  }

  bool exceeds_free_resources(const std::set<HostId>& failed_hosts) const {
    Resources free;
    for (const ProblemHost& host : hosts_) {
      free += failed_hosts.contains(HostId(host.id)) ? Resources() : host.free;
    }
    for (const HostId host : failed_hosts) {
      for (const Vm* vm : final_vms_[host.get_value()]) {
        free -= vm->spec->ha() ? vm->get_latest_size() : Resources();
      }
    }
    return !Resources().fits_in(free);
  }

  std::optional<HostAssignments> solve_loss(const std::set<HostId>& failed_hosts) {
    PlacementAssumptions assumptions;
    HeadroomShortfall shortfall;
    const Problem problem = build_loss_problem(failed_hosts, assumptions, shortfall);
    if (shortfall.queued_vm_count > 0) {
      return std::nullopt;
    }
    const Solution solution = solve_problem(problem);
    HostAssignments destinations;
    for (std::size_t index = 0; index < solution.size(); ++index) {
      const Demand& demand = problem.demands[index];
      if (solution[index] != kNoHost) {
        destinations[demand.vm->id] = problem.hosts[solution[index]].record->id;
      } else if (demand.kind == DemandKind::kExpected) {
        return std::nullopt;
      }
    }
    return destinations;
  }

 private:
  Problem build_loss_problem(const std::set<HostId>& failed_hosts,
                             PlacementAssumptions& assumptions, HeadroomShortfall& shortfall) {
    std::vector<Demand> demands = collect_demands(failed_hosts, assumptions, shortfall);
    std::vector<ProblemHost> hosts = hosts_;
    std::erase_if(hosts,
                  [&](const ProblemHost& host) { return failed_hosts.contains(host.record->id); });
    Problem problem = builder_.build_problem(std::move(hosts), std::move(demands), assumptions);
    problem.is_recovery =
        failed_hosts.size() > 1;  // Balancing one host's starts changes no verdict.
    return problem;
  }

  void place_lost_vms(const std::set<HostId>& failed_hosts, HeadroomShortfall& shortfall) {
    PlacementAssumptions assumptions;
    Problem problem = build_loss_problem(failed_hosts, assumptions, shortfall);
    const Solution solution = solve_problem(problem);
    for (std::size_t index = 0; index < solution.size(); ++index) {
      if (const Demand& demand = problem.demands[index]; solution[index] != kNoHost) {
        problem.hosts[solution[index]].free -= demand.size;
        if (state_.get_rule_set().has_rules(demand.vm->id)) {
          assumptions.arriving_vms[demand.vm->id] = problem.hosts[solution[index]].record->id;
        }
      }
    }
    for (std::size_t index = 0; index < solution.size(); ++index) {
      if (const Demand& demand = problem.demands[index];
          solution[index] == kNoHost && demand.kind == DemandKind::kExpected) {
        add_queued_vm(demand.size,
                      collect_blocking_rules(state_, demand, problem.hosts, assumptions),
                      shortfall);
      }
    }
  }

  // The START_AFTER rules under which `vm` would wait for a VM that does not run again.
  std::set<std::string> collect_unmet_rules(const Vm& vm,
                                            const std::set<HostId>& failed_hosts) const {
    const auto stays_stopped = [&](VmId id) {
      const Vm& dependency = *state_.find_vm(id);
      const HostId host = dependency.get_final_host();
      return !host.is_set() || (!dependency.spec->ha() && failed_hosts.contains(host));
    };
    std::set<std::string> names;
    for (const std::uint32_t index : state_.get_rule_set().get_rule_indexes(vm.id)) {
      if (const ResolvedRule& rule = state_.get_rule_set().rules[index];
          std::ranges::any_of(rule.after, stays_stopped)) {
        names.insert(rule.definition.name());
      }
    }
    return names;
  }

  // A peer that is misplaced only beside lost members binds their affinity group after the fence.
  void bind_to_misplaced_peer(const Vm& vm, const std::set<HostId>& failed_hosts,
                              PlacementAssumptions& assumptions) const {
    const Vm* binding_peer = nullptr;
    for (const VmId id : state_.get_rule_set().get_affinity_group(vm.id)) {
      const Vm& peer = *state_.find_vm(id);
      if (!peer.get_final_host().is_set() || failed_hosts.contains(peer.get_final_host())) {
        continue;
      }
      if (!peer.is_misplaced || peer.target_host.is_set()) {
        return;
      }
      if (binding_peer == nullptr || peer.spec->priority() > binding_peer->spec->priority()) {
        binding_peer = &peer;
      }
    }
    if (binding_peer != nullptr) {
      assumptions.arriving_vms[binding_peer->id] = binding_peer->host;
    }
  }

  std::vector<Demand> collect_bound_demands(const std::set<HostId>& failed_hosts) {
    if (bound_vms_.empty()) {
      bound_vms_ = index_bound_queued_vms(state_);
    }
    std::set<VmId> ids;
    for (const HostId host : failed_hosts) {
      ids.insert(bound_vms_[host.get_value()].begin(), bound_vms_[host.get_value()].end());
    }
    std::vector<Demand> demands;
    demands.reserve(ids.size());
    for (const VmId id : ids) {
      demands.push_back({state_.find_vm(id)});
    }
    remove_blocked_demands(context_, {}, demands);
    return demands;
  }

  // A VM that could start on no host goes to `shortfall` instead.
  std::vector<Demand> collect_demands(const std::set<HostId>& failed_hosts,
                                      PlacementAssumptions& assumptions,
                                      HeadroomShortfall& shortfall) {
    std::vector<Demand> demands = collect_bound_demands(failed_hosts);
    for (const HostId host : failed_hosts) {
      for (const Vm* vm : final_vms_[host.get_value()]) {
        if (auto rules = collect_unmet_rules(*vm, failed_hosts); vm->spec->ha() && !rules.empty()) {
          add_queued_vm(vm->get_latest_size(), std::move(rules), shortfall);
        } else if (vm->spec->ha()) {
          demands.push_back({vm, DemandKind::kExpected});
        }
        if (state_.get_rule_set().has_rules(vm->id)) {
          assumptions.departing_vms.insert(vm->id);
          bind_to_misplaced_peer(*vm, failed_hosts, assumptions);
        }
      }
    }
    return demands;
  }

  const PlanContext& context_;
  const ClusterState& state_;
  const HostHealth& health_;
  ProblemBuilder builder_;
  std::vector<std::vector<const Vm*>> final_vms_;  // By host id.
  std::vector<ProblemHost> hosts_;
  std::vector<std::vector<VmId>> bound_vms_;  // By host id. Computed on first use.
};

using Racks = std::map<std::string, std::set<HostId>>;

Racks collect_racks(const ClusterState& state) {
  Racks racks;
  for (const Host& host : state.get_hosts()) {
    if (is_presumed_voting(host) && !host.spec->rack().empty()) {
      racks[host.spec->rack()].insert(host.id);
    }
  }
  return racks;
}

// A recovery that would leave a VM queued follows solve_loss() for the failed host's rack
// (rack_recovery.h). So the packing of a rack also covers each of its hosts.
Headroom evaluate_losses(const PlanContext& context, Racks racks, VmConstraintCache& cache) {
  GreedyPacker packer(context, cache);
  std::erase_if(racks, [&](const Racks::value_type& rack) {
    return has_quorum_without(context.state, context.health, rack.second) &&
           packer.pack_loss(rack.second);
  });
  Headroom headroom;
  std::optional<LossEvaluator> evaluator;
  const auto get_evaluator = [&]() -> LossEvaluator& {
    return evaluator ? *evaluator : evaluator.emplace(context);
  };
  for (const Host& host : context.state.get_hosts()) {
    const std::string& rack = host.spec->rack();
    if (!is_presumed_voting(host) || !(rack.empty() || racks.contains(rack))) {
      continue;
    }
    if (!packer.fits_in_any_order(host.id) ||
        !has_quorum_without(context.state, context.health, {host.id})) {
      get_evaluator().evaluate_loss(host.get_name(), {host.id}, headroom.host_shortfalls);
    }
  }
  for (const auto& [rack, hosts] : racks) {
    get_evaluator().evaluate_loss(rack, hosts, headroom.rack_shortfalls);
  }
  for (auto* shortfalls : {&headroom.host_shortfalls, &headroom.rack_shortfalls}) {
    std::ranges::stable_sort(*shortfalls, std::greater(), [](const HeadroomShortfall& shortfall) {
      return std::tuple(!shortfall.has_quorum, shortfall.queued_vm_count, shortfall.missing);
    });
  }
  return headroom;
}

}  // namespace

HostHealth get_headroom_inputs(const HostHealth& health) {
  return {.unreachable_hosts = health.unreachable_hosts,
          .disk_fault_hosts = health.disk_fault_hosts,
          .unlisted_disk_fault_count = health.unlisted_disk_fault_count};
}

std::optional<HostAssignments> solve_loss(const ClusterState& state, const HostHealth& health,
                                          const std::set<HostId>& failed_hosts) {
  const HostHealth inputs = get_headroom_inputs(health);
  const PlanContext context{state, inputs, state.get_cluster_time_ms()};
  LossEvaluator evaluator(context);
  if (evaluator.exceeds_free_resources(failed_hosts)) {
    return std::nullopt;
  }
  if (auto solution = evaluator.solve_loss(failed_hosts)) {
    return solution;
  }
  VmConstraintCache cache;
  GreedyPacker packer(context, cache);
  return packer.pack_loss(failed_hosts) ? std::optional(packer.collect_destinations())
                                        : std::nullopt;
}

Headroom compute_headroom(const ClusterState& state, const HostHealth& health) {
  VmConstraintCache cache;
  return compute_headroom(state, health, cache);
}

Headroom compute_headroom(const ClusterState& current_state, const HostHealth& health,
                          VmConstraintCache& cache) {
  const HostHealth inputs = get_headroom_inputs(health);
  // The queued VMs and those of failed hosts take their capacity before any further loss.
  const std::set<HostId> failed_hosts = collect_failing_hosts(current_state, inputs);
  ClusterState state =
      fence_hosts(current_state, failed_hosts, current_state.get_cluster_time_ms());
  if (state.count_vms(VmState::kQueued) > 0) {
    settle_placements(state, inputs);
  }
  const Racks racks = collect_racks(state);
  Headroom headroom = evaluate_losses({state, inputs, state.get_cluster_time_ms()}, racks, cache);
  // The losses in progress come first.
  if (std::ranges::any_of(failed_hosts, [&](HostId id) {
        return current_state.find_host(id)->state == HostState::kOnline;
      })) {
    Headroom earlier = compute_headroom(current_state, {}, cache);
    std::erase_if(earlier.host_shortfalls, [&](const HeadroomShortfall& shortfall) {
      return !failed_hosts.contains(state.find_host(shortfall.name)->id);
    });
    std::erase_if(earlier.rack_shortfalls, [&](const HeadroomShortfall& shortfall) {
      return racks.contains(shortfall.name);
    });
    std::ranges::move(headroom.host_shortfalls, std::back_inserter(earlier.host_shortfalls));
    std::ranges::move(headroom.rack_shortfalls, std::back_inserter(earlier.rack_shortfalls));
    return earlier;
  }
  return headroom;
}

std::string describe_shortfall(std::string_view domain, const HeadroomShortfall& shortfall) {
  if (!shortfall.has_quorum) {
    return fmt::format("the loss of {} {} would leave no majority of voters", domain,
                       shortfall.name);
  }
  const std::string rules =
      shortfall.blocking_rules.empty()
          ? ""
          : fmt::format("; blocking rules: {}", fmt::join(shortfall.blocking_rules, ", "));
  return fmt::format("the loss of {} {} would leave {} VM{} queued (memory_mib={}, vcpus={}{})",
                     domain, shortfall.name, shortfall.queued_vm_count,
                     shortfall.queued_vm_count == 1 ? "" : "s", shortfall.missing.memory_mib,
                     shortfall.missing.vcpus, rules);
}

}  // namespace qfence

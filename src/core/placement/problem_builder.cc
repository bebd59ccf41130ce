#include "core/placement/problem_builder.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <unordered_map>

#include "core/placement/departures.h"
#include "core/placement/home_hosts.h"
#include "core/placement/reserved_capacity.h"

namespace qfence {
namespace {

// The resource of which the demands need the larger share counts this much more, as an exponent.
constexpr double kScarcityExponent = 4;
constexpr double kTightPressure = 0.9;
constexpr double kMaxForecastStrandingCost = 0.15;

bool is_restarted_by_move(const PlanContext& context, const Vm& vm) {
  PlanContext scratch{context.state, context.health, context.now_ms};
  return context.health.service_handover_hosts.contains(vm.host) ||
         !should_migrate_live(scratch, vm, *context.state.find_host(vm.host));
}

// A changed size takes effect at the next launch. Below feature version 2, a move reserves the
// current size until then.
Resources get_needed_size(const Demand& demand, const Vm& vm) {
  if (demand.is_for_stopped_vm()) {
    return vm.get_latest_size();
  }
  return demand.activates_pending_spec
             ? get_componentwise_maximum(vm.get_size(), vm.get_latest_size())
             : vm.get_size();
}

ResourceWeights compute_weights(const Problem& problem) {
  Resources supply{1, 1};
  Resources needed{1, 1};
  for (const ProblemHost& host : problem.hosts) {
    supply += host.free;
  }
  for (const Demand& demand : problem.demands) {
    needed += demand.size;
  }
  const auto compute_weight = [&](std::int64_t Resources::* resource) {
    const auto available = static_cast<double>(supply.*resource);
    return std::pow(static_cast<double>(needed.*resource) / available, kScarcityExponent) /
           available;
  };
  return {compute_weight(&Resources::memory_mib), compute_weight(&Resources::vcpus)};
}

// A tight problem avoids stranding what its own demands need. Otherwise only VMs that never ran
// give up some balance for it, with the cluster's VMs as the forecast; a recovery spreads its
// starts.
void add_stranding_model(const ClusterState& state, Problem& problem) {
  std::vector<Resources> free(problem.hosts.size());
  std::ranges::transform(problem.hosts, free.begin(), &ProblemHost::free);
  std::map<Resources, std::size_t> vm_counts;
  for (const Demand& demand : problem.demands) {
    vm_counts[demand.size] += 1;
  }
  problem.stranding = {vm_counts, free};
  if (problem.stranding.get_pressure() > kTightPressure) {
    problem.max_stranding_cost = std::numeric_limits<double>::infinity();
    problem.is_tight = true;
  } else if (std::ranges::any_of(problem.demands,
                                 [](const Demand& demand) { return !demand.vm->epoch.is_set(); })) {
    problem.stranding = {*state.get_data().vm_counts_by_size, free};
    problem.max_stranding_cost = kMaxForecastStrandingCost;
  }
}

// The VMs of one failure are equally old, whether or not their host is fenced yet.
std::int64_t get_queued_since_ms(const PlanContext& context, const Demand& demand) {
  const StateData& data = context.state.get_data();
  if (demand.kind != DemandKind::kExpected) {
    return demand.vm->queued_since_ms;
  }
  return context.now_ms < data.failure_window_end_ms ? data.failure_window_start_ms
                                                     : context.now_ms + 1;
}

// Sorts the demands, and merges the members of an affinity group that leave one host together.
// Among equals, serving the lightest first starts the most.
void arrange_demands(const PlanContext& context, Problem& problem) {
  std::vector<std::tuple<bool, std::int64_t, std::int64_t, double, VmId, std::size_t>> keys;
  keys.reserve(problem.demands.size());
  for (const Demand& demand : problem.demands) {
    keys.emplace_back(demand.kind == DemandKind::kVoluntary, -std::int64_t{demand.priority},
                      get_queued_since_ms(context, demand),
                      problem.stranding.compute_value(demand.size), demand.vm->id, keys.size());
  }
  std::ranges::sort(keys);
  std::vector<Demand> demands;
  demands.reserve(keys.size());
  std::map<std::pair<VmId, HostId>, std::size_t> indexes;
  for (const auto& key : keys) {
    Demand& demand = problem.demands[std::get<5>(key)];
    std::size_t index = demands.size();
    if (!demand.is_for_stopped_vm()) {
      const VmId group = context.state.get_rule_set().get_group_representative(demand.vm->id);
      index = indexes.try_emplace({group, demand.vm->host}, index).first->second;
    }
    if (index == demands.size()) {
      demands.push_back(std::move(demand));
    } else {
      demands[index].other_members.push_back(demand.vm);
      demands[index].size += demand.size;
    }
  }
  problem.demands = std::move(demands);
}

}  // namespace

std::vector<ProblemHost> collect_usable_hosts(const PlanContext& context) {
  std::vector<ProblemHost> hosts;
  hosts.reserve(context.state.get_hosts().size());
  const std::vector<std::uint32_t> racks = index_racks(context.state);
  for (const Host& host : context.state.get_hosts()) {
    if (context.is_usable(host)) {
      hosts.push_back({.record = &host,
                       .id = static_cast<std::uint32_t>(host.id.get_value()),
                       .rack = racks[host.id.get_value()],
                       .capacity = host.capacity,
                       .free = host.get_free_resources()});
    }
  }
  return hosts;
}

Problem ProblemBuilder::build_problem(std::vector<ProblemHost> hosts, std::vector<Demand> demands,
                                      const PlacementAssumptions& assumptions) {
  Problem problem{.hosts = std::move(hosts), .demands = std::move(demands)};
  for (Demand& demand : problem.demands) {
    demand.visit_vms([&](const Vm& vm) {
      demand.activates_pending_spec |= vm.pending_spec && is_restarted_by_move(context_, vm);
    });
    demand.visit_vms([&](const Vm& vm) { demand.size += get_needed_size(demand, vm); });
    demand.priority = context_.state.get_rule_set().get_effective_priority(*demand.vm);
    problem.is_recovery |= demand.kind == DemandKind::kExpected ||
                           (demand.vm->awaits_start() && demand.vm->cause == VmCause::kHostFenced);
  }
  problem.weights = compute_weights(problem);
  add_stranding_model(context_.state, problem);
  arrange_demands(context_, problem);
  pool_builder_.add_pools(problem, assumptions);
  build_groups(problem, assumptions);
  separation_builder_.add_separations(problem);
  assign_home_hosts(context_, problem);
  reserve_capacity_for_large_vms(context_.state, problem);
  return problem;
}

// A member that fits nowhere gets a group of its own, so that it does not restrict the others.
void ProblemBuilder::build_groups(Problem& problem, const PlacementAssumptions& assumptions) {
  const RuleSet& rule_set = context_.state.get_rule_set();
  std::unordered_map<VmId, std::uint32_t> group_indexes;
  problem.groups.reserve(problem.demands.size());
  for (Demand& demand : problem.demands) {
    HostPenalties penalties = penalty_builder_.compute_penalties(demand, assumptions);
    demand.fits_alone = std::ranges::any_of(problem.hosts, [&](const ProblemHost& host) {
      return demand.size.fits_in(host.free) && penalties.permits_host(host) &&
             problem.pools.can_hold(demand.pool_needs, host.id);
    });
    demand.group_index = problem.groups.size();
    if (const auto members = rule_set.get_affinity_group(demand.vm->id);
        demand.fits_alone && !members.empty()) {
      demand.group_index =
          group_indexes.try_emplace(members.front(), demand.group_index).first->second;
    }
    if (demand.group_index == problem.groups.size()) {
      problem.groups.push_back({std::move(penalties)});
    } else {
      penalty_builder_.merge_penalties(problem.groups[demand.group_index].penalties, penalties);
    }
  }
}

}  // namespace qfence

#include "core/placement/problem_builder.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <unordered_map>

#include "core/placement/departures.h"
#include "core/placement/home_hosts.h"
#include "core/placement/reserved_capacity.h"
#include "core/placement/start_withdrawal.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

using cluster_pb::Rule;

// The resource of which the demands need the larger share counts this much more, as an exponent.
constexpr double kScarcityExponent = 4;
constexpr double kTightPressure = 0.9;
constexpr double kMaxForecastStrandingCost = 0.15;
constexpr Duration kHungLaunchInterval = 5s;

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

int get_failure_penalty(const Vm& vm, HostId host) {
  if (host == vm.previous_host) {
    return kAvoidedHostPenalty;
  }
  return std::ranges::count(*vm.failed_hosts, host) != 0 ? kAvoidedHostPenalty / 2 : 0;
}

// After a launch that hung, every host on which this start has failed is avoided, and so is each
// host whose own launches are slow. Such a host is otherwise the emptiest one.
void avoid_hung_hosts(const PlanContext& context, const Vm& vm, HostPenalties& penalties) {
  if (vm.cause != VmCause::kStartTimedOut && vm.cause != VmCause::kHypervisorUnavailable) {
    return;
  }
  const auto raise_penalty = [&](HostId host, int penalty) {
    if (host.get_value() < penalties.size()) {
      penalties[host.get_value()] = std::max(penalties[host.get_value()], penalty);
    }
  };
  for (const HostId host : list_tried_hosts(vm)) {
    raise_penalty(host, kAvoidedHostPenalty / 2);
  }
  for (const auto& [host, interval] : context.result.hints.launch_intervals) {
    raise_penalty(host, interval >= kHungLaunchInterval ? kAvoidedHostPenalty / 2 : 0);
  }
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

std::shared_ptr<const HostPenalties> merge_penalties(HostPenalties left,
                                                     const HostPenalties& right) {
  std::ranges::transform(left, right, left.begin(), std::ranges::max);
  return std::make_shared<const HostPenalties>(std::move(left));
}

// A probe of the migration path can be outdated, so such a host remains the last resort.
std::shared_ptr<const HostPenalties> avoid_unreachable_targets(
    const ClusterState& state, const Demand& demand, std::shared_ptr<const HostPenalties> shared) {
  const Vm& vm = *demand.vm;
  if (demand.is_for_stopped_vm() || !vm.host.is_set() || !vm.spec->live_migration()) {
    return shared;
  }
  const std::set<HostId> ids = collect_unreachable_targets(state, *state.find_host(vm.host));
  if (ids.empty()) {
    return shared;
  }
  HostPenalties penalties = *shared;
  for (const HostId id : ids) {
    penalties[id.get_value()] = std::max(penalties[id.get_value()], kAvoidedHostPenalty);
  }
  return std::make_shared<const HostPenalties>(std::move(penalties));
}

// For a soft rule, it counts the groups that stay on the problem's hosts.
Separation make_separation(const ClusterState& state, const Problem& problem,
                           const ResolvedRule& rule, const VmIdSet& demanded_vms) {
  const Rule::Kind kind = rule.definition.kind();
  Separation separation{.is_by_rack = kind == Rule::RACK_ANTI_AFFINITY || kind == Rule::RACK_SPREAD,
                        .is_hard = !is_spread_rule(rule.definition),
                        .vm_counts = std::vector<int>(state.get_next_host_id().get_value())};
  std::unordered_set<VmId> groups;
  for (const VmId id : separation.is_hard ? std::span<const VmId>() : rule.vms) {
    if (const HostIndex host = problem.find_host(state.find_vm(id)->get_final_host());
        host != kNoHost && !demanded_vms.contains(id) &&
        groups.insert(state.get_rule_set().get_group_representative(id)).second) {
      ++separation.vm_counts[separation.get_domain(problem.hosts[host])];
    }
  }
  return separation;
}

// Sets Group::separation_indexes. Each rule of a member binds its whole affinity group.
void add_separations(const ClusterState& state, Problem& problem) {
  const RuleSet& rule_set = state.get_rule_set();
  std::unordered_map<std::uint32_t, std::uint32_t> separation_indexes;  // By rule index.
  VmIdSet demanded_vms;
  for (const Demand& demand : problem.demands) {
    demand.visit_vms([&](const Vm& vm) { demanded_vms.set_membership(vm.id, true); });
  }
  for (const Demand& demand : problem.demands) {
    std::vector<std::uint32_t>& indexes = problem.groups[demand.group_index].separation_indexes;
    if (!rule_set.has_rules(demand.vm->id) || !indexes.empty()) {
      continue;
    }
    for (const VmId member : rule_set.list_colocated_vms(demand.vm->id)) {
      for (const std::uint32_t rule_index : rule_set.get_rule_indexes(member)) {
        const ResolvedRule& rule = rule_set.rules[rule_index];
        if (!is_anti_affinity_rule(rule.definition) && !is_spread_rule(rule.definition)) {
          continue;
        }
        const auto [entry, is_new] =
            separation_indexes.try_emplace(rule_index, problem.separations.size());
        if (is_new) {
          problem.separations.push_back(make_separation(state, problem, rule, demanded_vms));
        }
        if (std::ranges::count(indexes, entry->second) == 0) {
          indexes.push_back(entry->second);
        }
      }
    }
  }
}

}  // namespace

std::vector<ProblemHost> collect_usable_hosts(const PlanContext& context) {
  std::vector<ProblemHost> hosts;
  hosts.reserve(context.state.get_hosts().size());
  std::unordered_map<std::string_view, std::uint32_t> racks;
  for (const Host& host : context.state.get_hosts()) {
    if (context.is_usable(host)) {
      hosts.push_back({.record = &host,
                       .id = static_cast<std::uint32_t>(host.id.get_value()),
                       .rack = racks.try_emplace(host.spec->rack(), racks.size()).first->second,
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
  add_separations(context_.state, problem);
  assign_home_hosts(context_, problem);
  reserve_capacity_for_large_vms(context_.state, problem);
  return problem;
}

ProblemBuilder::SharedPenalties ProblemBuilder::get_eligibility(const Demand& demand) {
  const ClusterState& state = context_.state;
  const bool is_voluntary = demand.kind == DemandKind::kVoluntary;
  auto& [key, result] = *eligibilities_
                             .try_emplace({get_host_requirements(state, *demand.vm),
                                           demand.needs_stable_storage, is_voluntary})
                             .first;
  if (!result) {
    HostPenalties penalties(state.get_next_host_id().get_value(), kForbidden);
    const int quarantine_penalty = is_voluntary ? kForbidden : kQuarantinePenalty;
    for (const Host& host : state.get_hosts()) {
      if (!find_ineligibility(state, std::get<HostRequirements>(key), host) &&
          (!demand.needs_stable_storage || has_stable_storage(context_, *demand.vm, host))) {
        penalties[host.id.get_value()] =
            host.is_quarantined(context_.now_ms) ? quarantine_penalty : 0;
      }
    }
    result = std::make_shared<const HostPenalties>(std::move(penalties));
  }
  return result;
}

ProblemBuilder::SharedPenalties ProblemBuilder::compute_penalties(
    const Problem& problem, const Demand& demand, const PlacementAssumptions& assumptions) {
  const Vm& vm = *demand.vm;
  SharedPenalties eligibility = get_eligibility(demand);
  const bool must_leave = !demand.is_for_stopped_vm() && !demand.may_stay && vm.host.is_set() &&
                          (*eligibility)[vm.host.get_value()] != kForbidden;
  const bool avoids_previous_host = should_avoid_previous_host(vm);
  if (!must_leave && !avoids_previous_host && !demand.required_host.is_set() &&
      !context_.state.get_rule_set().has_rules(vm.id)) {
    return eligibility;
  }
  const RuleFilter filter(context_.state, vm, assumptions);
  HostPenalties penalties = *eligibility;
  for (const ProblemHost& host : problem.hosts) {
    const HostId id = host.record->id;
    int& penalty = penalties[host.id];
    if (penalty == kForbidden || (must_leave && id == vm.host) ||
        (demand.required_host.is_set() && id != demand.required_host) ||
        filter.find_violated_rule(*host.record) != nullptr) {
      penalty = kForbidden;
    } else {
      penalty += kUnmetPreferencePenalty * filter.count_unmet_preferences(*host.record) +
                 (avoids_previous_host ? get_failure_penalty(vm, id) : 0);
    }
  }
  if (avoids_previous_host) {
    avoid_hung_hosts(context_, vm, penalties);
  }
  return std::make_shared<const HostPenalties>(std::move(penalties));
}

// A member that fits nowhere gets a group of its own, so that it does not restrict the others.
void ProblemBuilder::build_groups(Problem& problem, const PlacementAssumptions& assumptions) {
  const RuleSet& rule_set = context_.state.get_rule_set();
  std::unordered_map<VmId, std::uint32_t> group_indexes;
  problem.groups.reserve(problem.demands.size());
  for (Demand& demand : problem.demands) {
    SharedPenalties penalties = compute_penalties(problem, demand, assumptions);
    for (const Vm* other_member : demand.other_members) {
      penalties = merge_penalties(
          *penalties, *get_eligibility({other_member, demand.kind, demand.needs_stable_storage}));
    }
    penalties = avoid_unreachable_targets(context_.state, demand, std::move(penalties));
    demand.fits_alone = std::ranges::any_of(problem.hosts, [&](const ProblemHost& host) {
      return demand.size.fits_in(host.free) && (*penalties)[host.id] != kForbidden &&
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
      Group& group = problem.groups[demand.group_index];
      group.penalties = merge_penalties(*group.penalties, *penalties);
    }
  }
}

}  // namespace qfence

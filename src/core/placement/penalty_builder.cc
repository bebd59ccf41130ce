#include "core/placement/penalty_builder.h"

#include <algorithm>
#include <string_view>
#include <unordered_map>

#include "core/placement/start_withdrawal.h"
#include "core/state/probation.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

using cluster_pb::Rule;

constexpr Duration kHungLaunchInterval = 5s;

int get_failure_penalty(const Vm& vm, HostId host) {
  if (host == vm.previous_host) {
    return kAvoidedHostPenalty;
  }
  return std::ranges::count(*vm.failed_hosts, host) != 0 ? kAvoidedHostPenalty / 2 : 0;
}

// After a launch that hung, every host on which this start has failed is avoided, and so is each
// host whose own launches are slow. Such a host is otherwise the emptiest one.
void avoid_hung_hosts(const PlanContext& context, const Vm& vm, PenaltyTable& penalties) {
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

// Gives `penalties` a table of its own, and calls modify(PenaltyTable&).
void modify_table(HostPenalties& penalties, const auto& modify) {
  PenaltyTable table = *penalties.table;
  modify(table);
  penalties.table = std::make_shared<const PenaltyTable>(std::move(table));
}

void require_host(HostPenalties& penalties, HostId host) {
  modify_table(penalties, [&](PenaltyTable& table) {
    for (std::size_t id = 0; id < table.size(); ++id) {
      table[id] = HostId(id) == host ? table[id] : kForbidden;
    }
  });
}

void avoid_failed_hosts(const PlanContext& context, const Vm& vm, HostPenalties& penalties) {
  modify_table(penalties, [&](PenaltyTable& table) {
    for (std::size_t id = 0; id < table.size(); ++id) {
      table[id] += table[id] != kForbidden ? get_failure_penalty(vm, HostId(id)) : 0;
    }
    avoid_hung_hosts(context, vm, table);
  });
}

// A probe of the migration path can be outdated, so such a host remains the last resort.
void avoid_unreachable_targets(const ClusterState& state, const Demand& demand,
                               HostPenalties& penalties) {
  const Vm& vm = *demand.vm;
  if (demand.is_for_stopped_vm() || !vm.host.is_set() || !vm.spec->live_migration()) {
    return;
  }
  if (const std::set<HostId> ids = collect_unreachable_targets(state, *state.find_host(vm.host));
      !ids.empty()) {
    modify_table(penalties, [&](PenaltyTable& table) {
      for (const HostId id : ids) {
        table[id.get_value()] = std::max(table[id.get_value()], kAvoidedHostPenalty);
      }
    });
  }
}

FailureDomain get_host_domain(HostId host) {
  return {static_cast<std::uint32_t>(host.get_value())};
}

}  // namespace

std::vector<std::uint32_t> index_racks(const ClusterState& state) {
  std::vector<std::uint32_t> racks(state.get_next_host_id().get_value());
  std::unordered_map<std::string_view, std::uint32_t> indexes;
  for (const Host& host : state.get_hosts()) {
    racks[host.id.get_value()] =
        indexes.try_emplace(host.spec->rack(), indexes.size()).first->second;
  }
  return racks;
}

HostPenalties PenaltyBuilder::compute_penalties(const Demand& demand,
                                                const PlacementAssumptions& assumptions) {
  const Vm& vm = *demand.vm;
  const RuleFilter filter(context_.state, vm, assumptions);
  HostPenalties penalties{add_preferences(get_eligibility(vm, demand), filter)};
  std::vector<FailureDomain> exclusions;
  if (!demand.is_for_stopped_vm() && !demand.may_stay && vm.host.is_set() &&
      (*penalties.table)[vm.host.get_value()] != kForbidden) {
    exclusions.push_back(get_host_domain(vm.host));
  }
  if (demand.required_host.is_set()) {
    require_host(penalties, demand.required_host);
  }
  for (const auto& [rule, host] : filter.get_peer_locations()) {
    if (rule->kind() == Rule::AFFINITY) {
      require_host(penalties, host->id);
    } else {
      exclusions.push_back(rule->kind() == Rule::RACK_ANTI_AFFINITY ? get_rack_domain(host->id)
                                                                    : get_host_domain(host->id));
    }
  }
  exclude_domains(penalties, exclusions);
  if (should_avoid_previous_host(vm)) {
    avoid_failed_hosts(context_, vm, penalties);
  }
  for (const Vm* other_member : demand.other_members) {
    merge_penalties(penalties, {add_preferences(get_eligibility(*other_member, demand), filter)});
  }
  avoid_unreachable_targets(context_.state, demand, penalties);
  return penalties;
}

void PenaltyBuilder::merge_penalties(HostPenalties& penalties, const HostPenalties& other) {
  if (penalties.table != other.table) {
    modify_table(penalties, [&](PenaltyTable& table) {
      std::ranges::transform(table, *other.table, table.begin(), std::ranges::max);
    });
  }
  exclude_domains(penalties, {other.exclusions.data(), other.exclusions.size()});
}

PenaltyBuilder::SharedTable PenaltyBuilder::get_eligibility(const Vm& vm, const Demand& demand) {
  const ClusterState& state = context_.state;
  const bool is_voluntary = demand.kind == DemandKind::kVoluntary;
  // A recovery is fastest on all hosts, so it avoids only those that flap. The rebalancer instead
  // postpones its moves to a host on probation.
  const auto is_avoided = [&](const Host& host) {
    return demand.is_for_stopped_vm()
               ? is_flapping(state, host, context_.now_ms)
               : !demand.may_stay && is_on_probation(state, host, context_.now_ms);
  };
  auto& [key, result] =
      *eligibilities_
           .try_emplace({offer_filter_.remove_universal_offers(get_host_requirements(state, vm)),
                         demand.needs_stable_storage, is_voluntary, demand.may_stay,
                         demand.is_for_stopped_vm()})
           .first;
  if (!result) {
    PenaltyTable table(state.get_next_host_id().get_value(), kForbidden);
    const int quarantine_penalty = is_voluntary ? kForbidden : kQuarantinePenalty;
    for (const Host& host : state.get_hosts()) {
      if (!find_ineligibility(state, std::get<HostRequirements>(key), host) &&
          (!demand.needs_stable_storage || has_stable_storage(context_, vm, host))) {
        const int penalty = is_avoided(host) ? kProbationPenalty : 0;
        table[host.id.get_value()] =
            host.is_quarantined(context_.now_ms) ? quarantine_penalty : penalty;
      }
    }
    result = std::make_shared<const PenaltyTable>(std::move(table));
  }
  return result;
}

PenaltyBuilder::SharedTable PenaltyBuilder::add_preferences(const SharedTable& table,
                                                            const RuleFilter& filter) {
  if (filter.get_preferred_locations().empty()) {
    return table;
  }
  SharedTable& result = preferences_[{table, filter.get_preferred_locations()}];
  if (!result) {
    PenaltyTable sums = *table;
    for (const Host& host : context_.state.get_hosts()) {
      if (int& penalty = sums[host.id.get_value()]; penalty != kForbidden) {
        penalty += kUnmetPreferencePenalty * filter.count_unmet_preferences(host);
      }
    }
    result = std::make_shared<const PenaltyTable>(std::move(sums));
  }
  return result;
}

void PenaltyBuilder::exclude_domains(HostPenalties& penalties,
                                     std::span<const FailureDomain> domains) {
  auto& exclusions = penalties.exclusions;
  for (; !domains.empty() && exclusions.size() < exclusions.capacity();
       domains = domains.subspan(1)) {
    if (std::ranges::find(exclusions, domains.front()) == exclusions.end()) {
      exclusions.push_back(domains.front());
    }
  }
  if (domains.empty()) {
    return;
  }
  modify_table(penalties, [&](PenaltyTable& table) {
    for (const FailureDomain& domain : domains) {
      if (!domain.is_rack) {
        table[domain.id] = kForbidden;
        continue;
      }
      for (std::size_t id = 0; id < table.size(); ++id) {
        table[id] = racks_[id] == domain.id ? kForbidden : table[id];
      }
    }
  });
}

FailureDomain PenaltyBuilder::get_rack_domain(HostId host) {
  if (racks_.empty()) {
    racks_ = index_racks(context_.state);
  }
  return {racks_[host.get_value()], true};
}

}  // namespace qfence

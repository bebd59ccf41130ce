#include "core/placement/capacity_reclaimer.h"

#include <algorithm>
#include <map>

#include "core/placement/defragmenter.h"
#include "core/placement/preemptor.h"
#include "core/state/datastores/storage_access.h"

namespace qfence {
namespace {

// For this many affinity groups, a plan looks for a host that can hold all members.
constexpr int kMaxGroupSearchCount = 48;

// A VM that has failed on its reserved host can still start there.
bool needs_host(const PlanContext& context, const Demand& demand) {
  if (const Vm& vm = *demand.vm;
      demand.kind == DemandKind::kEvacuation && vm.state == VmState::kWaiting) {
    return !context.is_usable(*context.state.find_host(vm.target_host)) ||
           !has_datastores(context.state, vm, vm.target_host);
  }
  return demand.kind != DemandKind::kVoluntary ||
         context.state.find_host(demand.vm->host)->has_active_drain();
}

// Whether the demand ends if its host is heard again.
bool is_on_silent_host(const PlanContext& context, const Demand& demand) {
  const Host* host = context.state.find_host(demand.vm->get_assigned_host());
  return host != nullptr && host->state == HostState::kOnline && !context.is_reachable(*host);
}

class CapacityReclaimer {
 public:
  CapacityReclaimer(PlanContext& context, ProblemBuilder& builder, Mover& mover,
                    const Problem& problem, const Solution& solution)
      : context_(context),
        state_(context.state),
        problem_(problem),
        solution_(solution),
        ledger_(problem),
        defragmenter_(context, builder, mover, ledger_),
        preemptor_(context, ledger_),
        claimed_(problem.hosts.size()) {
    for (std::size_t index = 0; index < solution.size(); ++index) {
      problem.demands[index].visit_vms([&](const Vm& vm) { ledger_.take_vm(vm); });
      plan_demand(index, solution[index], kNoHost);
      if (const HostIndex host = find_earlier_claim(problem.demands[index]); host != kNoHost) {
        claimed_[host] += problem.demands[index].size;
      }
      if (const auto members =
              state_.get_rule_set().get_affinity_group(problem.demands[index].vm->id);
          !members.empty() && problem.demands[index].is_for_stopped_vm()) {
        unserved_groups_[members.front()].push_back(index);
      }
    }
    for (const VmState vm_state : {VmState::kStopping, VmState::kMigrating}) {
      for (const VmId id : state_.list_vm_ids(vm_state)) {
        const Vm& vm = *state_.find_vm(id);
        const HostIndex host = problem.find_host(vm.host);
        if (host != kNoHost &&
            (vm_state == VmState::kStopping ? state_.get_settings().preemption()
                                            : vm.cause == VmCause::kDefragmented)) {
          ledger_.released[host] += vm.get_size();
        }
      }
    }
  }

  const Solution& get_solution() const { return solution_; }

  // Returns the host on which the demand is placed or has a claim.
  HostIndex serve_demand(std::size_t index) {
    const Demand& demand = problem_.demands[index];
    filter_.reset();
    if (defragmenter_.has_moved_vm_with_rules()) {
      filter_.emplace(state_, *demand.vm, ledger_.served_assumptions);
    }
    choose_group_host(demand);
    HostIndex host = solution_[index];
    if (host != kNoHost && !can_place(demand, host)) {
      const HostIndex lost_host = std::exchange(host, find_unclaimed_host(demand));
      plan_demand(index, host, lost_host);
    }
    // Capacity that was freed for a later demand would have to be freed for it again. A demand that
    // can use its claim does, as in the prediction, but it waits for none beside unclaimed
    // capacity.
    const HostIndex claim = renew_claim(demand);
    if (claim != kNoHost && (host == kNoHost || can_place(demand, claim) ||
                             !demand.size.fits_in(ledger_.get_available(host) - claimed_[host]))) {
      const HostIndex lost_host = std::exchange(host, can_place(demand, claim) ? claim : kNoHost);
      plan_demand(index, host, lost_host);
    }
    if (host != kNoHost) {
      ledger_.unreserved[host] -= demand.size;
    } else if (needs_host(context_, demand)) {
      host = claim != kNoHost ? claim : claim_host(demand);
    }
    if (host != kNoHost) {
      ledger_.packing.move_group(demand.group_index, kNoHost);
      ledger_.packing.add_demand(demand);
      ledger_.packing.move_group(demand.group_index, host);
      group_hosts_[state_.get_rule_set().get_group_representative(demand.vm->id)] = host;
      demand.visit_vms([&](const Vm& vm) { ledger_.assume_arrival(vm, host); });
      has_served_silent_host_ |= is_on_silent_host(context_, demand);
    }
    return host;
  }

  void stop_needed_victims(Solution& claims) { preemptor_.stop_needed_victims(claims); }

 private:
  // Without preemption, an exchange of two claims stops no VM.
  HostIndex find_earlier_claim(const Demand& demand) const {
    const HostAssignments& hosts = context_.result.hints.claimed_hosts;
    const auto entry = hosts.find(demand.vm->id);
    return entry != hosts.end() && state_.get_settings().preemption()
               ? problem_.find_host(entry->second)
               : kNoHost;
  }

  // The host of the previous plan's claim, if it will still have capacity and no stop hangs there.
  HostIndex renew_claim(const Demand& demand) {
    const HostIndex host = find_earlier_claim(demand);
    if (host == kNoHost) {
      return kNoHost;
    }
    claimed_[host] -= demand.size;
    const auto is_overdue = [&](VmId id) { return state_.find_vm(id)->is_overdue(); };
    return demand.size.fits_in(ledger_.get_available(host)) && permits_host(demand, host) &&
                   std::ranges::none_of(*problem_.hosts[host].record->vm_ids, is_overdue)
               ? host
               : kNoHost;
  }

  void plan_demand(std::size_t index, HostIndex host, HostIndex previous_host) {
    const Demand& demand = problem_.demands[index];
    solution_[index] = host;
    if (previous_host != kNoHost) {
      ledger_.unplanned[previous_host] += demand.size;
    }
    if (host != kNoHost) {
      ledger_.unplanned[host] -= demand.size;
      demand.visit_vms([&](const Vm& vm) {
        ledger_.assumptions.arriving_vms[vm.id] = problem_.hosts[host].record->id;
      });
    }
  }

  bool permits_host(const Demand& demand, HostIndex host) const {
    if (!ledger_.packing.has_free_pools(demand.pool_needs, host) ||
        (filter_ && filter_->find_violated_rule(*problem_.hosts[host].record) != nullptr)) {
      return false;
    }
    const auto entry =
        group_hosts_.find(state_.get_rule_set().get_group_representative(demand.vm->id));
    return entry == group_hosts_.end()
               ? ledger_.packing.permits_host(demand.group_index, host)
               : host == entry->second &&
                     problem_.groups[demand.group_index].penalties.permits_host(
                         problem_.hosts[host]);
  }

  bool can_place(const Demand& demand, HostIndex host) const {
    return demand.size.fits_in(ledger_.get_free(host)) && permits_host(demand, host);
  }

  // It displaces a later demand only if it must.
  HostIndex find_unclaimed_host(const Demand& demand) const {
    const auto get_cost = [&](HostIndex host) {
      return std::pair(!demand.size.fits_in(ledger_.unplanned[host]),
                       ledger_.packing.get_host(host).start_count);
    };
    HostIndex best = kNoHost;
    for (HostIndex host = 0; host < problem_.hosts.size(); ++host) {
      if (can_place(demand, host) && (best == kNoHost || get_cost(host) < get_cost(best))) {
        best = host;
      }
    }
    return best;
  }

  // The first member binds its affinity group. If the solution omits a member, the group gets a
  // host on which capacity can be reclaimed for all. Each member still claims its capacity in its
  // own turn.
  void choose_group_host(const Demand& first) {
    const auto group =
        unserved_groups_.extract(state_.get_rule_set().get_group_representative(first.vm->id));
    if (group.empty() || group.mapped().size() < 2 || group_hosts_.contains(group.key()) ||
        std::ranges::all_of(group.mapped(),
                            [&](std::size_t index) { return solution_[index] != kNoHost; }) ||
        ++group_trial_count_ > kMaxGroupSearchCount) {
      return;
    }
    Demand total = first;
    total.size = {};
    for (const std::size_t index : group.mapped()) {
      total.size += problem_.demands[index].size;
      total.priority = problem_.demands[index].priority;
    }
    const HostPredicate is_permitted = [&](HostIndex host) {
      return total.size.fits_in(problem_.hosts[host].capacity) &&
             std::ranges::all_of(group.mapped(), [&](std::size_t index) {
               return permits_host(problem_.demands[index], host);
             });
    };
    // The demands between the members keep their hosts.
    std::vector<Resources> released = ledger_.released;
    for (std::size_t index = group.mapped().front(); index < group.mapped().back(); ++index) {
      if (solution_[index] != kNoHost && !std::ranges::binary_search(group.mapped(), index)) {
        ledger_.released[solution_[index]] -= problem_.demands[index].size;
      }
    }
    if (const HostIndex host = find_reclaimable_host(total, is_permitted); host != kNoHost) {
      group_hosts_[group.key()] = host;
    }
    ledger_.released = std::move(released);
  }

  HostIndex find_available_host(const Resources& size, const HostPredicate& is_permitted) const {
    for (HostIndex host = 0; host < problem_.hosts.size(); ++host) {
      if (size.fits_in(ledger_.get_available(host)) && is_permitted(host)) {
        return host;
      }
    }
    return kNoHost;
  }

  // A VM that can keep running where it is preempts no other.
  std::optional<Preemptor::Victims> find_victims(const Demand& demand,
                                                 const HostPredicate& is_permitted) {
    return state_.get_settings().preemption() && demand.kind != DemandKind::kVoluntary
               ? preemptor_.find_victims(demand.size, demand.priority, is_permitted)
               : std::nullopt;
  }

  // Claims nothing.
  HostIndex find_reclaimable_host(const Demand& demand, const HostPredicate& is_permitted) {
    if (const HostIndex host = find_available_host(demand.size, is_permitted); host != kNoHost) {
      return host;
    }
    if (const auto migrations =
            defragmenter_.find_migrations(demand.size, is_permitted, group_budget_)) {
      return migrations->source;
    }
    return find_victims(demand, is_permitted).value_or(Preemptor::Victims()).host;
  }

  HostIndex claim_host(const Demand& demand) {
    const Group& group = problem_.groups[demand.group_index];
    const RuleSet& rule_set = state_.get_rule_set();
    const bool has_affinity = !rule_set.get_affinity_group(demand.vm->id).empty();
    const bool may_succeed = !failures_.implies_failure(group.penalties, demand.size);
    const HostPredicate is_permitted = [&](HostIndex host) {
      return demand.size.fits_in(problem_.hosts[host].capacity) && permits_host(demand, host);
    };
    HostIndex host = may_succeed ? claim_by_migration(demand, is_permitted) : kNoHost;
    if (host == kNoHost && has_affinity && demand.kind == DemandKind::kQueued &&
        !group_hosts_.contains(rule_set.get_group_representative(demand.vm->id))) {
      host = defragmenter_.migrate_own_group(demand);
    }
    if (host == kNoHost && may_succeed) {
      host = claim_by_preemption(demand, is_permitted);
      if (host == kNoHost && !has_affinity && !problem_.has_hard_separation(group)) {
        failures_.add_failure(group.penalties, demand.size);
      }
    }
    return host;
  }

  // A host needs none if the VMs that are leaving it free enough.
  HostIndex claim_by_migration(const Demand& demand, const HostPredicate& is_permitted) {
    if (const HostIndex host = find_available_host(demand.size, is_permitted); host != kNoHost) {
      return host;
    }
    const auto migrations = defragmenter_.find_migrations(demand.size, is_permitted, budget_);
    if (!migrations) {
      return kNoHost;
    }
    defragmenter_.start_migrations(demand, *migrations);
    return migrations->source;
  }

  HostIndex claim_by_preemption(const Demand& demand, const HostPredicate& is_permitted) {
    const std::optional<Preemptor::Victims> victims = find_victims(demand, is_permitted);
    if (!victims) {
      return kNoHost;
    }
    // The return of a silent host may make the preemption unnecessary.
    if (demand.kind != DemandKind::kExpected && !has_served_silent_host_ &&
        !is_on_silent_host(context_, demand)) {
      preemptor_.add_preemption(&demand - problem_.demands.data(), victims->residents);
    }
    ledger_.release_residents(victims->host, victims->residents);
    return victims->host;
  }

  PlanContext& context_;
  const ClusterState& state_;
  const Problem& problem_;
  Solution solution_;
  CapacityLedger ledger_;
  Defragmenter defragmenter_;
  Preemptor preemptor_;
  std::vector<Resources> claimed_;    // For each host: the earlier claims of unserved demands.
  std::optional<RuleFilter> filter_;  // The current demand's rules after the migrations.
  // The demands of each affinity group, by its representative, until the first one is served.
  std::map<VmId, std::vector<std::size_t>> unserved_groups_;
  std::unordered_map<VmId, HostIndex> group_hosts_;  // By the representative of the affinity group.
  FailedSizes failures_;
  Defragmenter::Budget budget_;
  Defragmenter::Budget group_budget_;  // Of choose_group_host().
  int group_trial_count_ = 0;
  bool has_served_silent_host_ = false;
};

}  // namespace

Solution reclaim_capacity(PlanContext& context, ProblemBuilder& builder, Mover& mover,
                          const Problem& problem, Solution& solution) {
  const bool is_capacity_missing =
      (context.state.get_settings().preemption() && !context.result.hints.claimed_hosts.empty()) ||
      !std::ranges::equal(problem.demands, solution, [&](const Demand& demand, HostIndex host) {
        return host != kNoHost || !needs_host(context, demand);
      });
  Solution claims = solution;
  if (is_capacity_missing) {
    CapacityReclaimer maker(context, builder, mover, problem, solution);
    for (std::size_t index = 0; index < solution.size(); ++index) {
      claims[index] = maker.serve_demand(index);
    }
    maker.stop_needed_victims(claims);
    solution = maker.get_solution();
  }
  return claims;
}

}  // namespace qfence

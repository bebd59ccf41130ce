#include "core/placement/capacity_reclaimer.h"

#include <algorithm>
#include <map>
#include <unordered_set>

#include "base/instrumentation.h"
#include "core/placement/packing.h"
#include "core/placement/solver.h"
#include "core/state/datastores/storage_access.h"

namespace qfence {
namespace {

using cluster_pb::PlanAction;
using Residents = std::vector<Resident>;

// How many sets of migrations are tried for one demand, and in one plan.
constexpr int kMaxTrialsPerDemand = 16;
constexpr int kMaxTrialsPerPlan = 48;
// No VM is made to wait for another VM's victim whose shutdown may take longer than the default.
constexpr std::int64_t kMaxSharedShutdownMs = 30'000;

double get_covered_share(std::int64_t amount, std::int64_t deficit) {
  return deficit > 0 ? static_cast<double>(std::min(amount, deficit)) / static_cast<double>(deficit)
                     : 0;
}

// Few of `candidates`, and small ones, whose sizes add up to `deficit`; earlier ones in a tie.
std::optional<Residents> select_fewest(Residents candidates, Resources deficit) {
  Residents selected;
  while (!deficit.fits_in({})) {
    const auto best = std::ranges::max_element(candidates, {}, [&](const Resident& resident) {
      return std::pair((get_covered_share(resident.size.memory_mib, deficit.memory_mib) +
                        get_covered_share(resident.size.vcpus, deficit.vcpus)) /
                           static_cast<double>(resident.vm_count),
                       -resident.size.memory_mib);
    });
    if (best == candidates.end()) {
      return std::nullopt;
    }
    deficit -= best->size;
    selected.push_back(*best);
    candidates.erase(best);
  }
  std::erase_if(selected, [&](const Resident& resident) {
    const bool is_redundant = (deficit + resident.size).fits_in({});
    deficit += is_redundant ? resident.size : Resources{};
    return is_redundant;
  });
  return selected;
}

// The number of VMs, then their memory.
std::pair<std::size_t, std::int64_t> compute_cost(const Residents& residents) {
  std::pair<std::size_t, std::int64_t> cost;
  for (const Resident& resident : residents) {
    cost.first += resident.vm_count;
    cost.second += resident.size.memory_mib;
  }
  return cost;
}

Resources sum_prompt_stops(const Residents& victims) {
  Resources size;
  for (const Resident& victim : victims) {
    size +=
        victim.vm->spec->shutdown_timeout_ms() <= kMaxSharedShutdownMs ? victim.size : Resources{};
  }
  return size;
}

// A VM that has failed on its reserved host can still start there.
bool needs_host(const PlanContext& context, const Demand& demand) {
  if (const Vm& vm = *demand.vm;
      demand.kind == DemandKind::kEvacuation && vm.state == VmState::kWaiting) {
    return !context.is_usable(*context.state.find_host(vm.target_host)) ||
           !has_datastores(context.state, vm, vm.target_host);
  }
  return demand.kind != DemandKind::kVoluntary;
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
        builder_(builder),
        mover_(mover),
        problem_(problem),
        solution_(solution),
        packing_(problem),
        released_(problem.hosts.size()),
        unplanned_(problem.hosts.size()),
        claimed_(problem.hosts.size()) {
    std::ranges::transform(problem.hosts, unplanned_.begin(), &ProblemHost::free);
    unreserved_ = unplanned_;
    for (std::size_t index = 0; index < solution.size(); ++index) {
      problem.demands[index].visit_vms([&](const Vm& vm) { taken_vms_.insert(vm.id); });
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
          released_[host] += vm.get_size();
        }
      }
    }
  }

  const Solution& get_solution() const { return solution_; }

  // Returns the host on which the demand is placed or has a claim.
  HostIndex serve_demand(std::size_t index) {
    const Demand& demand = problem_.demands[index];
    is_dry_run_ = demand.kind == DemandKind::kExpected;
    is_restart_ = demand.vm->cause == VmCause::kRestarted;
    filter_.reset();
    if (has_moved_vm_with_rules_) {
      filter_.emplace(state_, *demand.vm, served_assumptions_);
    }
    choose_group_host(demand);
    HostIndex host = solution_[index];
    if (host != kNoHost && !can_place(demand, host)) {
      const HostIndex lost_host = std::exchange(host, find_unclaimed_host(demand));
      plan_demand(index, host, lost_host);
    }
    // Capacity that was freed for a later demand would have to be freed for it again. A demand that
    // can use its claim does, as in the prediction, but it waits for none beside unclaimed room.
    const HostIndex claim = renew_claim(demand);
    if (claim != kNoHost && (host == kNoHost || can_place(demand, claim) ||
                             !demand.size.fits_in(get_available(host) - claimed_[host]))) {
      const HostIndex lost_host = std::exchange(host, can_place(demand, claim) ? claim : kNoHost);
      plan_demand(index, host, lost_host);
    }
    if (host != kNoHost) {
      unreserved_[host] -= demand.size;
    } else if (needs_host(context_, demand)) {
      host = claim != kNoHost ? claim : claim_host(demand);
    }
    if (host != kNoHost) {
      packing_.move_group(demand.group_index, kNoHost);
      packing_.add_demand(demand);
      packing_.move_group(demand.group_index, host);
      group_hosts_[state_.get_rule_set().get_group_representative(demand.vm->id)] = host;
      demand.visit_vms([&](const Vm& vm) { assume_arrival(vm, host); });
      has_served_silent_host_ |= is_on_silent_host(context_, demand);
    }
    return host;
  }

  // Call it after the last demand. The victims of a later demand may have made room for an earlier
  // one too, whose claim then moves there.
  void stop_needed_victims(Solution& claims) {
    // What each host has left once the victims of this plan have stopped. Unlike get_available(),
    // it omits migrations, and the victims that get no command.
    std::vector<Resources> spare(problem_.hosts.size());
    for (HostIndex host = 0; host < spare.size(); ++host) {
      spare[host] = packing_.get_host(host).free;
    }
    for (const auto& [index, victims] : preemptions_) {
      spare[claims[index]] += sum_prompt_stops(victims);
    }
    for (const auto& [index, victims] : preemptions_) {
      if (move_claim(problem_.demands[index], victims, claims[index], spare)) {
        continue;
      }
      for (const Resident& victim : victims) {
        QFENCE_PROBE("vm_preempted");
        context_.add_action(PlanAction::PREEMPT, *victim.vm);
      }
    }
  }

 private:
  // Returns whether it moved `claim` to a host that has room without `victims`.
  bool move_claim(const Demand& demand, const Residents& victims, HostIndex& claim,
                  std::vector<Resources>& spare) const {
    const Resources remainder = spare[claim] + demand.size - sum_prompt_stops(victims);
    if (state_.get_rule_set().has_rules(demand.vm->id) || !demand.pool_needs.empty() ||
        !Resources{}.fits_in(remainder)) {
      return false;
    }
    for (HostIndex host = 0; host < spare.size(); ++host) {
      if (host != claim &&
          demand.size.fits_in(get_componentwise_minimum(spare[host], get_available(host))) &&
          packing_.permits_host(demand.group_index, host)) {
        spare[host] -= demand.size;
        spare[std::exchange(claim, host)] = remainder;
        return true;
      }
    }
    return false;
  }

  // What the host has for the current demand, once the stops and migrations have ended.
  Resources get_available(HostIndex host) const {
    return packing_.get_host(host).free + released_[host];
  }

  // Without preemption, an exchange of two claims stops no VM.
  HostIndex find_earlier_claim(const Demand& demand) const {
    const HostAssignments& hosts = context_.result.hints.claimed_hosts;
    const auto entry = hosts.find(demand.vm->id);
    return entry != hosts.end() && state_.get_settings().preemption()
               ? problem_.find_host(entry->second)
               : kNoHost;
  }

  // The host of the previous plan's claim, if it will still have room and no stop hangs there.
  HostIndex renew_claim(const Demand& demand) {
    const HostIndex host = find_earlier_claim(demand);
    if (host == kNoHost) {
      return kNoHost;
    }
    claimed_[host] -= demand.size;
    const auto is_overdue = [&](VmId id) { return state_.find_vm(id)->is_overdue(); };
    return demand.size.fits_in(get_available(host)) && permits_host(demand, host) &&
                   std::ranges::none_of(*problem_.hosts[host].record->vm_ids, is_overdue)
               ? host
               : kNoHost;
  }

  void assume_arrival(const Vm& vm, HostIndex host) {
    for (PlacementAssumptions* assumptions : {&assumptions_, &served_assumptions_}) {
      assumptions->arriving_vms[vm.id] = problem_.hosts[host].record->id;
    }
  }

  void plan_demand(std::size_t index, HostIndex host, HostIndex previous_host) {
    const Demand& demand = problem_.demands[index];
    solution_[index] = host;
    if (previous_host != kNoHost) {
      unplanned_[previous_host] += demand.size;
    }
    if (host != kNoHost) {
      unplanned_[host] -= demand.size;
      demand.visit_vms([&](const Vm& vm) {
        assumptions_.arriving_vms[vm.id] = problem_.hosts[host].record->id;
      });
    }
  }

  bool permits_host(const Demand& demand, HostIndex host) const {
    if (!packing_.has_free_pools(demand.pool_needs, host) ||
        (filter_ && filter_->find_violated_rule(*problem_.hosts[host].record) != nullptr)) {
      return false;
    }
    const auto entry =
        group_hosts_.find(state_.get_rule_set().get_group_representative(demand.vm->id));
    return entry == group_hosts_.end()
               ? packing_.permits_host(demand.group_index, host)
               : host == entry->second &&
                     (*problem_.groups[demand.group_index].penalties)[problem_.hosts[host].id] !=
                         kForbidden;
  }

  bool can_place(const Demand& demand, HostIndex host) const {
    return demand.size.fits_in(get_componentwise_minimum(unreserved_[host], get_available(host))) &&
           permits_host(demand, host);
  }

  // It displaces a later demand only if it must.
  HostIndex find_unclaimed_host(const Demand& demand) const {
    const auto get_cost = [&](HostIndex host) {
      return std::pair(!demand.size.fits_in(unplanned_[host]), packing_.get_host(host).start_count);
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
  // host on which room can be made for all. Each member still claims its capacity in its own turn.
  void choose_group_host(const Demand& first) {
    const auto group =
        unserved_groups_.extract(state_.get_rule_set().get_group_representative(first.vm->id));
    if (group.empty() || group.mapped().size() < 2 || group_hosts_.contains(group.key()) ||
        std::ranges::all_of(group.mapped(),
                            [&](std::size_t index) { return solution_[index] != kNoHost; }) ||
        ++group_trial_count_ > kMaxTrialsPerPlan) {
      return;
    }
    Demand total = first;
    total.size = {};
    for (const std::size_t index : group.mapped()) {
      total.size += problem_.demands[index].size;
      total.priority = problem_.demands[index].priority;
    }
    std::vector<HostIndex> hosts = list_permitted_hosts(total);
    for (const std::size_t index : group.mapped()) {
      std::erase_if(hosts,
                    [&](HostIndex host) { return !permits_host(problem_.demands[index], host); });
    }
    CapacityReclaimer trial = *this;
    trial.is_dry_run_ = true;
    // The demands between the members keep their hosts.
    for (std::size_t index = group.mapped().front(); index < group.mapped().back(); ++index) {
      if (solution_[index] != kNoHost && !std::ranges::binary_search(group.mapped(), index)) {
        trial.released_[solution_[index]] -= problem_.demands[index].size;
      }
    }
    if (const HostIndex host = trial.claim_any_host(total, hosts); host != kNoHost) {
      group_hosts_[group.key()] = host;
    }
  }

  std::vector<HostIndex> list_permitted_hosts(const Demand& demand) const {
    std::vector<HostIndex> hosts;
    for (HostIndex host = 0; host < problem_.hosts.size(); ++host) {
      if (demand.size.fits_in(problem_.hosts[host].capacity) && permits_host(demand, host)) {
        hosts.push_back(host);
      }
    }
    return hosts;
  }

  HostIndex claim_any_host(const Demand& demand, const std::vector<HostIndex>& hosts) {
    for (const HostIndex host : hosts) {
      if (demand.size.fits_in(get_available(host))) {
        return host;
      }
    }
    HostIndex host = migrate_residents(demand, hosts);
    if (host == kNoHost && !is_dry_run_ && demand.kind == DemandKind::kQueued) {
      host = migrate_own_group(demand);
    }
    return host == kNoHost && state_.get_settings().preemption() ? preempt_residents(demand, hosts)
                                                                 : host;
  }

  HostIndex claim_host(const Demand& demand) {
    const Group& group = problem_.groups[demand.group_index];
    if (std::ranges::any_of(failures_, [&](const auto& failure) {
          return failure.first == group.penalties.get() && failure.second.fits_in(demand.size);
        })) {
      return kNoHost;
    }
    const HostIndex host = claim_any_host(demand, list_permitted_hosts(demand));
    if (host == kNoHost && !state_.get_rule_set().has_rules(demand.vm->id)) {
      failures_.emplace_back(group.penalties.get(), demand.size);
    }
    return host;
  }

  void release_residents(HostIndex host, const Residents& residents) {
    for (const Resident& resident : residents) {
      released_[host] += resident.size;
      taken_vms_.insert(resident.vm->id);
    }
  }

  // The usable hosts with what the served demands leave. That of later demands is used last.
  std::vector<ProblemHost> list_destinations() const {
    std::vector<ProblemHost> hosts = problem_.hosts;
    for (HostIndex host = 0; host < hosts.size(); ++host) {
      hosts[host].free = get_available(host);
      hosts[host].reserved +=
          hosts[host].free - get_componentwise_minimum(unplanned_[host], hosts[host].free);
    }
    return hosts;
  }

  const Residents& get_movable_residents(HostIndex host) {
    const auto [entry, is_new] = movable_residents_.try_emplace(host);
    for (const VmId id :
         is_new ? std::span(*problem_.hosts[host].record->vm_ids) : std::span<const VmId>()) {
      if (const auto resident = find_movable_resident(context_, *state_.find_vm(id))) {
        entry->second.push_back(*resident);
      }
    }
    return entry->second;
  }

  HostIndex migrate_residents(const Demand& demand, const std::vector<HostIndex>& hosts) {
    // The limit is also 0 while the feature version is.
    if (state_.get_settings().max_migrations_per_cluster() == 0 ||
        trial_count_ >= kMaxTrialsPerPlan) {
      return kNoHost;
    }
    const std::vector<ProblemHost> destinations = list_destinations();
    Resources total_free;
    std::vector<Resources> largest_free;  // The Pareto frontier.
    const auto has_destination = [&](const Resources& size) {
      return std::ranges::any_of(largest_free,
                                 [&](const Resources& free) { return size.fits_in(free); });
    };
    for (HostIndex host = 0; host < destinations.size(); ++host) {
      const Resources& free = destinations[host].free;
      total_free += get_available(host);
      if (!has_destination(free)) {
        std::erase_if(largest_free, [&](const Resources& other) { return other.fits_in(free); });
        largest_free.push_back(free);
      }
    }
    if (!demand.size.fits_in(total_free)) {
      return kNoHost;
    }
    // For each host, by cost: the residents that might leave, and the selected ones.
    std::map<std::pair<std::pair<std::size_t, std::int64_t>, HostIndex>,
             std::pair<Residents, Residents>>
        options;
    const auto add_option = [&](HostIndex host, Residents candidates) {
      if (auto selected = select_fewest(candidates, demand.size - get_available(host))) {
        options[{compute_cost(*selected), host}] = {std::move(candidates), *selected};
      }
    };
    for (const HostIndex host : hosts) {
      Residents candidates = get_movable_residents(host);
      std::erase_if(candidates, [&](const Resident& resident) {
        return !has_destination(resident.size) || taken_vms_.contains(resident.vm->id);
      });
      add_option(host, std::move(candidates));
    }
    for (int trial = 0; trial < kMaxTrialsPerDemand && !options.empty(); ++trial, ++trial_count_) {
      auto option = options.extract(options.begin());
      const HostIndex host = option.key().second;
      auto& [candidates, selected] = option.mapped();
      const std::optional<Demand> unplaced = start_migrations(destinations, selected);
      if (!unplaced) {
        release_residents(host, selected);
        return host;
      }
      std::erase_if(candidates, [&](const Resident& resident) {
        return state_.get_rule_set().has_rules(unplaced->vm->id)
                   ? state_.get_rule_set().get_group_representative(resident.vm->id) ==
                         state_.get_rule_set().get_group_representative(unplaced->vm->id)
                   : unplaced->size.fits_in(resident.size);
      });
      add_option(host, std::move(candidates));
    }
    return kNoHost;
  }

  // If a resident has no destination, it returns that one, and starts nothing.
  std::optional<Demand> start_migrations(const std::vector<ProblemHost>& destinations,
                                         const Residents& residents) {
    std::vector<Demand> demands;
    for (const Resident& resident : residents) {
      for (const VmId id : list_vms_moving_with(state_, *resident.vm)) {
        demands.push_back({state_.find_vm(id), DemandKind::kVoluntary});
      }
    }
    Problem moves = builder_.build_problem(destinations, demands, assumptions_);
    Solution hosts = solve_problem(moves);
    const bool has_rules = std::ranges::any_of(demands, [&](const Demand& demand) {
      return state_.get_rule_set().has_rules(demand.vm->id);
    });
    if (has_rules && std::ranges::count(hosts, kNoHost) != 0) {
      moves = builder_.build_problem(destinations, std::move(demands), served_assumptions_);
      hosts = solve_problem(moves);
    }
    if (const auto missing = std::ranges::find(hosts, kNoHost); missing != hosts.end()) {
      return moves.demands[missing - hosts.begin()];
    }
    QFENCE_PROBE("capacity_defragmented");
    has_moved_vm_with_rules_ |= has_rules;
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      migrate_demand(moves.demands[index], hosts[index]);
    }
    return std::nullopt;
  }

  // The running members of an affinity group bind a queued one, so they move to where all fit.
  HostIndex migrate_own_group(const Demand& demand) {
    const std::optional<Demand> members = find_movable_members(context_, *demand.vm);
    if (!members || state_.get_settings().max_migrations_per_cluster() == 0 ||
        taken_vms_.contains(members->vm->id) ||
        group_hosts_.contains(state_.get_rule_set().get_group_representative(demand.vm->id))) {
      return kNoHost;
    }
    const std::vector<VmId> ids = list_vms_moving_with(state_, *demand.vm);
    Resources size;
    for (const VmId id : ids) {
      size += state_.find_vm(id)->get_size();
    }
    const RuleFilter filter(state_, *members->vm, served_assumptions_);
    for (HostIndex host = 0; host < problem_.hosts.size(); ++host) {
      const Host& record = *problem_.hosts[host].record;
      if (size.fits_in(get_componentwise_minimum(unreserved_[host], get_available(host))) &&
          !record.is_quarantined(context_.now_ms) &&
          check_destination(state_, ids, record, filter)) {
        has_moved_vm_with_rules_ = true;
        migrate_demand(*members, host);
        released_[host] -= size - members->size - demand.size;  // The other queued members.
        return host;
      }
    }
    return kNoHost;
  }

  void migrate_demand(const Demand& demand, HostIndex host) {
    // Otherwise the migration waits for the VMs that leave its destination.
    if (demand.size.fits_in(unreserved_[host])) {
      unreserved_[host] -= demand.size;
      if (!is_dry_run_) {
        mover_.move_vms(demand, *problem_.hosts[host].record, PlanAction::DEFRAGMENTATION,
                        is_restart_);
      }
    }
    unplanned_[host] -= demand.size;
    released_[host] -= demand.size;
    demand.visit_vms([&](const Vm& vm) {
      assume_arrival(vm, host);
      taken_vms_.insert(vm.id);
    });
  }

  // Stops the lowest priorities that suffice, and of those the fewest VMs.
  HostIndex preempt_residents(const Demand& demand, const std::vector<HostIndex>& hosts) {
    HostIndex best_host = kNoHost;
    Residents best_victims;
    std::pair<std::uint32_t, std::pair<std::size_t, std::int64_t>> best_cost{demand.priority, {}};
    for (const HostIndex host : hosts) {
      std::map<std::uint32_t, Residents> residents_by_priority;
      for (const VmId id : *problem_.hosts[host].record->vm_ids) {
        const Vm& vm = *state_.find_vm(id);
        const std::uint32_t priority = state_.get_rule_set().get_effective_priority(vm);
        if (priority <= best_cost.first && (vm.is_movable() || vm.state == VmState::kWaiting) &&
            !taken_vms_.contains(id)) {
          residents_by_priority[priority].push_back({&vm, vm.get_size()});
        }
      }
      Residents candidates;
      for (const auto& [priority, residents] : residents_by_priority) {
        candidates.insert(candidates.end(), residents.begin(), residents.end());
        if (auto victims = select_fewest(candidates, demand.size - get_available(host))) {
          if (const std::pair cost(priority, compute_cost(*victims)); cost < best_cost) {
            best_cost = cost;
            best_host = host;
            best_victims = std::move(*victims);
          }
          break;
        }
      }
    }
    // The return of a silent host may make the preemption unnecessary.
    if (!best_victims.empty() && !is_dry_run_ && !has_served_silent_host_ &&
        !is_on_silent_host(context_, demand)) {
      preemptions_.emplace_back(&demand - problem_.demands.data(), best_victims);
    }
    release_residents(best_host, best_victims);
    return best_host;
  }

  PlanContext& context_;
  const ClusterState& state_;
  ProblemBuilder& builder_;
  Mover& mover_;
  const Problem& problem_;
  Solution solution_;
  Packing packing_;                   // The demands served so far, placed or with a claim.
  std::vector<Resources> released_;   // For each host: what leaves it, less what migrates to it.
  std::vector<Resources> unplanned_;  // For each host: what stays free after this plan.
  std::vector<Resources> claimed_;    // For each host: the earlier claims of unserved demands.
  // For each host: what is free now, less the placements and migrations of the served demands.
  std::vector<Resources> unreserved_;
  PlacementAssumptions assumptions_;
  PlacementAssumptions served_assumptions_;  // Without the later demands.
  std::optional<RuleFilter> filter_;         // The current demand's rules after the migrations.
  // The demands of each affinity group, by its representative, until the first one is served.
  std::map<VmId, std::vector<std::size_t>> unserved_groups_;
  std::map<HostIndex, Residents> movable_residents_;  // Computed on first use.
  std::map<VmId, HostIndex> group_hosts_;  // By the representative of the affinity group.
  std::unordered_set<VmId> taken_vms_;     // They are demands, or were selected to leave.
  // No room can be made for a later demand with these penalties and at least this size.
  std::vector<std::pair<const HostPenalties*, Resources>> failures_;
  std::vector<std::pair<std::size_t, Residents>> preemptions_;  // By the index of the demand.
  int trial_count_ = 0;
  int group_trial_count_ = 0;
  bool is_dry_run_ = false;  // The current demand claims capacity, but causes no command.
  // The current demand's migrations are all committed now, as its preview has named them.
  bool is_restart_ = false;
  bool has_moved_vm_with_rules_ = false;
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

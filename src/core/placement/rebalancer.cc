#include "core/placement/rebalancer.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/instrumentation.h"
#include "core/placement/problem_builder.h"
#include "core/placement/rebalancing_search.h"
#include "core/state/probation.h"
#include "core/state/rules/resource_pools.h"

namespace qfence {
namespace {

using cluster_pb::Rebalance;

constexpr std::int64_t kAutomaticIntervalMs = 10'000;
constexpr std::int64_t kRefusalIntervalMs = 1000;
// One plan considers this many moves, which suffice to fill the slots of a returned rack.
constexpr std::size_t kMovesPerHost = 4;

// Every movable VM is a demand, and the hosts are free of those VMs and of the ones that leave.
Problem build_resident_problem(PlanContext& context, bool allows_restart,
                               std::int64_t min_uptime_ms) {
  ProblemBuilder builder(context, Occupancy::kFinal);
  std::vector<ProblemHost> hosts = collect_usable_hosts(context);
  std::erase_if(hosts, [&](const ProblemHost& host) {
    return host.record->is_quarantined(context.now_ms) || !Resources{1, 1}.fits_in(host.capacity) ||
           !context.check_or_await_time(host.record->state_since_ms + min_uptime_ms);
  });
  hosts = builder.build_problem(std::move(hosts), {}).hosts;  // Sets `reserved`.
  std::vector<Demand> demands;
  for (ProblemHost& host : hosts) {
    for (const VmId id : *host.record->vm_ids) {
      const Vm& vm = *context.state.find_vm(id);
      if (vm.get_final_host() != host.record->id) {
        host.free += vm.get_size();
      } else if (const auto resident = find_movable_resident(context, vm, allows_restart);
                 resident && !context.result.hints.refused_vm_names.contains(vm.get_name())) {
        host.free += resident->size;
        for (const VmId member : list_vms_moving_with(context.state, vm)) {
          demands.push_back({.vm = context.state.find_vm(member),
                             .kind = DemandKind::kVoluntary,
                             .may_stay = true});
        }
      }
    }
  }
  Problem problem = builder.build_problem(hosts, std::move(demands));
  problem.hosts = std::move(hosts);
  return problem;
}

UtilizationRange get_range(const std::vector<double>& utilizations) {
  if (utilizations.empty()) {
    return {};
  }
  const auto [lowest, highest] = std::ranges::minmax(utilizations);
  return {lowest, highest};
}

// How many of its largest VMs `host` must lose to get down to `utilization` in both resources.
std::size_t count_necessary_moves(const ClusterState& state, const Host& host, double utilization) {
  std::size_t count = 0;
  for (const auto resource : {&Resources::memory_mib, &Resources::vcpus}) {
    std::vector<std::int64_t> sizes;
    for (const VmId id : *host.vm_ids) {
      if (const Vm& vm = *state.find_vm(id); vm.get_final_host() == host.id) {
        sizes.push_back(vm.get_size().*resource);
      }
    }
    std::ranges::sort(sizes, std::greater());
    std::int64_t excess = std::reduce(sizes.begin(), sizes.end()) -
                          std::llround(utilization * static_cast<double>(host.capacity.*resource));
    std::size_t index = 0;
    for (; excess > 0; ++index) {
      excess -= sizes[index];
    }
    count = std::max(count, index);
  }
  return count;
}

// Whether a VM is being stopped, started or migrated for one of `causes`.
bool is_any_vm_in_transition(const ClusterState& state, std::initializer_list<VmCause> causes) {
  return std::ranges::any_of(
      std::array{VmState::kWaiting, VmState::kStarting, VmState::kStopping, VmState::kMigrating},
      [&](VmState vm_state) {
        return std::ranges::any_of(state.list_vm_ids(vm_state), [&](VmId id) {
          const Vm& vm = *state.find_vm(id);
          return !vm.is_overdue() && std::ranges::count(causes, vm.cause) != 0;
        });
      });
}

// Precondition: the plan's only commands move `demand`.
void withdraw_unless_admitted(PlanContext& context, const Demand& demand, const Host& destination,
                              const cluster_pb::MigrateVm& admitted_move) {
  const Vm* first_vm = demand.vm;  // As for a Resident, the lowest id represents the group.
  demand.visit_vms([&](const Vm& vm) { first_vm = vm.id < first_vm->id ? &vm : first_vm; });
  if (admitted_move.vm() != first_vm->get_name() || admitted_move.to() != destination.get_name()) {
    context.result.commands.clear();
    cluster_pb::MigrateVm& move = *context.result.unchecked_move.emplace().mutable_migrate_vm();
    move.set_vm(first_vm->get_name());
    move.set_to(destination.get_name());
  }
}

// The moves that a plan postpones. The search has assumed them when it chose the later ones.
class PostponedMoves {
 public:
  PostponedMoves(const Problem& problem, const PriorityTiers& tiers)
      : problem_(problem), tiers_(tiers) {}

  void add_move(const RebalancingSearch::Move& move) {
    visit_domains(move, [&](const Domain& source, const Domain& destination) {
      sources_.insert(source);
      destinations_.insert(destination);
    });
  }

  // Whether `move` enters a domain that one of them leaves, or leaves one that it enters.
  bool is_precondition_of(const RebalancingSearch::Move& move) const {
    bool is_precondition = false;
    visit_domains(move, [&](const Domain& source, const Domain& destination) {
      is_precondition |= sources_.contains(destination) || destinations_.contains(source);
    });
    return is_precondition;
  }

 private:
  // A host; or a rack, for the upper tiers or for the rule with that separation index.
  using Domain = std::pair<std::int64_t, std::uint32_t>;
  static constexpr std::int64_t kHostScope = -1;
  static constexpr std::int64_t kTierScope = -2;

  void visit_domains(const RebalancingSearch::Move& move, auto&& visit) const {
    const ProblemHost& source = problem_.hosts[move.source];
    const ProblemHost& destination = problem_.hosts[move.destination];
    visit({kHostScope, source.id}, {kHostScope, destination.id});
    if (source.rack == destination.rack) {
      return;
    }
    if (tiers_.is_upper_tier(move.tier)) {
      visit({kTierScope, source.rack}, {kTierScope, destination.rack});
    }
    for (const std::uint32_t index : problem_.groups[move.demand->group_index].separation_indexes) {
      if (problem_.separations[index].is_by_rack) {
        visit({index, source.rack}, {index, destination.rack});
      }
    }
  }

  const Problem& problem_;
  const PriorityTiers& tiers_;
  std::set<Domain> sources_;
  std::set<Domain> destinations_;
};

struct MoveBatch {
  const Problem& problem;
  const PriorityTiers& tiers;
  std::vector<RebalancingSearch::Move> moves;
  const cluster_pb::MigrateVm* admitted_move = nullptr;  // Set if admission control checks each.
};

// Begins the moves up to max_tier that have free slots, and the capacity that earlier moves
// release. Returns whether any began, or waits only for those.
bool begin_moves(PlanContext& context, Mover& mover, const MoveBatch& batch, std::size_t max_tier) {
  const ClusterState& state = context.state;
  PostponedMoves postponed(batch.problem, batch.tiers);
  std::vector<Resources> arriving(batch.problem.hosts.size());
  bool has_due_move = false;
  for (const RebalancingSearch::Move& move : batch.moves) {
    const Demand& demand = *move.demand;
    const Host& destination = *batch.problem.hosts[move.destination].record;
    const bool is_due = move.tier <= max_tier && !postponed.is_precondition_of(move) &&
                        (context.result.hints.ignores_probation ||
                         context.check_or_await_time(get_probation_end_ms(state, destination)));
    has_due_move |= is_due;
    if (!is_due ||
        !(arriving[move.destination] + demand.size).fits_in(destination.get_free_resources()) ||
        !find_exhausted_pool(state, list_vms_moving_with(state, *demand.vm), destination).empty() ||
        !mover.move_vms(demand, destination, cluster_pb::PlanAction::REBALANCING)) {
      postponed.add_move(move);
      continue;
    }
    QFENCE_PROBE("vm_rebalanced");
    arriving[move.destination] += demand.size;
    if (batch.admitted_move != nullptr) {
      withdraw_unless_admitted(context, demand, destination, *batch.admitted_move);
      break;
    }
  }
  return has_due_move;
}

}  // namespace

RebalancePreview preview_rebalancing(const ClusterState& state, const HostHealth& health,
                                     bool allows_restart) {
  PlanContext context{state, health, health.get_time_ms(state)};
  const Problem problem = build_resident_problem(context, allows_restart, 0);
  RebalancingSearch rebalancer(state, problem);
  RebalancePreview preview{.before = get_range(rebalancer.get_utilizations())};
  while (const auto move = rebalancer.take_move()) {
    const Host& destination = *problem.hosts[move->destination].record;
    const std::int64_t wait_ms =
        std::max<std::int64_t>(get_probation_end_ms(state, destination) - context.now_ms, 0);
    move->demand->visit_vms([&](const Vm& vm) {
      preview.moves.push_back({vm.id, vm.host, destination.id, move->is_for_rule, wait_ms});
    });
  }
  preview.after = get_range(rebalancer.get_utilizations());
  for (HostIndex host = 0; host < problem.hosts.size(); ++host) {
    preview.lower_bound += count_necessary_moves(state, *problem.hosts[host].record,
                                                 rebalancer.get_utilizations()[host]);
  }
  return preview;
}

void continue_rebalancing(PlanContext& context, Mover& mover) {
  const ClusterState& state = context.state;
  const Rebalance::Mode mode = state.get_data().metadata->rebalance_mode;
  std::int64_t& next_rebalance_ms = context.result.hints.next_rebalance_ms;
  const cluster_pb::MigrateVm admitted_move = std::exchange(context.result.hints.admitted_move, {});
  // A requested rebalancing has been checked as a whole.
  const bool checks_moves = mode == Rebalance::OFF && state.get_settings().admission_control();
  if (!checks_moves) {
    context.result.hints.refused_vm_names.clear();
  }
  if (mode == Rebalance::OFF &&
      !(state.get_settings().auto_rebalance() && context.check_or_await_time(next_rebalance_ms))) {
    return;
  }
  if (mode != Rebalance::OFF && state.get_settings().max_migrations_per_cluster() == 0) {
    context.result.commands.emplace_back().mutable_finish_rebalance();
  }
  if (!context.result.commands.empty() || mover.is_cluster_at_limit() ||
      mover.has_deferred_stop() || context.is_any_fence_expected() ||
      is_any_vm_in_transition(state,
                              {VmCause::kHostFenced, VmCause::kDefragmented, VmCause::kReturned,
                               VmCause::kHostDrained, VmCause::kHostLeaving})) {
    return;
  }
  // The automatic mode leaves a host alone until it has kept its lease for one period.
  const Problem problem =
      build_resident_problem(context, mode == Rebalance::WITH_RESTARTS,
                             mode == Rebalance::OFF ? state.get_settings().lease_ms() : 0);
  RebalancingSearch search(state, problem);
  MoveBatch batch{problem, search.get_tiers(), {}, checks_moves ? &admitted_move : nullptr};
  const bool is_unlimited = context.result.hints.ignores_migration_limits;
  std::set<std::size_t> tiers;
  while (is_unlimited || batch.moves.size() < kMovesPerHost * problem.hosts.size()) {
    const std::optional<RebalancingSearch::Move> move = search.take_move();
    if (!move) {
      break;
    }
    batch.moves.push_back(*move);
    tiers.insert(is_unlimited ? SIZE_MAX : move->tier);
  }
  // No VM moves while one of a lower tier waits for a slot.
  if (std::ranges::any_of(
          tiers, [&](std::size_t tier) { return begin_moves(context, mover, batch, tier); }) ||
      is_any_vm_in_transition(state, {VmCause::kRebalanced})) {
    return;
  }
  next_rebalance_ms = context.now_ms + kAutomaticIntervalMs;
  context.result.hints.refused_vm_names.clear();
  if (mode == Rebalance::OFF) {
    context.schedule_replan_at(next_rebalance_ms);
  } else if (batch.moves.empty()) {
    context.result.commands.emplace_back().mutable_finish_rebalance();
  }
}

void record_move_verdict(const cluster_pb::Command& move, const Status& verdict,
                         std::int64_t cluster_time_ms, PlanHints& hints) {
  if (verdict) {
    hints.admitted_move = move.migrate_vm();
  } else {
    hints.refused_vm_names.insert(move.migrate_vm().vm());
    hints.next_rebalance_ms = cluster_time_ms + kRefusalIntervalMs;
  }
}

}  // namespace qfence

#include "core/placement/rebalancer.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/instrumentation.h"
#include "core/placement/packing.h"
#include "core/placement/problem_builder.h"
#include "core/state/rules/resource_pools.h"

namespace qfence {
namespace {

using cluster_pb::Rebalance;

constexpr std::int64_t kAutomaticIntervalMs = 10'000;
constexpr std::int64_t kRefusalIntervalMs = 1000;
constexpr std::size_t kDestinationCount = 8;  // The emptiest permitted hosts that a VM compares.
constexpr double kMinGain = 0.0005;           // Of one move, in utilization.

double compute_utilization(const ProblemHost& host, const Resources& free) {
  const Resources used = host.capacity - free;
  return std::max(
      static_cast<double>(used.memory_mib) / static_cast<double>(host.capacity.memory_mib),
      static_cast<double>(used.vcpus) / static_cast<double>(host.capacity.vcpus));
}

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

// Each move lowers the sum of the penalties, or keeps it and leaves both hosts less utilized than
// the source was. So no sequence of moves returns to an earlier placement.
class Rebalancer {
 public:
  struct Move {
    const Demand* demand = nullptr;
    HostIndex destination = kNoHost;
    bool is_for_rule = false;
  };

  Rebalancer(const ClusterState& state, const Problem& problem)
      : may_use_reserved_capacity_(!state.get_settings().admission_control()),
        problem_(problem),
        packing_(problem),
        demands_(problem.groups.size()),
        is_exhausted_(problem.hosts.size()) {
    for (const Demand& demand : problem.demands) {
      demands_[demand.group_index] = &demand;
      packing_.add_demand(demand);
      packing_.move_group(demand.group_index, problem.find_host(demand.vm->host));
    }
    for (HostIndex host = 0; host < problem.hosts.size(); ++host) {
      utilizations_.push_back(get_utilization(host, {}));
      hosts_.push_back(host);
      mean_ += utilizations_.back() / static_cast<double>(problem.hosts.size());
    }
    std::ranges::stable_sort(hosts_, {}, [&](HostIndex host) { return utilizations_[host]; });
  }

  const std::vector<double>& get_utilizations() const { return utilizations_; }

  // A VM moves at most once.
  std::optional<Move> take_move() {
    std::optional<Move> move = find_rule_move();
    for (auto source = hosts_.rbegin(); !move && source != hosts_.rend(); ++source) {
      if (!is_exhausted_[*source]) {
        move = find_balancing_move(*source);
        is_exhausted_[*source] = !move;
      }
    }
    if (!move && may_use_reserved_capacity_ && !std::exchange(uses_reserved_capacity_, true)) {
      is_exhausted_.assign(is_exhausted_.size(), false);
      return take_move();
    }
    if (move) {
      const GroupIndex group = move->demand->group_index;
      const HostIndex source = packing_.get_group(group).host;
      packing_.move_group(group, move->destination);
      demands_[group] = nullptr;
      for (const HostIndex host : {source, move->destination}) {
        std::erase(hosts_, host);
        utilizations_[host] = get_utilization(host, {});
        hosts_.insert(
            std::ranges::lower_bound(hosts_, utilizations_[host], {},
                                     [&](HostIndex other) { return utilizations_[other]; }),
            host);
      }
    }
    return move;
  }

 private:
  double get_utilization(HostIndex host, const Resources& added) const {
    return compute_utilization(problem_.hosts[host], packing_.get_host(host).free - added);
  }

  double compute_excess(double utilization) const {
    return std::max(0.0, std::abs(utilization - mean_) - kBalanceTolerance);
  }

  std::optional<Move> find_rule_move() {
    for (; next_group_ < demands_.size(); ++next_group_) {
      const int penalty = packing_.get_penalty(next_group_, packing_.get_group(next_group_).host);
      if (penalty == 0 || demands_[next_group_] == nullptr) {
        continue;
      }
      const auto get_penalty = [&](HostIndex host) {
        return packing_.can_place(next_group_, host) ? packing_.get_penalty(next_group_, host)
                                                     : kForbidden;
      };
      if (const HostIndex host = std::ranges::min(hosts_, {}, get_penalty);
          get_penalty(host) < penalty) {
        return Move{demands_[next_group_], host, true};
      }
    }
    return std::nullopt;
  }

  // The move that brings its two hosts closest to the tolerated range; in a tie, the lightest VM.
  std::optional<Move> find_balancing_move(HostIndex source) const {
    std::optional<Move> best;
    double best_gain = 0;
    for (const GroupIndex group : packing_.get_host(source).group_indexes) {
      const Resources& size = packing_.get_group(group).size;
      const double remaining = get_utilization(source, Resources{} - size);
      const double relief = compute_excess(utilizations_[source]) - compute_excess(remaining);
      const int penalty = packing_.get_penalty(group, source);
      const auto is_permitted = [&](HostIndex host) {
        const bool ignores_reserved =
            uses_reserved_capacity_ && demands_[group]->vm->spec->live_migration();
        return (ignores_reserved ? size : size + problem_.hosts[host].reserved)
                   .fits_in(packing_.get_host(host).free) &&
               packing_.get_penalty(group, host) <= penalty && packing_.permits_host(group, host);
      };
      std::size_t count = demands_[group] != nullptr ? 0 : kDestinationCount;
      for (auto host = hosts_.begin(); *host != source && count < kDestinationCount; ++host) {
        if (!is_permitted(*host)) {
          continue;
        }
        ++count;
        const double resulting = get_utilization(*host, size);
        const double gain =
            (relief + compute_excess(utilizations_[*host]) - compute_excess(resulting)) /
            packing_.get_group(group).vm_count;
        if (resulting < utilizations_[source] && gain > best_gain + kMinGain) {
          best = {demands_[group], *host};
          best_gain = gain;
        }
      }
    }
    return best;
  }

  // The last moves may put migratable VMs into the capacity that is reserved for large VMs.
  bool may_use_reserved_capacity_;
  bool uses_reserved_capacity_ = false;
  const Problem& problem_;
  Packing packing_;
  std::vector<const Demand*> demands_;  // By group; null once it has moved.
  std::vector<double> utilizations_;
  std::vector<HostIndex> hosts_;  // Emptiest first.
  std::vector<bool> is_exhausted_;
  double mean_ = 0;
  GroupIndex next_group_ = 0;
};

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

}  // namespace

RebalancePreview preview_rebalancing(const ClusterState& state, const HostHealth& health,
                                     bool allows_restart) {
  PlanContext context{state, health, health.get_time_ms(state)};
  const Problem problem = build_resident_problem(context, allows_restart, 0);
  Rebalancer rebalancer(state, problem);
  RebalancePreview preview{.before = get_range(rebalancer.get_utilizations())};
  while (const auto move = rebalancer.take_move()) {
    move->demand->visit_vms([&](const Vm& vm) {
      preview.moves.push_back(
          {vm.id, vm.host, problem.hosts[move->destination].record->id, move->is_for_rule});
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
  Rebalancer rebalancer(state, problem);
  std::vector<Resources> arriving(problem.hosts.size());
  std::optional<Rebalancer::Move> move = rebalancer.take_move();
  if (!move && !is_any_vm_in_transition(state, {VmCause::kRebalanced})) {
    next_rebalance_ms = context.now_ms + kAutomaticIntervalMs;
    context.result.hints.refused_vm_names.clear();
    if (mode != Rebalance::OFF) {
      context.result.commands.emplace_back().mutable_finish_rebalance();
    } else {
      context.schedule_replan_at(next_rebalance_ms);
    }
  }
  // A move that needs capacity that an earlier one has yet to release waits, and so do the later
  // ones.
  for (; move; move = rebalancer.take_move()) {
    const Host& destination = *problem.hosts[move->destination].record;
    arriving[move->destination] += move->demand->size;
    if (!arriving[move->destination].fits_in(destination.get_free_resources()) ||
        !find_exhausted_pool(state, list_vms_moving_with(state, *move->demand->vm), destination)
             .empty() ||
        !mover.move_vms(*move->demand, destination, cluster_pb::PlanAction::REBALANCING)) {
      return;
    }
    QFENCE_PROBE("vm_rebalanced");
    if (checks_moves) {
      return withdraw_unless_admitted(context, *move->demand, destination, admitted_move);
    }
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

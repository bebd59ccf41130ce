#include "core/placement/defragmenter.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "core/placement/solver.h"

namespace qfence {
namespace {

constexpr int kMaxTrialsPerDemand = 16;
// A search compares this many hosts that have enough movable residents.
constexpr std::size_t kMaxOptionCount = 128;

// The Pareto frontier and the sum of the hosts' free resources.
class FreeResources {
 public:
  explicit FreeResources(const std::vector<ProblemHost>& hosts) {
    for (const ProblemHost& host : hosts) {
      total_ += host.free;
      if (!has_host_for(host.free)) {
        std::erase_if(largest_, [&](const Resources& other) { return other.fits_in(host.free); });
        largest_.push_back(host.free);
      }
    }
  }

  const Resources& get_total() const { return total_; }
  bool has_host_for(const Resources& size) const {
    return std::ranges::any_of(largest_, [&](const Resources& free) { return size.fits_in(free); });
  }

 private:
  Resources total_;
  std::vector<Resources> largest_;
};

bool has_any_rule(const ClusterState& state, const std::vector<Demand>& demands) {
  return std::ranges::any_of(
      demands, [&](const Demand& demand) { return state.get_rule_set().has_rules(demand.vm->id); });
}

// Whether `resident` has no destination if `unplaced` has none.
bool is_equally_blocked(const RuleSet& rule_set, const Demand& unplaced, const Resident& resident) {
  return rule_set.has_rules(unplaced.vm->id)
             ? rule_set.get_group_representative(resident.vm->id) ==
                   rule_set.get_group_representative(unplaced.vm->id)
             : unplaced.size.fits_in(resident.size);
}

}  // namespace

// The usable hosts with what the served demands leave. That of later demands is used last.
std::vector<ProblemHost> Defragmenter::list_destinations() const {
  std::vector<ProblemHost> hosts = ledger_.problem.hosts;
  for (HostIndex host = 0; host < hosts.size(); ++host) {
    hosts[host].free = ledger_.get_available(host);
    hosts[host].reserved +=
        hosts[host].free - get_componentwise_minimum(ledger_.unplanned[host], hosts[host].free);
  }
  return hosts;
}

const Residents& Defragmenter::get_movable_residents(HostIndex host) {
  const auto [entry, is_new] = movable_residents_.try_emplace(host);
  if (is_new) {
    for (const VmId id : *ledger_.problem.hosts[host].record->vm_ids) {
      if (const auto resident = find_movable_resident(context_, *context_.state.find_vm(id))) {
        entry->second.push_back(*resident);
      }
    }
  }
  return entry->second;
}

std::optional<Defragmenter::Migrations> Defragmenter::find_migrations(
    const Resources& size, const HostPredicate& is_permitted, Budget& budget) {
  // The limit is also 0 while the feature version is.
  if (context_.state.get_settings().max_migrations_per_cluster() == 0 || budget.trial_count <= 0 ||
      budget.resident_count <= 0 || context_.result.hints.skips_defragmentation) {
    return std::nullopt;
  }
  const std::vector<ProblemHost> destinations = list_destinations();
  const FreeResources free(destinations);
  budget.resident_count -= std::ssize(destinations);
  if (!size.fits_in(free.get_total())) {
    return std::nullopt;
  }
  // For each host, by cost: the residents that might leave, and the selected ones.
  std::map<std::pair<ResidentCost, HostIndex>, std::pair<Residents, Residents>> options;
  const auto add_option = [&](HostIndex host, Residents candidates) {
    if (auto selected = select_fewest(candidates, size - ledger_.get_available(host))) {
      options[{compute_resident_cost(*selected), host}] = {std::move(candidates), *selected};
    }
  };
  for (HostIndex host = 0; host < destinations.size() && options.size() < kMaxOptionCount; ++host) {
    if (!is_permitted(host)) {
      continue;
    }
    const Residents& residents = get_movable_residents(host);
    budget.resident_count -= std::ssize(residents);
    Residents candidates;
    std::ranges::copy_if(residents, std::back_inserter(candidates), [&](const Resident& resident) {
      return free.has_host_for(resident.size) && !ledger_.taken_vms.contains(resident.vm->id);
    });
    add_option(host, std::move(candidates));
  }
  for (int trial = 0; trial < kMaxTrialsPerDemand && !options.empty();
       ++trial, --budget.trial_count) {
    auto option = options.extract(options.begin());
    auto& [candidates, selected] = option.mapped();
    Migrations migrations = solve_migrations(destinations, option.key().second, selected);
    const auto missing = std::ranges::find(migrations.destinations, kNoHost);
    if (missing == migrations.destinations.end()) {
      return migrations;
    }
    const Demand& unplaced = migrations.demands[missing - migrations.destinations.begin()];
    std::erase_if(candidates, [&](const Resident& resident) {
      return is_equally_blocked(context_.state.get_rule_set(), unplaced, resident);
    });
    add_option(migrations.source, std::move(candidates));
  }
  return std::nullopt;
}

Defragmenter::Migrations Defragmenter::solve_migrations(
    const std::vector<ProblemHost>& destinations, HostIndex source, Residents residents) {
  std::vector<Demand> demands;
  for (const Resident& resident : residents) {
    for (const VmId id : list_vms_moving_with(context_.state, *resident.vm)) {
      demands.push_back({context_.state.find_vm(id), DemandKind::kVoluntary});
    }
  }
  Problem problem = builder_.build_problem(destinations, demands, ledger_.assumptions);
  Solution hosts = solve_problem(problem);
  if (std::ranges::count(hosts, kNoHost) != 0 && has_any_rule(context_.state, demands)) {
    problem = builder_.build_problem(destinations, std::move(demands), ledger_.served_assumptions);
    hosts = solve_problem(problem);
  }
  return {source, std::move(residents), std::move(problem.demands), std::move(hosts)};
}

void Defragmenter::start_migrations(const Demand& demand, const Migrations& migrations) {
  QFENCE_PROBE("capacity_defragmented");
  has_moved_vm_with_rules_ |= has_any_rule(context_.state, migrations.demands);
  for (std::size_t index = 0; index < migrations.demands.size(); ++index) {
    migrate_demand(demand, migrations.demands[index], migrations.destinations[index]);
  }
  ledger_.release_residents(migrations.source, migrations.residents);
}

HostIndex Defragmenter::migrate_own_group(const Demand& demand) {
  const ClusterState& state = context_.state;
  const std::optional<Demand> members = find_movable_members(context_, *demand.vm);
  if (!members || state.get_settings().max_migrations_per_cluster() == 0 ||
      ledger_.taken_vms.contains(members->vm->id) || context_.result.hints.skips_defragmentation) {
    return kNoHost;
  }
  const std::vector<VmId> ids = list_vms_moving_with(state, *demand.vm);
  Resources size;
  for (const VmId id : ids) {
    size += state.find_vm(id)->get_size();
  }
  const RuleFilter filter(state, *members->vm, ledger_.served_assumptions);
  for (HostIndex host = 0; host < ledger_.problem.hosts.size(); ++host) {
    const Host& record = *ledger_.problem.hosts[host].record;
    if (size.fits_in(ledger_.get_free(host)) && !record.is_quarantined(context_.now_ms) &&
        check_destination(state, ids, record, filter)) {
      has_moved_vm_with_rules_ = true;
      migrate_demand(demand, *members, host);
      ledger_.released[host] -= size - members->size - demand.size;  // The other queued members.
      return host;
    }
  }
  return kNoHost;
}

void Defragmenter::migrate_demand(const Demand& beneficiary, const Demand& demand, HostIndex host) {
  // Otherwise the migration waits for the VMs that leave its destination.
  if (demand.size.fits_in(ledger_.unreserved[host])) {
    ledger_.unreserved[host] -= demand.size;
    if (beneficiary.kind != DemandKind::kExpected) {
      // The migrations for a restart are all committed now, as its preview has named them.
      mover_.move_vms(demand, *ledger_.problem.hosts[host].record,
                      cluster_pb::PlanAction::DEFRAGMENTATION,
                      beneficiary.vm->cause == VmCause::kRestarted);
    }
  }
  ledger_.unplanned[host] -= demand.size;
  ledger_.released[host] -= demand.size;
  demand.visit_vms([&](const Vm& vm) {
    ledger_.assume_arrival(vm, host);
    ledger_.take_vm(vm);
  });
}

}  // namespace qfence

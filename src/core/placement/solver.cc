#include "core/placement/solver.h"

#include <algorithm>
#include <numeric>

#include "base/instrumentation.h"
#include "core/placement/exact_search.h"
#include "core/placement/host_chooser.h"
#include "core/placement/overload_search.h"
#include "core/placement/start_balancer.h"

namespace qfence {
namespace {

// A step takes a few nanoseconds. Each pass has a budget, of which one group gets only a part.
constexpr std::int64_t kMinStepsPerPass = 400'000;
constexpr std::int64_t kStepsPerGroup = 500;
constexpr std::int64_t kExchangeStepsPerInsertion = 40'000;
constexpr std::int64_t kExactStepsPerInsertion = 20'000;
constexpr std::size_t kExactGroupCount = 16;

// One pass over the demands or the groups, which starts with empty hosts.
class Pass {
 public:
  Pass(const Problem& problem, bool may_search)
      : problem_(problem),
        packing_(problem),
        stranding_(problem.stranding),
        chooser_(packing_, stranding_),
        is_admitted_(problem.demands.size()),
        reserved_(problem.hosts.size()),
        step_budget_(may_search
                         ? std::max(kMinStepsPerPass, kStepsPerGroup * std::ssize(problem.groups))
                         : 0) {}

  // Selects the demands that would fit if they were divisible, and places their groups: first
  // those with a home, then the heaviest.
  void spread_groups() {
    std::ranges::transform(problem_.hosts, reserved_.begin(), &ProblemHost::reserved);
    for (std::size_t index = 0; index < problem_.demands.size(); ++index) {
      if (const Demand& demand = problem_.demands[index];
          demand.fits_alone && stranding_.has_slack_for(demand.size)) {
        stranding_.subtract_vm(demand.size);
        packing_.add_demand(demand);
        is_admitted_[index] = true;
      }
    }
    std::vector<GroupIndex> groups;
    for (GroupIndex group = 0; group < problem_.groups.size(); ++group) {
      if (packing_.get_group(group).vm_count > 0 && !try_host(group, problem_.groups[group].home)) {
        groups.push_back(group);
      }
    }
    std::ranges::stable_sort(groups, std::greater(),
                             [&](GroupIndex group) { return packing_.get_group(group).weight; });
    for (const GroupIndex group : groups) {
      if (insert_group(group) && problem_.is_tight) {
        const Packing::GroupUsage& usage = packing_.get_group(group);
        stranding_.subtract_stranded(usage.size, packing_.get_host(usage.host).free + usage.size);
      }
    }
  }

  // Adds the demands in service order, each on its host of `previous` if that is still possible.
  void admit_demands(const Solution& previous) {
    for (std::size_t index = 0; index < previous.size(); ++index) {
      if (previous[index] != kNoHost) {
        reserved_[previous[index]] += problem_.demands[index].size;
      }
    }
    for (std::size_t index = 0; index < previous.size(); ++index) {
      const Demand& demand = problem_.demands[index];
      if (previous[index] != kNoHost) {
        reserved_[previous[index]] -= demand.size;
      }
      if (demand.fits_alone && stranding_.has_slack_for(demand.size) &&
          admit_demand(demand, previous[index])) {
        stranding_.subtract_vm(demand.size);
        is_admitted_[index] = true;
      }
    }
  }

  // A search ignores homes, penalties and starts. In a shortage the hosts' speeds are ignored, so
  // that the VMs which start are those that a prediction names.
  void improve_hosts(bool is_shortage) {
    for (const GroupIndex group : packing_.list_placed_groups()) {
      const HostIndex host = packing_.get_group(group).host;
      const HostIndex home = problem_.groups[group].home;
      if (has_searched_ && host != home &&
          (home != kNoHost || packing_.get_penalty(group, host) > 0)) {
        packing_.move_group(group, kNoHost);
        packing_.move_group(group, chooser_.choose_host(group, reserved_));
      }
    }
    if (problem_.is_recovery) {
      balance_starts(packing_, !is_shortage);
    }
  }

  Solution get_solution() const {
    Solution solution(problem_.demands.size(), kNoHost);
    for (std::size_t index = 0; index < solution.size(); ++index) {
      if (is_admitted_[index]) {
        solution[index] = packing_.get_group(problem_.demands[index].group_index).host;
      }
    }
    return solution;
  }

 private:
  bool try_host(GroupIndex group, HostIndex host) {
    const bool is_possible = host != kNoHost && packing_.can_place(group, host);
    if (is_possible) {
      packing_.move_group(group, host);
    }
    return is_possible;
  }

  // The members of an affinity group that were admitted earlier move along if they must.
  bool admit_demand(const Demand& demand, HostIndex previous_host) {
    const GroupIndex group = demand.group_index;
    const HostIndex current_host = packing_.get_group(group).host;
    packing_.move_group(group, kNoHost);
    packing_.add_demand(demand);
    if (try_host(group, previous_host) || try_host(group, current_host) || insert_group(group)) {
      return true;
    }
    packing_.remove_demand(demand);
    packing_.move_group(group, current_host);
    return false;
  }

  bool insert_group(GroupIndex group) {
    if (try_host(group, chooser_.choose_host(group, reserved_))) {
      return true;
    }
    const Group& definition = problem_.groups[group];
    const Resources size = packing_.get_group(group).size;
    if (step_budget_ <= 0 || failures_.implies_failure(definition.penalties, size)) {
      return false;
    }
    if (has_slot(size) && search_for_host(group)) {
      QFENCE_PROBE("placement_search_succeeded");
      has_searched_ = true;
      return true;
    }
    if (!problem_.has_hard_separation(definition)) {
      failures_.add_failure(definition.penalties, size);
    }
    return false;
  }

  // A necessary condition: the hosts hold one more group of at least `size` than they have.
  bool has_slot(const Resources& size) {
    std::int64_t slot_count = 0;
    for (HostIndex host = 0; host < packing_.get_host_count(); ++host) {
      const Resources& free = problem_.hosts[host].free;
      slot_count += std::min(free.memory_mib / size.memory_mib, free.vcpus / size.vcpus);
      slot_count -= std::ranges::count_if(
          packing_.get_host(host).group_indexes,
          [&](GroupIndex other) { return size.fits_in(packing_.get_group(other).size); });
    }
    return slot_count > 0;
  }

  // The exact search decides a small problem. In a large one, it reassigns the groups that compete
  // with `group` most: its peers in a rule, then the heaviest ones on the hosts that it can use.
  bool search_for_host(GroupIndex group) {
    const auto run_search = [&](std::int64_t limit, const auto& search) {
      std::int64_t remaining = limit;
      const auto result = search(remaining);
      step_budget_ -= limit - remaining;
      return result;
    };
    const auto run_exchanges = [&] {
      return run_search(kExchangeStepsPerInsertion, [&](std::int64_t& budget) {
        return place_by_exchanges(packing_, group, budget);
      });
    };
    const bool is_small = packing_.get_placed_count() < kExactGroupCount;
    if (!is_small && run_exchanges()) {
      return true;
    }
    const SearchResult result = run_search(kExactStepsPerInsertion, [&](std::int64_t& budget) {
      return place_exactly(packing_, list_competitors(group), budget);
    });
    return result == SearchResult::kPlaced ||
           (is_small && result == SearchResult::kUndecided && run_exchanges());
  }

  // Includes `group`.
  std::vector<GroupIndex> list_competitors(GroupIndex group) const {
    const Group& definition = problem_.groups[group];
    std::vector<std::tuple<bool, bool, double, std::int64_t, GroupIndex>> keys;
    for (HostIndex index = 0; index < packing_.get_host_count(); ++index) {
      const ProblemHost& host = problem_.hosts[index];
      const bool is_usable = definition.penalties.permits_host(host) &&
                             packing_.get_group(group).size.fits_in(host.free);
      for (const GroupIndex other : packing_.get_host(index).group_indexes) {
        const bool is_peer =
            std::ranges::find_first_of(definition.separation_indexes,
                                       problem_.groups[other].separation_indexes) !=
            definition.separation_indexes.end();
        keys.emplace_back(is_peer, is_usable, packing_.get_group(other).weight, -std::ssize(keys),
                          other);
      }
    }
    std::vector<GroupIndex> groups(std::min(keys.size(), kExactGroupCount - 1));
    std::ranges::partial_sort(keys, keys.begin() + std::ssize(groups), std::greater());
    std::transform(keys.begin(), keys.begin() + std::ssize(groups), groups.begin(),
                   [](const auto& key) { return std::get<4>(key); });
    groups.push_back(group);
    return groups;
  }

  const Problem& problem_;
  Packing packing_;
  StrandingModel stranding_;
  HostChooser chooser_;
  std::vector<bool> is_admitted_;    // For each demand: whether its group includes it.
  std::vector<Resources> reserved_;  // For each host.
  std::int64_t step_budget_;
  FailedSizes failures_;  // Of the searches.
  bool has_searched_ = false;
};

bool is_complete(const Problem& problem, const Solution& solution) {
  return std::ranges::equal(problem.demands, solution, [](const Demand& demand, HostIndex host) {
    return !demand.fits_alone || host != kNoHost;
  });
}

// Each demand that this leaves unplaced fits on no host beside the earlier ones.
Solution complete_solution(const Problem& problem, const Solution& previous) {
  Pass pass(problem, false);
  pass.admit_demands(previous);
  return pass.get_solution();
}

Solution solve_without_hint(const Problem& problem, bool may_search) {
  Pass spreading(problem, may_search);
  spreading.spread_groups();
  if (is_complete(problem, spreading.get_solution())) {
    spreading.improve_hosts(/*is_shortage=*/false);
    return spreading.get_solution();
  }
  if (!may_search) {
    return spreading.get_solution();
  }
  QFENCE_PROBE("placement_shortage");
  return repair_solution(problem, spreading.get_solution());
}

}  // namespace

Solution repair_solution(const Problem& problem, Solution previous) {
  previous.resize(problem.demands.size(), kNoHost);
  Pass admission(problem, true);
  admission.admit_demands(previous);
  admission.improve_hosts(/*is_shortage=*/true);
  return complete_solution(problem, admission.get_solution());
}

Solution solve_problem(const Problem& problem, const Solution& hint, bool may_search) {
  if (hint.empty()) {
    return solve_without_hint(problem, may_search);
  }
  Solution hinted = complete_solution(problem, hint);
  if (hinted == hint && is_complete(problem, hinted)) {
    return hinted;
  }
  const Solution solution = solve_without_hint(problem, may_search);
  const bool is_hint_better = std::ranges::lexicographical_compare(
      hinted, solution, {}, [](HostIndex host) { return host == kNoHost; },
      [](HostIndex host) { return host == kNoHost; });
  return is_hint_better && may_search ? hinted : solution;
}

}  // namespace qfence

#include "core/placement/rule_satisfiability.h"

#include <algorithm>
#include <numeric>
#include <optional>

#include "core/placement/exact_search.h"
#include "core/placement/separation_search.h"
#include "core/state/rules/rule_analyzer.h"

namespace qfence {
namespace {

using cluster_pb::Rule;

constexpr std::size_t kMaxConnectedVmCount = 1000;
constexpr std::size_t kMaxVerifiedVmCount = 64;
constexpr std::size_t kMaxCliquePairCount = 100'000;
constexpr std::int64_t kRuleSearchSteps = 10'000'000;

// The anti-affinity rules that shared VMs connect to `first`.
RuleIndexes collect_connected_rules(const RuleSet& rule_set, const RuleAnalyzer& analyzer,
                                    VmId first, std::set<VmId>& visited_vms) {
  RuleIndexes rules;
  std::vector<VmId> vms = {first};
  while (!vms.empty()) {
    const VmId vm = rule_set.get_group_representative(vms.back());
    vms.pop_back();
    if (!visited_vms.insert(vm).second) {
      continue;
    }
    for (const Rule::Kind kind : {Rule::HOST_ANTI_AFFINITY, Rule::RACK_ANTI_AFFINITY}) {
      for (const std::uint32_t index : analyzer.collect_rules(vm, kind)) {
        if (rules.insert(index).second) {
          std::ranges::copy(rule_set.rules[index].vms, std::back_inserter(vms));
        }
      }
    }
  }
  return rules;
}

// A group with more permitted domains than peers can be placed last, so it is part of no
// contradiction. The search would try all of its hosts before each refutation.
void remove_unconstrained_groups(const std::vector<Separation>& separations, RuleAnalyzer& analyzer,
                                 std::map<VmId, Group>& groups) {
  std::vector<std::size_t> member_counts(separations.size());
  std::map<VmId, std::size_t> domain_counts;
  for (const auto& [vm, group] : groups) {
    bool is_by_rack = false;
    for (const std::uint32_t index : group.separation_indexes) {
      ++member_counts[index];
      is_by_rack |= separations[index].is_by_rack;
    }
    std::set<std::string_view> domains;
    for (const Host* host : analyzer.get_permitted_hosts(vm)) {
      domains.insert(is_by_rack ? host->spec->rack() : host->get_name());
    }
    domain_counts[vm] = domains.size();
  }
  const auto release_if_unconstrained = [&](const auto& element) {
    std::size_t peer_count = 0;
    for (const std::uint32_t index : element.second.separation_indexes) {
      peer_count += member_counts[index] - 1;
    }
    if (peer_count >= domain_counts.at(element.first)) {
      return false;
    }
    for (const std::uint32_t index : element.second.separation_indexes) {
      --member_counts[index];
    }
    return true;
  };
  while (std::erase_if(groups, release_if_unconstrained) > 0) {
  }
}

// Each group follows one that it is separated from. With two domains, the search then has no choice
// after the first group.
std::vector<Group> sort_breadth_first(std::vector<Group> groups) {
  auto end = groups.begin();
  for (auto current = groups.begin(); current != groups.end(); ++current) {
    end = std::stable_partition(std::max(end, current + 1), groups.end(), [&](const Group& other) {
      return std::ranges::find_first_of(other.separation_indexes, current->separation_indexes) !=
             other.separation_indexes.end();
    });
  }
  return groups;
}

// The problem of separating the VMs of `rules` within their locations. Empty if it is too large.
std::optional<Problem> build_separation_problem(const ClusterState& state, RuleAnalyzer& analyzer,
                                                const RuleIndexes& rules,
                                                std::int64_t& step_budget) {
  const std::size_t id_count = state.get_next_host_id().get_value();
  std::map<VmId, Group> groups;
  Problem problem;
  for (const std::uint32_t index : rules) {
    const ResolvedRule& rule = state.get_rule_set().rules[index];
    for (const VmId vm : rule.vms) {
      groups[state.get_rule_set().get_group_representative(vm)].separation_indexes.push_back(
          problem.separations.size());
    }
    if (groups.size() > (step_budget > 0 ? kMaxConnectedVmCount : kMaxVerifiedVmCount)) {
      return std::nullopt;
    }
    problem.separations.push_back(
        {rule.definition.kind() == Rule::RACK_ANTI_AFFINITY, true, {id_count, rule.vms.size()}});
  }
  step_budget -= std::ssize(groups) * (std::ssize(groups) + static_cast<std::int64_t>(id_count));
  remove_unconstrained_groups(problem.separations, analyzer, groups);
  for (auto& [vm, group] : groups) {
    PenaltyTable penalties(id_count, kForbidden);
    for (const Host* host : analyzer.get_permitted_hosts(vm)) {
      penalties[host->id.get_value()] = 0;
    }
    group.penalties.table = std::make_shared<const PenaltyTable>(std::move(penalties));
    problem.groups.push_back(std::move(group));
  }
  problem.groups = sort_breadth_first(std::move(problem.groups));
  // If only racks are separated, one of the like hosts of a rack stands for all.
  const bool is_by_rack = std::ranges::all_of(problem.separations, &Separation::is_by_rack);
  std::map<std::string, std::uint32_t> racks;
  std::set<std::vector<int>> host_classes;
  for (const Host& host : state.get_hosts()) {
    const auto id = static_cast<std::uint32_t>(host.id.get_value());
    const std::uint32_t rack = racks.try_emplace(host.spec->rack(), racks.size()).first->second;
    std::vector<int> host_class = {static_cast<int>(is_by_rack ? rack : id)};
    for (const Group& group : problem.groups) {
      host_class.push_back((*group.penalties.table)[id]);
    }
    if (host_classes.insert(host_class).second) {
      problem.hosts.push_back({.record = &host, .id = id, .rack = rack});
    }
  }
  return problem;
}

SearchResult search_placement(const std::optional<Problem>& problem, std::int64_t& step_budget) {
  if (!problem) {
    return SearchResult::kUndecided;
  }
  std::vector<GroupIndex> indexes(problem->groups.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  Packing packing(*problem);
  return place_exactly(packing, indexes, step_budget);
}

// Backtracking needs n! steps to refute n + 1 pairwise separated VMs in n racks, and a matching
// needs n^3. Returns the rules of such a clique, which is grown greedily, or an empty set.
RuleIndexes find_oversized_clique(const RuleSet& rule_set, RuleAnalyzer& analyzer,
                                  const RuleIndexes& rules, bool is_by_rack) {
  std::map<VmId, std::set<VmId>> neighbors;
  std::size_t pair_count = 0;
  for (const std::uint32_t index : rules) {
    const ResolvedRule& rule = rule_set.rules[index];
    pair_count += rule.vms.size() * rule.vms.size();
    if (pair_count > kMaxCliquePairCount ||
        (is_by_rack && rule.definition.kind() != Rule::RACK_ANTI_AFFINITY)) {
      continue;
    }
    for (const VmId vm : rule.vms) {
      for (const VmId other : rule.vms) {
        neighbors[rule_set.get_group_representative(vm)].insert(
            rule_set.get_group_representative(other));
      }
    }
  }
  std::set<VmId> covered_vms;
  for (const auto& [first, adjacent] : neighbors) {
    if (covered_vms.contains(first)) {
      continue;
    }
    std::vector<VmId> candidates(adjacent.begin(), adjacent.end());  // Includes `first`.
    std::ranges::stable_sort(candidates, std::greater(),
                             [&](VmId vm) { return neighbors.at(vm).size(); });
    std::set<VmId> clique;
    for (const VmId vm : candidates) {
      if (std::ranges::includes(neighbors.at(vm), clique)) {
        clique.insert(vm);
      }
    }
    if (auto causes =
            analyzer.find_domain_shortage(std::vector(clique.begin(), clique.end()), is_by_rack)) {
      const auto is_member = [&](VmId vm) {
        return clique.contains(rule_set.get_group_representative(vm));
      };
      std::ranges::copy_if(rules, std::inserter(*causes, causes->end()), [&](std::uint32_t index) {
        return std::ranges::count_if(rule_set.rules[index].vms, is_member) > 1;
      });
      return *causes;
    }
    covered_vms.merge(clique);
  }
  return {};
}

struct Contradiction {
  RuleIndexes rules;  // With those that restrict the hosts. Empty if none was found.
  bool is_proven = true;
};

// Returns a subset of `rules` that no placement satisfies. Up to kMaxVerifiedVmCount VMs, only a
// placement that satisfies all of `rules` gives an empty result.
Contradiction find_contradiction(const ClusterState& state, RuleAnalyzer& analyzer,
                                 RuleIndexes rules, std::int64_t& step_budget) {
  const RuleSet& rule_set = state.get_rule_set();
  const auto problem = build_separation_problem(state, analyzer, rules, step_budget);
  const bool needs_placement = problem && problem->groups.size() <= kMaxVerifiedVmCount;
  if (needs_placement && has_separated_placement(*problem)) {
    return {};
  }
  const SearchResult result = search_placement(problem, step_budget);
  if (result == SearchResult::kPlaced) {
    return {};
  }
  const bool is_proven = result == SearchResult::kInfeasible;
  if (!is_proven) {
    for (const bool is_by_rack : {true, false}) {
      if (auto causes = find_oversized_clique(rule_set, analyzer, rules, is_by_rack);
          !causes.empty()) {
        return {std::move(causes)};
      }
    }
    if (!needs_placement) {
      return {};
    }
  }
  RuleIndexes location_rules;
  for (const std::uint32_t index : RuleIndexes(rules)) {
    rules.erase(index);
    if (step_budget <= 0 ||
        search_placement(build_separation_problem(state, analyzer, rules, step_budget),
                         step_budget) != SearchResult::kInfeasible) {
      rules.insert(index);
      for (const VmId member : rule_set.rules[index].vms) {
        location_rules.merge(analyzer.collect_location_rules(member));
        location_rules.merge(analyzer.collect_rules(member, Rule::AFFINITY));
      }
    }
  }
  rules.merge(location_rules);
  return {std::move(rules), is_proven};
}

}  // namespace

Status check_rule_satisfiability(const ClusterState& state,
                                 const std::set<std::string>& rule_names) {
  const RuleSet& rule_set = state.get_rule_set();
  const auto is_named = [&](std::uint32_t index) {
    return rule_names.contains(rule_set.rules[index].definition.name());
  };
  RuleAnalyzer analyzer(state, rule_set);
  std::set<VmId> visited_vms;
  std::int64_t step_budget = kRuleSearchSteps;
  for (const std::string& name : rule_names) {
    for (const VmId vm : rule_set.find_rule(name)->vms) {
      RuleIndexes rules = collect_connected_rules(rule_set, analyzer, vm, visited_vms);
      if (rules.size() < 2) {
        continue;
      }
      const auto [causes, is_proven] =
          find_contradiction(state, analyzer, std::move(rules), step_budget);
      if (std::ranges::any_of(causes, is_named)) {
        return make_error(ErrorCode::kConflict,
                          "rules {} {}contradict each other: no placement on the cluster's hosts "
                          "and racks {} all of them; change or remove one",
                          analyzer.join_names(causes), is_proven ? "" : "appear to ",
                          is_proven ? "satisfies" : "was found that satisfies");
      }
    }
  }
  return {};
}

}  // namespace qfence

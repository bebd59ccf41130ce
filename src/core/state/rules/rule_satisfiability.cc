#include "core/state/rules/rule_satisfiability.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>

#include "core/state/rules/rule_cliques.h"
#include "core/state/rules/rule_search.h"

namespace qfence {
namespace {

using cluster_pb::Rule;
using HostsByRack = std::map<std::size_t, std::vector<HostId>>;

// Upper bounds on the number of groups that must not share a host, or a rack, with one group.
struct PeerCounts {
  std::size_t by_host = 0;
  std::size_t by_rack = 0;
};

// Whether one of `hosts` is left wherever the peers run.
bool has_guaranteed_host(const HostsByRack& hosts, const PeerCounts& peer_counts) {
  std::vector<std::size_t> counts;
  for (const auto& [rack_index, ids] : hosts) {
    counts.push_back(ids.size());
  }
  std::ranges::sort(counts);
  counts.resize(counts.size() - std::min(counts.size(), peer_counts.by_rack));
  return std::reduce(counts.begin(), counts.end()) > peer_counts.by_host;
}

// Splits the anti-affinity rules into independent problems, without the groups that always have a
// host.
class ProblemBuilder {
 public:
  ProblemBuilder(const ClusterState& state, RuleAnalyzer& analyzer, std::int64_t& step_budget)
      : rule_set_(state.get_rule_set()), analyzer_(analyzer), step_budget_(step_budget) {}

  // The problem that contains `vm`; empty if it was built before.
  SeparationProblem build_problem(VmId vm) {
    add_group(vm);
    // add_group() appends separations.
    for (std::size_t visited_count = 0; visited_count < problem_.separations.size();) {
      for (const VmId peer :
           rule_set_.rules[problem_.separations[visited_count++].rule_index].vms) {
        add_group(peer);
      }
    }
    separation_indexes_.clear();
    return std::exchange(problem_, {});
  }

 private:
  void add_group(VmId member) {
    const VmId vm = rule_set_.get_group_representative(member);
    if (step_budget_ < 0 || !visited_vms_.insert(vm).second) {
      return;
    }
    const RuleIndexes host_rules = analyzer_.collect_rules(vm, Rule::HOST_ANTI_AFFINITY);
    const RuleIndexes rack_rules = analyzer_.collect_rules(vm, Rule::RACK_ANTI_AFFINITY);
    if (host_rules.empty() && rack_rules.empty()) {
      return;
    }
    const PeerCounts peer_counts{count_peers(host_rules), count_peers(rack_rules)};
    const HostsByRack& hosts = get_hosts_by_rack(vm);
    step_budget_ -= kStepsPerInsertion * std::ssize(hosts);
    if (has_guaranteed_host(hosts, peer_counts)) {
      return;
    }
    SeparatedGroup& group = problem_.groups.emplace_back(SeparatedGroup{
        vm, list_locations(hosts, peer_counts), {}, analyzer_.collect_location_rules(vm)});
    group.rules.merge(analyzer_.collect_rules(vm, Rule::AFFINITY));
    step_budget_ -= kStepsPerInsertion * std::ssize(group.locations);
    separate_last_group(host_rules, false);
    separate_last_group(rack_rules, true);
  }

  std::size_t count_peers(const RuleIndexes& rules) const {
    return std::transform_reduce(
        rules.begin(), rules.end(), std::size_t{0}, std::plus(),
        [&](std::uint32_t index) { return rule_set_.rules[index].vms.size() - 1; });
  }

  const HostsByRack& get_hosts_by_rack(VmId vm) {
    const auto [entry, is_new] =
        hosts_by_rack_.try_emplace(analyzer_.collect_rules(vm, Rule::REQUIRED_LOCATION));
    if (is_new) {
      for (const Host* host : analyzer_.get_permitted_hosts(vm)) {
        const auto rack = rack_indexes_.try_emplace(host->spec->rack(), rack_indexes_.size()).first;
        entry->second[rack->second].push_back(host->id);
        step_budget_ -= kStepsPerInsertion;
      }
    }
    return entry->second;
  }

  static std::vector<Location> list_locations(const HostsByRack& hosts,
                                              const PeerCounts& peer_counts) {
    std::vector<Location> locations;
    for (const auto& [rack_index, ids] : hosts) {
      for (const HostId id : ids.size() > peer_counts.by_host ? std::vector{HostId()} : ids) {
        locations.push_back({rack_index, id});
      }
    }
    return locations;
  }

  void separate_last_group(const RuleIndexes& rules, bool is_by_rack) {
    for (const std::uint32_t rule_index : rules) {
      const auto [entry, is_new] =
          separation_indexes_.try_emplace(rule_index, problem_.separations.size());
      if (is_new) {
        problem_.separations.push_back({rule_index, is_by_rack});
      }
      problem_.separations[entry->second].group_indexes.push_back(problem_.groups.size() - 1);
      problem_.groups.back().separation_indexes.push_back(entry->second);
    }
  }

  const RuleSet& rule_set_;
  RuleAnalyzer& analyzer_;
  std::int64_t& step_budget_;
  std::set<VmId> visited_vms_;
  std::map<std::string_view, std::size_t> rack_indexes_;
  std::map<RuleIndexes, HostsByRack> hosts_by_rack_;  // By the REQUIRED_LOCATION rules.
  SeparationProblem problem_;
  std::map<std::uint32_t, std::size_t> separation_indexes_;  // By rule index.
};

// The search gets half of the budget, which leaves some for the cliques and the later problems.
std::optional<RuleIndexes> find_conflict(const SeparationProblem& problem, RuleAnalyzer& analyzer,
                                         std::int64_t& step_budget) {
  if (problem.separations.size() < 2) {
    return std::nullopt;  // check_rule_conflicts() has decided it.
  }
  step_budget /= 2;
  std::int64_t search_budget = step_budget;
  std::optional<RuleIndexes> conflict = search_for_conflict(problem, search_budget);
  if (!conflict && search_budget < 0) {
    step_budget /= 2;
    search_budget = step_budget;
    conflict = find_oversized_clique(problem, analyzer, search_budget);
  }
  step_budget += search_budget;
  return conflict;
}

}  // namespace

Status check_rule_satisfiability(const ClusterState& state, const std::set<std::string>& rule_names,
                                 std::int64_t max_step_count) {
  const std::vector<ResolvedRule>& rules = state.get_rule_set().rules;
  const auto is_named = [&](std::uint32_t index) {
    return rule_names.contains(rules[index].definition.name());
  };
  std::int64_t step_budget = max_step_count;
  RuleAnalyzer analyzer(state, state.get_rule_set());
  ProblemBuilder builder(state, analyzer, step_budget);
  for (std::uint32_t index = 0; index < rules.size(); ++index) {
    for (const VmId vm : is_named(index) ? rules[index].vms : std::span<const VmId>()) {
      const auto conflict = find_conflict(builder.build_problem(vm), analyzer, step_budget);
      if (conflict && std::ranges::any_of(*conflict, is_named)) {
        return make_error(ErrorCode::kConflict,
                          "rules {} contradict each other: no placement on the cluster's hosts and "
                          "racks satisfies all of them; change or remove one",
                          analyzer.join_names(*conflict));
      }
    }
  }
  return {};
}

}  // namespace qfence

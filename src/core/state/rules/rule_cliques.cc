#include "core/state/rules/rule_cliques.h"

#include <map>
#include <utility>
#include <vector>

namespace qfence {
namespace {

// Groups that must all have different hosts, or racks, and the rules that say so.
struct Clique {
  std::vector<VmId> vms;
  RuleIndexes rules;
};

// For each group that is separated from `group_index`, one rule that separates them.
std::map<std::size_t, RuleIndexes> collect_peers(const SeparationProblem& problem,
                                                 std::size_t group_index, bool is_by_rack,
                                                 std::int64_t& step_budget) {
  std::map<std::size_t, RuleIndexes> peers;
  for (const std::size_t index : problem.groups[group_index].separation_indexes) {
    if (const Separation& separation = problem.separations[index];
        separation.is_by_rack || !is_by_rack) {
      step_budget -= kStepsPerInsertion * std::ssize(separation.group_indexes);
      for (const std::size_t peer_index : separation.group_indexes) {
        peers.try_emplace(peer_index, RuleIndexes{separation.rule_index});
      }
    }
  }
  peers.erase(group_index);
  return peers;
}

// Grows a maximal clique greedily from `first_index`.
Clique grow_clique(const SeparationProblem& problem, std::size_t first_index, bool is_by_rack,
                   std::int64_t& step_budget) {
  Clique clique;
  std::map<std::size_t, RuleIndexes> candidates = {{first_index, {}}};
  while (!candidates.empty() && step_budget >= 0) {
    auto& [member_index, separating_rules] = *candidates.begin();
    const SeparatedGroup& member = problem.groups[member_index];
    auto peers = collect_peers(problem, member_index, is_by_rack, step_budget);
    if (!clique.vms.empty()) {
      std::erase_if(peers, [&](const auto& peer) { return !candidates.contains(peer.first); });
    }
    clique.vms.push_back(member.vm);
    clique.rules.insert(member.rules.begin(), member.rules.end());
    clique.rules.merge(separating_rules);
    for (auto& [peer_index, rules] : peers) {
      rules.merge(candidates[peer_index]);
    }
    candidates = std::move(peers);
  }
  return clique;
}

}  // namespace

std::optional<RuleIndexes> find_oversized_clique(const SeparationProblem& problem,
                                                 RuleAnalyzer& analyzer,
                                                 std::int64_t& step_budget) {
  for (std::size_t index = 0; index < problem.groups.size(); ++index) {
    for (const bool is_by_rack : {true, false}) {
      Clique clique = grow_clique(problem, index, is_by_rack, step_budget);
      if (analyzer.find_domain_shortage(clique.vms, is_by_rack)) {
        return std::move(clique.rules);
      }
    }
  }
  return std::nullopt;
}

}  // namespace qfence

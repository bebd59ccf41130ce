#pragma once

// Backtracking needs n! steps to find that n + 1 groups cannot have n hosts, but matching does not.

#include <cstdint>
#include <optional>

#include "core/state/rules/rule_search.h"

namespace qfence {

// Returns rules that separate more groups from each other than those groups have hosts, or racks.
// The search is greedy and decreases `step_budget`, so it can miss such a clique.
std::optional<RuleIndexes> find_oversized_clique(const SeparationProblem& problem,
                                                 RuleAnalyzer& analyzer, std::int64_t& step_budget);

}  // namespace qfence

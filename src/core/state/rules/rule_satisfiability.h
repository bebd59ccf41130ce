#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "core/state/cluster_state.h"

namespace qfence {

inline constexpr std::int64_t kMaxRuleSearchSteps = 20'000'000;

// Refuses hard rules of `state` that no placement satisfies together, if one of `rule_names` is
// among them. The error names the rules. The problem includes graph coloring, so rules that are
// undecided after `max_step_count` steps are accepted.
//
// The leader calls this before it appends a request. It must not become part of apply(): stored
// logs contain such rules, and their entries must keep their outcomes.
Status check_rule_satisfiability(const ClusterState& state, const std::set<std::string>& rule_names,
                                 std::int64_t max_step_count = kMaxRuleSearchSteps);

}  // namespace qfence

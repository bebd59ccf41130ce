#pragma once

#include <set>
#include <string>

#include "core/state/cluster_state.h"

namespace qfence {

// Refuses rules that contradict each other or the cluster's hosts and racks, whatever the load.
// The error names the rules. Only contradictions that involve `changed_rule_names` are looked for.
// Overlapping anti-affinity rules are checked one at a time; see check_rule_satisfiability().
Status check_rule_conflicts(const ClusterState& state, const RuleSet& rule_set,
                            const std::set<std::string>& changed_rule_names);

}  // namespace qfence

#pragma once

#include <set>
#include <string>

#include "core/state/cluster_state.h"

namespace qfence {

// Refuses hard rules of `state` that no placement satisfies together, whatever the capacity, if one
// of `rule_names` is needed for that. The error names the rules. The problem includes graph
// coloring, so a bounded search may not decide it. Undecided rules are refused if they connect at
// most 64 VMs, and accepted otherwise.
//
// It must not become part of apply(): stored logs contain such rules.
Status check_rule_satisfiability(const ClusterState& state,
                                 const std::set<std::string>& rule_names);

}  // namespace qfence

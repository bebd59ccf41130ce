#pragma once

// The wait for the moves that a new rule, tag, label or rack requires.

#include <algorithm>
#include <functional>
#include <set>
#include <string>

#include "cli/requests.h"
#include "core/state/cluster.pb.h"

namespace qfence::cli {

// Whether the change can have made `vm` violate `rule`, which applies to it.
using RulePredicate = std::function<bool(const Json& vm, const cluster_pb::Rule& rule)>;

// Complete when the VMs that `response` lists as moved, and those that must move because of one of
// rule_names or of is_affected, run where the rules permit. Fails if another request removes one of
// rule_names, or the reason for a move before the VM has left.
ProgressProbe make_placement_probe(const Json& response, RulePredicate is_affected,
                                   std::set<std::string> rule_names = {});

bool has_common_name(const auto& names, const auto& other_names) {
  return std::ranges::find_first_of(names, other_names) != names.end();
}

bool has_all_names(const auto& names, const auto& required_names) {
  return std::ranges::all_of(
      required_names, [&](const std::string& name) { return std::ranges::count(names, name) > 0; });
}

}  // namespace qfence::cli

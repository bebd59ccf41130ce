#pragma once

// A complete search for locations that satisfy overlapping anti-affinity rules.

#include <cstdint>
#include <optional>
#include <vector>

#include "core/state/rules/rule_analyzer.h"

namespace qfence {

// The cost of an insertion into a tree, relative to the comparison of two locations.
inline constexpr std::int64_t kStepsPerInsertion = 10;

struct Location {
  std::size_t rack_index = 0;
  HostId host;  // Unset if one of the rack's hosts is free, whichever the other groups take.
};

// A VM, or an affinity group.
struct SeparatedGroup {
  VmId vm;
  std::vector<Location> locations;
  std::vector<std::size_t> separation_indexes;
  RuleIndexes rules;  // Those that define the group and its locations.
};

// An anti-affinity rule.
struct Separation {
  std::uint32_t rule_index = 0;
  bool is_by_rack = false;
  std::vector<std::size_t> group_indexes;
};

struct SeparationProblem {
  std::vector<SeparatedGroup> groups;
  std::vector<Separation> separations;
};

// Returns rules that have no solution together. Returns nothing if `problem` has a solution, or
// once `step_budget`, which it decreases, is used up.
std::optional<RuleIndexes> search_for_conflict(const SeparationProblem& problem,
                                               std::int64_t& step_budget);

}  // namespace qfence

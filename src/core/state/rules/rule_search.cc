#include "core/state/rules/rule_search.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace qfence {
namespace {

constexpr std::size_t kAssigned = std::numeric_limits<std::size_t>::max();
// An assignment's fixed cost, relative to the comparison of two locations.
constexpr std::int64_t kStepsPerAssignment = 200;

// The current locations of `group_indexes` leave `rules` without a solution.
struct Conflict {
  std::set<std::size_t> group_indexes;
  RuleIndexes rules;
};

// The assigned group and the rule that forbid a location.
struct Exclusion {
  std::size_t group_index = 0;
  std::uint32_t rule_index = 0;
};

bool violates_separation(const Separation& separation, const Location& left,
                         const Location& right) {
  return separation.is_by_rack ? left.rack_index == right.rack_index
                               : left.host.is_set() && left.host == right.host;
}

// Forward checking with conflict-directed backjumping, fewest locations first.
class BacktrackingSearch {
 public:
  BacktrackingSearch(const SeparationProblem& problem, std::int64_t& step_budget)
      : problem_(problem), step_budget_(step_budget) {
    for (const SeparatedGroup& group : problem.groups) {
      exclusions_.emplace_back(group.locations.size());
      location_counts_.push_back(group.locations.size());
    }
  }

  // Each level costs a step for each group, so the depth is at most the budget's square root.
  std::optional<Conflict> assign_remaining_groups() {
    const auto fewest = std::ranges::min_element(location_counts_);
    step_budget_ -= kStepsPerAssignment + std::ssize(location_counts_);
    if (step_budget_ < 0 || fewest == location_counts_.end() || *fewest == kAssigned) {
      return std::nullopt;
    }
    const std::size_t location_count = std::exchange(*fewest, kAssigned);
    std::optional<Conflict> conflict = assign_group(fewest - location_counts_.begin());
    *fewest = location_count;
    return conflict;
  }

 private:
  std::optional<Conflict> assign_group(std::size_t group_index) {
    const SeparatedGroup& group = problem_.groups[group_index];
    Conflict combined{.rules = group.rules};
    for (std::size_t index = 0; index < group.locations.size(); ++index) {
      if (const std::optional<Exclusion>& exclusion = exclusions_[group_index][index]) {
        combined.group_indexes.insert(exclusion->group_index);
        combined.rules.insert(exclusion->rule_index);
        continue;
      }
      std::optional<Conflict> conflict = try_location(group_index, group.locations[index]);
      if (!conflict || conflict->group_indexes.erase(group_index) == 0) {
        return conflict;
      }
      combined.group_indexes.merge(conflict->group_indexes);
      combined.rules.merge(conflict->rules);
    }
    return combined;
  }

  std::optional<Conflict> try_location(std::size_t group_index, const Location& location) {
    const std::size_t initial_size = undo_log_.size();
    for (const std::size_t index : problem_.groups[group_index].separation_indexes) {
      exclude_locations(problem_.separations[index], group_index, location);
    }
    std::optional<Conflict> conflict = assign_remaining_groups();
    for (; undo_log_.size() > initial_size; undo_log_.pop_back()) {
      const auto [peer_index, location_index] = undo_log_.back();
      exclusions_[peer_index][location_index].reset();
      ++location_counts_[peer_index];
    }
    return conflict;
  }

  void exclude_locations(const Separation& separation, std::size_t group_index,
                         const Location& location) {
    for (const std::size_t peer_index : separation.group_indexes) {
      const std::vector<Location>& locations = problem_.groups[peer_index].locations;
      step_budget_ -= std::ssize(locations);
      if (location_counts_[peer_index] == kAssigned || step_budget_ < 0) {
        continue;
      }
      for (std::size_t index = 0; index < locations.size(); ++index) {
        std::optional<Exclusion>& exclusion = exclusions_[peer_index][index];
        if (!exclusion && violates_separation(separation, location, locations[index])) {
          exclusion = Exclusion{group_index, separation.rule_index};
          --location_counts_[peer_index];
          undo_log_.emplace_back(peer_index, index);
        }
      }
    }
  }

  const SeparationProblem& problem_;
  std::int64_t& step_budget_;
  // Indexed by group.
  std::vector<std::vector<std::optional<Exclusion>>> exclusions_;
  std::vector<std::size_t> location_counts_;  // Of those not excluded, or kAssigned.

  std::vector<std::pair<std::size_t, std::size_t>> undo_log_;  // (group, excluded location)
};

}  // namespace

std::optional<RuleIndexes> search_for_conflict(const SeparationProblem& problem,
                                               std::int64_t& step_budget) {
  const auto conflict = BacktrackingSearch(problem, step_budget).assign_remaining_groups();
  return conflict ? std::optional(conflict->rules) : std::nullopt;
}

}  // namespace qfence

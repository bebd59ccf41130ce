#include "core/placement/separation_search.h"

#include <algorithm>
#include <limits>
#include <map>
#include <random>
#include <utility>

#include "core/placement/packing.h"

namespace qfence {
namespace {

constexpr int kSweepCount = 500;  // Of one attempt.

// Moves each group that violates a separation to its cheapest host. In a local minimum, the
// violated separations gain weight until a move pays.
class SeparationSearch {
 public:
  SeparationSearch(const Problem& problem, std::size_t seed)
      : problem_(problem),
        peers_(problem.groups.size()),
        hosts_(problem.groups.size()),
        random_(seed) {
    std::vector<std::vector<GroupIndex>> members(problem.separations.size());
    for (GroupIndex group = 0; group < problem.groups.size(); ++group) {
      for (const std::uint32_t index : problem.groups[group].separation_indexes) {
        for (const GroupIndex other : members[index]) {
          peers_[group][other].is_by_rack |= problem.separations[index].is_by_rack;
          peers_[other][group] = peers_[group][other];
        }
        members[index].push_back(group);
      }
    }
  }

  bool find_placement() {
    for (int sweep = 0; sweep < kSweepCount; ++sweep) {
      bool is_solved = true;
      for (GroupIndex group = 0; group < hosts_.size(); ++group) {
        if (hosts_[group] == nullptr || has_violation(group)) {
          is_solved = false;
          move_to_cheapest_host(group);
        }
      }
      if (is_solved) {
        return true;
      }
    }
    return false;
  }

 private:
  struct Peer {
    bool is_by_rack = false;
    int weight = 1;
  };

  bool is_violated(GroupIndex group, GroupIndex other, const Peer& peer) const {
    return hosts_[group] != nullptr && hosts_[other] != nullptr &&
           (peer.is_by_rack ? hosts_[group]->rack == hosts_[other]->rack
                            : hosts_[group] == hosts_[other]);
  }

  bool has_violation(GroupIndex group) const {
    return std::ranges::any_of(peers_[group], [&](const auto& element) {
      return is_violated(group, element.first, element.second);
    });
  }

  void move_to_cheapest_host(GroupIndex group) {
    const PenaltyTable& penalties = *problem_.groups[group].penalties.table;
    // There are no more racks than host ids.
    std::vector<int> host_costs(penalties.size());
    std::vector<int> rack_costs(penalties.size());
    for (const auto& [other, peer] : peers_[group]) {
      if (const ProblemHost* host = hosts_[other]) {
        (peer.is_by_rack ? rack_costs[host->rack] : host_costs[host->id]) += peer.weight;
      }
    }
    int lowest_cost = std::numeric_limits<int>::max();
    unsigned tie_count = 0;
    for (const ProblemHost& host : problem_.hosts) {
      const int cost = host_costs[host.id] + rack_costs[host.rack];
      if (penalties[host.id] == kForbidden || cost > lowest_cost) {
        continue;
      }
      tie_count = std::exchange(lowest_cost, cost) == cost ? tie_count + 1 : 1;
      if (random_() % tie_count == 0) {
        hosts_[group] = &host;
      }
    }
    for (auto& [other, peer] : peers_[group]) {
      if (is_violated(group, other, peer)) {
        peers_[other][group].weight = ++peer.weight;
      }
    }
  }

  const Problem& problem_;
  std::vector<std::map<GroupIndex, Peer>> peers_;  // Symmetric.
  std::vector<const ProblemHost*> hosts_;          // By group.
  std::minstd_rand random_;
};

}  // namespace

bool has_separated_placement(const Problem& problem) {
  for (std::size_t attempt = 0; attempt <= problem.groups.size(); ++attempt) {
    if (SeparationSearch(problem, attempt + 1).find_placement()) {
      return true;
    }
  }
  return false;
}

}  // namespace qfence

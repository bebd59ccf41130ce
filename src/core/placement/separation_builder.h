#pragma once

#include <unordered_map>
#include <vector>

#include "core/placement/problem.h"

namespace qfence {

// Adds the anti-affinity and spread rules to problems. It refers to `state`, and visits the VMs of
// a spread rule once for all problems.
class SeparationBuilder {
 public:
  explicit SeparationBuilder(const ClusterState& state) : state_(state) {}

  // Sets Problem::separations and Group::separation_indexes.
  void add_separations(Problem& problem);

 private:
  // The VMs of a spread rule that have a host. One member represents an affinity group.
  struct SpreadMembers {
    std::vector<VmId> vms;                               // Ascending.
    std::vector<std::pair<HostId, int>> counts_by_host;  // Ascending.
  };

  const SpreadMembers& get_members(std::uint32_t rule_index);
  Separation make_separation(const Problem& problem, std::uint32_t rule_index);
  void subtract_vm(const Vm& vm, const std::unordered_map<std::uint32_t, std::uint32_t>& indexes,
                   Problem& problem);

  const ClusterState& state_;
  std::unordered_map<std::uint32_t, SpreadMembers> members_;  // By rule index.
};

}  // namespace qfence

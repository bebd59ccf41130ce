#pragma once

#include <cstdint>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/ids.h"
#include "cluster/records.pb.h"

namespace qfence {

// A rule with its VM names resolved.
struct ResolvedRule {
  cluster_pb::Rule definition;
  std::vector<VmId> vms;
  std::vector<VmId> after;
};

struct RuleSet {
  std::vector<ResolvedRule> rules;  // Ordered by name.
  // For each VM, the indexes of the rules that list it in `vms`.
  std::unordered_map<VmId, std::vector<std::uint32_t>> rule_indexes;
  // The connected components of the AFFINITY rules.
  std::vector<std::vector<VmId>> affinity_groups;
  std::unordered_map<VmId, std::uint32_t> affinity_group_indexes;

  std::span<const std::uint32_t> get_rule_indexes(VmId vm) const;
  // Includes `vm` itself; empty if it has no AFFINITY rule.
  std::span<const VmId> get_affinity_group(VmId vm) const;
};

}  // namespace qfence

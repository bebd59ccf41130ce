#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "core/state/containers/vm_id_set.h"
#include "core/state/records.pb.h"
#include "core/state/vm.h"

namespace qfence {

// A rule with its VM names and tags resolved. A rule with tags may have no VM.
struct ResolvedRule {
  cluster_pb::Rule definition;
  std::vector<VmId> vms;
  std::vector<VmId> after;
};

struct RuleSet {
  std::vector<ResolvedRule> rules;  // Ordered by name.
  // The indexes of the rules that list a VM in `vms` lie in rule_indexes, between the elements of
  // rule_index_offsets at its id and at the next one.
  std::vector<std::uint32_t> rule_indexes;
  std::vector<std::uint32_t> rule_index_offsets;
  // The connected components of the AFFINITY rules.
  std::vector<std::vector<VmId>> affinity_groups;
  std::unordered_map<VmId, std::uint32_t> affinity_group_indexes;
  VmIdSet affinity_vms;  // The keys of that map, whose lookups mostly fail.
  // For each VM that others start after: the highest priority among it and its dependents.
  std::unordered_map<VmId, std::uint32_t> inherited_priorities;
  std::set<std::string> tags;  // All that a rule names.

  const ResolvedRule* find_rule(const std::string& name) const;
  std::span<const std::uint32_t> get_rule_indexes(VmId vm) const {
    if (vm.get_value() + 1 >= rule_index_offsets.size()) {
      return {};
    }
    return {rule_indexes.begin() + rule_index_offsets[vm.get_value()],
            rule_indexes.begin() + rule_index_offsets[vm.get_value() + 1]};
  }
  bool has_rules(VmId vm) const { return !get_rule_indexes(vm).empty(); }
  // Includes `vm` itself; empty if it has no AFFINITY rule.
  std::span<const VmId> get_affinity_group(VmId vm) const;
  // The same VM for all members of an affinity group; otherwise `vm`.
  VmId get_group_representative(VmId vm) const;
  // The affinity group of `vm`, or `vm` alone.
  std::vector<VmId> list_colocated_vms(VmId vm) const;
  // The VMs that `vm` directly starts after.
  std::vector<VmId> list_dependencies(VmId vm) const;
  std::uint32_t get_effective_priority(const Vm& vm) const;
  // Whether build_rule_set() can have another result once `vm`, which is null if it is new, has
  // `spec`.
  bool is_affected_by(const Vm* vm, const StoredSpec& spec) const;
};

inline bool is_anti_affinity_rule(const cluster_pb::Rule& rule) {
  return rule.kind() == cluster_pb::Rule::HOST_ANTI_AFFINITY ||
         rule.kind() == cluster_pb::Rule::RACK_ANTI_AFFINITY;
}

inline bool is_spread_rule(const cluster_pb::Rule& rule) {
  return rule.kind() == cluster_pb::Rule::HOST_SPREAD ||
         rule.kind() == cluster_pb::Rule::RACK_SPREAD;
}

struct StateData;

// Resolves the VM names of `rules`. Refuses an unknown VM and a START_AFTER cycle.
Result<RuleSet> build_rule_set(const StateData& data, std::vector<cluster_pb::Rule> rules);

// Whether a location rule names `host` or its rack.
bool matches_location(const cluster_pb::Rule& rule, const cluster_pb::HostSpec& host);

}  // namespace qfence

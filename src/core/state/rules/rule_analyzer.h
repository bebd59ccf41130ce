#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "core/state/cluster_state.h"

namespace qfence {

using RuleIndexes = std::set<std::uint32_t>;

// What the hard rules permit, whatever the load. It refers to both arguments.
class RuleAnalyzer {
 public:
  RuleAnalyzer(const ClusterState& state, const RuleSet& rule_set)
      : state_(state), rule_set_(rule_set) {}

  std::string join_names(const RuleIndexes& indexes) const;
  // The rules of one kind that list `vm` or a member of its affinity group.
  RuleIndexes collect_rules(VmId vm, cluster_pb::Rule::Kind kind) const;
  // The rules that together restrict the hosts of `vm`.
  RuleIndexes collect_location_rules(VmId vm) const;
  const std::vector<const Host*>& get_permitted_hosts(VmId vm);
  // If `vms` cannot all have different hosts (or racks), the location rules that contribute.
  std::optional<RuleIndexes> find_domain_shortage(std::span<const VmId> vms, bool is_by_rack);

 private:
  const ClusterState& state_;
  const RuleSet& rule_set_;
  std::map<RuleIndexes, std::vector<const Host*>> permitted_hosts_;
};

}  // namespace qfence

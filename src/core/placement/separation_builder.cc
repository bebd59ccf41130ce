#include "core/placement/separation_builder.h"

#include <algorithm>
#include <unordered_set>

namespace qfence {

// Each rule of a member binds its whole affinity group.
void SeparationBuilder::add_separations(Problem& problem) {
  const RuleSet& rule_set = state_.get_rule_set();
  std::unordered_map<std::uint32_t, std::uint32_t> separation_indexes;  // By rule index.
  for (const Demand& demand : problem.demands) {
    auto& indexes = problem.groups[demand.group_index].separation_indexes;
    if (!rule_set.has_rules(demand.vm->id) || !indexes.empty()) {
      continue;
    }
    for (const VmId member : rule_set.list_colocated_vms(demand.vm->id)) {
      for (const std::uint32_t rule_index : rule_set.get_rule_indexes(member)) {
        const cluster_pb::Rule& rule = rule_set.rules[rule_index].definition;
        if (!is_anti_affinity_rule(rule) && !is_spread_rule(rule)) {
          continue;
        }
        const auto [entry, is_new] =
            separation_indexes.try_emplace(rule_index, problem.separations.size());
        if (is_new) {
          problem.separations.push_back(make_separation(problem, rule_index));
        }
        if (std::ranges::count(indexes, entry->second) == 0) {
          indexes.push_back(entry->second);
        }
      }
    }
  }
  for (const Demand& demand : problem.demands) {
    demand.visit_vms([&](const Vm& vm) { subtract_vm(vm, separation_indexes, problem); });
  }
}

const SeparationBuilder::SpreadMembers& SeparationBuilder::get_members(std::uint32_t rule_index) {
  const auto [entry, is_new] = members_.try_emplace(rule_index);
  SpreadMembers& members = entry->second;
  if (!is_new) {
    return members;
  }
  const RuleSet& rule_set = state_.get_rule_set();
  std::unordered_set<VmId> groups;
  std::unordered_map<HostId, int> counts;
  for (const VmId id : rule_set.rules[rule_index].vms) {
    const HostId host = state_.find_vm(id)->get_final_host();
    const std::span<const VmId> group = rule_set.get_affinity_group(id);
    if (host.is_set() && (group.empty() || groups.insert(group.front()).second)) {
      members.vms.push_back(id);
      ++counts[host];
    }
  }
  std::ranges::sort(members.vms);
  members.counts_by_host.assign(counts.begin(), counts.end());
  std::ranges::sort(members.counts_by_host);
  return members;
}

// For a soft rule, it counts the groups on the problem's hosts.
Separation SeparationBuilder::make_separation(const Problem& problem, std::uint32_t rule_index) {
  const ResolvedRule& rule = state_.get_rule_set().rules[rule_index];
  const cluster_pb::Rule::Kind kind = rule.definition.kind();
  Separation separation{.is_by_rack = kind == cluster_pb::Rule::RACK_ANTI_AFFINITY ||
                                      kind == cluster_pb::Rule::RACK_SPREAD,
                        .is_hard = !is_spread_rule(rule.definition),
                        .vm_counts = {state_.get_next_host_id().get_value(), rule.vms.size()}};
  if (!separation.is_hard) {
    auto host = problem.hosts.begin();
    for (const auto& [id, count] : get_members(rule_index).counts_by_host) {
      host = std::find_if(host, problem.hosts.end(),
                          [id = id](const ProblemHost& other) { return HostId(other.id) >= id; });
      if (host != problem.hosts.end() && HostId(host->id) == id) {
        separation.vm_counts.add_domain(separation.get_domain(*host), count);
      }
    }
  }
  return separation;
}

// The VM of a demand counts where the solution puts it. `indexes` are those of
// Problem::separations, by rule index.
void SeparationBuilder::subtract_vm(const Vm& vm,
                                    const std::unordered_map<std::uint32_t, std::uint32_t>& indexes,
                                    Problem& problem) {
  const HostIndex host = problem.find_host(vm.get_final_host());
  if (host == kNoHost) {
    return;
  }
  for (const std::uint32_t rule_index : state_.get_rule_set().get_rule_indexes(vm.id)) {
    const auto members = members_.find(rule_index);
    if (members != members_.end() && std::ranges::binary_search(members->second.vms, vm.id)) {
      Separation& separation = problem.separations[indexes.at(rule_index)];
      separation.vm_counts.remove_domain(separation.get_domain(problem.hosts[host]));
    }
  }
}

}  // namespace qfence

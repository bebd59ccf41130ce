#include "cluster/rule_conflicts.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "cluster/validation.h"

namespace qfence {
namespace {

using cluster_pb::Rule;
using RuleIndexes = std::set<std::uint32_t>;
// Host names or rack names.
using Domains = std::set<std::string_view>;

// Assigns distinct domains to VMs by augmenting paths (bipartite matching).
class DomainMatcher {
 public:
  // Returns false if the VMs added so far have no assignment.
  bool add_vm(Domains permitted) {
    permitted_domains_.push_back(std::move(permitted));
    Domains visited;
    return assign_domain(permitted_domains_.size() - 1, visited);
  }

 private:
  bool assign_domain(std::size_t vm_index, Domains& visited) {
    const Domains& permitted = permitted_domains_[vm_index];
    auto domain = std::ranges::find_if(
        permitted, [&](std::string_view name) { return !owners_.contains(name); });
    if (domain == permitted.end()) {
      domain = std::ranges::find_if(permitted, [&](std::string_view name) {
        return visited.insert(name).second && assign_domain(owners_.at(name), visited);
      });
    }
    if (domain != permitted.end()) {
      owners_[*domain] = vm_index;
    }
    return domain != permitted.end();
  }

  std::vector<Domains> permitted_domains_;
  std::map<std::string_view, std::size_t> owners_;
};

class ConflictChecker {
 public:
  ConflictChecker(const ClusterState& state, const RuleSet& rule_set)
      : state_(state), rule_set_(rule_set) {}

  Status check_vm(VmId vm) {
    if (const std::size_t size = rule_set_.get_affinity_group(vm).size();
        size > kMaxRulePeerCount) {
      return make_error(ErrorCode::kTooLarge, "affinity rules {} join {} VMs; the limit is {}",
                        join_names(collect_rules(vm, Rule::AFFINITY)), size, kMaxRulePeerCount);
    }
    if (get_permitted_hosts(vm).empty()) {
      return make_error(ErrorCode::kConflict,
                        "rules {} contradict each other: no host is left for VM {}",
                        join_names(collect_location_rules(vm)), get_name(vm));
    }
    for (const Rule::Kind kind : {Rule::HOST_ANTI_AFFINITY, Rule::RACK_ANTI_AFFINITY}) {
      for (const std::uint32_t rule_index : collect_rules(vm, kind)) {
        if (checked_rules_.insert(rule_index).second) {
          QFENCE_RETURN_IF_ERROR(check_groups_are_distinct(rule_set_.rules[rule_index]));
          QFENCE_RETURN_IF_ERROR(check_domains_suffice(rule_set_.rules[rule_index]));
        }
      }
    }
    return {};
  }

 private:
  const std::string& get_name(VmId vm) const { return state_.find_vm(vm)->get_name(); }

  std::string join_names(const RuleIndexes& indexes) const {
    std::vector<std::string_view> names;
    for (const std::uint32_t index : indexes) {
      names.emplace_back(rule_set_.rules[index].definition.name());
    }
    return fmt::to_string(fmt::join(names, ", "));
  }

  // The rules of one kind that list `vm` or a member of its affinity group.
  RuleIndexes collect_rules(VmId vm, Rule::Kind kind) const {
    RuleIndexes indexes;
    for (const VmId member : rule_set_.list_colocated_vms(vm)) {
      for (const std::uint32_t index : rule_set_.get_rule_indexes(member)) {
        if (rule_set_.rules[index].definition.kind() == kind) {
          indexes.insert(index);
        }
      }
    }
    return indexes;
  }

  // The rules that together restrict the hosts of `vm`.
  RuleIndexes collect_location_rules(VmId vm) const {
    RuleIndexes indexes = collect_rules(vm, Rule::REQUIRED_LOCATION);
    if (!indexes.empty()) {
      indexes.merge(collect_rules(vm, Rule::AFFINITY));
    }
    return indexes;
  }

  const std::vector<const Host*>& get_permitted_hosts(VmId vm) {
    const RuleIndexes required = collect_rules(vm, Rule::REQUIRED_LOCATION);
    const auto [entry, is_new] = permitted_hosts_.try_emplace(required);
    if (is_new) {
      for (const Host& host : state_.get_hosts()) {
        const auto matches_host = [&](std::uint32_t index) {
          return matches_location(rule_set_.rules[index].definition, *host.spec);
        };
        if (!host.spec->is_witness() && std::ranges::all_of(required, matches_host)) {
          entry->second.push_back(&host);
        }
      }
    }
    return entry->second;
  }

  Status check_groups_are_distinct(const ResolvedRule& rule) const {
    std::map<VmId, VmId> members_by_group;
    for (const VmId vm : rule.vms) {
      const std::span<const VmId> group = rule_set_.get_affinity_group(vm);
      const auto [other, is_new] = members_by_group.emplace(group.empty() ? vm : group.front(), vm);
      if (!is_new) {
        return make_error(
            ErrorCode::kConflict,
            "rule {} separates VMs {} and {}, which affinity rules {} keep on one host",
            rule.definition.name(), get_name(other->second), get_name(vm),
            join_names(collect_rules(vm, Rule::AFFINITY)));
      }
    }
    return {};
  }

  Status check_domains_suffice(const ResolvedRule& rule) {
    const bool is_by_rack = rule.definition.kind() == Rule::RACK_ANTI_AFFINITY;
    DomainMatcher matcher;
    RuleIndexes location_rules;
    for (const VmId vm : rule.vms) {
      location_rules.merge(collect_location_rules(vm));
      Domains domains;
      for (const Host* host : get_permitted_hosts(vm)) {
        domains.insert(is_by_rack ? host->spec->rack() : host->get_name());
        if (domains.size() == rule.vms.size()) {
          break;  // One of these is free, whatever the other VMs take.
        }
      }
      if (!matcher.add_vm(std::move(domains))) {
        return make_error(ErrorCode::kConflict, "rule {} needs {} different {}, but {} fewer",
                          rule.definition.name(), rule.vms.size(), is_by_rack ? "racks" : "hosts",
                          location_rules.empty()
                              ? "the cluster has"
                              : fmt::format("rules {} permit", join_names(location_rules)));
      }
    }
    return {};
  }

  const ClusterState& state_;
  const RuleSet& rule_set_;
  std::map<RuleIndexes, std::vector<const Host*>> permitted_hosts_;
  RuleIndexes checked_rules_;
};

Status check_locations_exist(const ClusterState& state, const Rule& rule) {
  for (const std::string& name : rule.hosts()) {
    const Host* host = state.find_host(name);
    if (host == nullptr || host->spec->is_witness()) {
      return make_error(ErrorCode::kInvalidArgument, "rule {}: host {} {}", rule.name(), name,
                        host == nullptr ? "does not exist" : "is a witness");
    }
  }
  for (const std::string& rack : rule.racks()) {
    if (std::ranges::none_of(state.get_hosts(),
                             [&](const Host& host) { return host.spec->rack() == rack; })) {
      return make_error(ErrorCode::kInvalidArgument, "rule {}: rack {} does not exist", rule.name(),
                        rack);
    }
  }
  return {};
}

}  // namespace

Status check_rule_conflicts(const ClusterState& state, const RuleSet& rule_set,
                            const std::set<std::string>& changed_rule_names) {
  std::set<VmId> affected_vms;  // One member stands for its affinity group.
  for (const ResolvedRule& rule : rule_set.rules) {
    if (changed_rule_names.contains(rule.definition.name())) {
      QFENCE_RETURN_IF_ERROR(check_locations_exist(state, rule.definition));
      for (const VmId vm : rule.vms) {
        const std::span<const VmId> group = rule_set.get_affinity_group(vm);
        affected_vms.insert(group.empty() ? vm : group.front());
      }
    }
  }
  ConflictChecker checker(state, rule_set);
  for (const VmId vm : affected_vms) {
    QFENCE_RETURN_IF_ERROR(checker.check_vm(vm));
  }
  return {};
}

}  // namespace qfence

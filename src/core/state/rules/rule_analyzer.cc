#include "core/state/rules/rule_analyzer.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace qfence {
namespace {

using cluster_pb::Rule;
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

}  // namespace

std::string RuleAnalyzer::join_names(const RuleIndexes& indexes) const {
  std::vector<std::string_view> names;
  for (const std::uint32_t index : indexes) {
    names.emplace_back(rule_set_.rules[index].definition.name());
  }
  return fmt::to_string(fmt::join(names, ", "));
}

RuleIndexes RuleAnalyzer::collect_rules(VmId vm, Rule::Kind kind) const {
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

RuleIndexes RuleAnalyzer::collect_location_rules(VmId vm) const {
  RuleIndexes indexes = collect_rules(vm, Rule::REQUIRED_LOCATION);
  if (!indexes.empty()) {
    indexes.merge(collect_rules(vm, Rule::AFFINITY));
  }
  return indexes;
}

const std::vector<const Host*>& RuleAnalyzer::get_permitted_hosts(VmId vm) {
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

std::optional<RuleIndexes> RuleAnalyzer::find_domain_shortage(std::span<const VmId> vms,
                                                              bool is_by_rack) {
  DomainMatcher matcher;
  RuleIndexes location_rules;
  for (const VmId vm : vms) {
    location_rules.merge(collect_location_rules(vm));
    Domains domains;
    for (const Host* host : get_permitted_hosts(vm)) {
      domains.insert(is_by_rack ? host->spec->rack() : host->get_name());
      if (domains.size() == vms.size()) {
        break;  // One of these is free, whatever the other VMs take.
      }
    }
    if (!matcher.add_vm(std::move(domains))) {
      return location_rules;
    }
  }
  return std::nullopt;
}

}  // namespace qfence

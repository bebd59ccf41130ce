#include "core/state/rules/rule_set.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>
#include <string_view>
#include <utility>

#include "core/state/state_data.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

using cluster_pb::Rule;

Result<std::vector<VmId>> resolve_names(
    const StateData& data, const Rule& rule,
    const google::protobuf::RepeatedPtrField<std::string>& names) {
  std::vector<VmId> ids;
  for (const std::string& name : names) {
    const Vm* vm = data.find_vm(name);
    if (vm == nullptr || vm->is_removed) {
      return make_error(ErrorCode::kInvalidArgument, "rule {}: VM {} does not exist", rule.name(),
                        name);
    }
    ids.push_back(vm->id);
  }
  return ids;
}

using VmsByTag = std::unordered_map<std::string_view, std::vector<VmId>>;

VmsByTag index_tags(const StateData& data, const std::set<std::string>& tags) {
  VmsByTag vms_by_tag(tags.size());
  if (tags.empty()) {
    return vms_by_tag;
  }
  for (const std::string& tag : tags) {
    vms_by_tag.try_emplace(tag);
  }
  for (const Vm& vm : data.vms) {
    for (const std::string& tag : vm.spec->tags()) {
      if (const auto entry = vms_by_tag.find(tag); entry != vms_by_tag.end()) {
        entry->second.push_back(vm.id);
      }
    }
  }
  return vms_by_tag;
}

// Leaves `ids` ascending. A removed VM has no tags.
Status add_tagged_vms(const VmsByTag& vms_by_tag, const Rule& rule, bool is_after,
                      std::vector<VmId>& ids) {
  const auto& tags = is_after ? rule.after_tags() : rule.tags();
  if (tags.empty()) {
    return {};
  }
  for (const std::string& tag : tags) {
    if (const auto entry = vms_by_tag.find(tag); entry != vms_by_tag.end()) {
      ids.insert(ids.end(), entry->second.begin(), entry->second.end());
    }
  }
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  if (ids.size() > kMaxRulePeerCount &&
      (is_after || is_anti_affinity_rule(rule) || rule.kind() == Rule::AFFINITY)) {
    return make_error(ErrorCode::kTooLarge, "rule {}: its {} give it {} VMs; the limit is {}",
                      rule.name(), is_after ? "after_tags" : "tags", ids.size(), kMaxRulePeerCount);
  }
  return {};
}

// A counting sort, which leaves each VM's indexes ascending.
void index_rules_by_vm(RuleSet& rule_set) {
  std::vector<std::uint32_t>& offsets = rule_set.rule_index_offsets;
  for (const ResolvedRule& rule : rule_set.rules) {
    for (const VmId vm : rule.vms) {
      offsets.resize(std::max<std::size_t>(offsets.size(), vm.get_value() + 2));
      ++offsets[vm.get_value()];
    }
  }
  std::inclusive_scan(offsets.begin(), offsets.end(), offsets.begin());
  rule_set.rule_indexes.resize(offsets.empty() ? 0 : offsets.back());
  for (std::size_t index = rule_set.rules.size(); index-- > 0;) {
    for (const VmId vm : rule_set.rules[index].vms) {
      rule_set.rule_indexes[--offsets[vm.get_value()]] = index;
    }
  }
}

// Adds the connected component of `first`, by breadth-first search.
void add_affinity_group(RuleSet& rule_set, VmId first) {
  const auto group_index = static_cast<std::uint32_t>(rule_set.affinity_groups.size());
  std::vector<VmId> group = {first};
  rule_set.affinity_group_indexes.emplace(first, group_index);
  for (std::size_t index = 0; index < group.size(); ++index) {
    rule_set.affinity_vms.set_membership(group[index], true);
    for (const std::uint32_t rule_index : rule_set.get_rule_indexes(group[index])) {
      const ResolvedRule& rule = rule_set.rules[rule_index];
      if (rule.definition.kind() == Rule::AFFINITY) {
        std::ranges::copy_if(rule.vms, std::back_inserter(group), [&](VmId member) {
          return rule_set.affinity_group_indexes.try_emplace(member, group_index).second;
        });
      }
    }
  }
  rule_set.affinity_groups.push_back(std::move(group));
}

// The graph of START_AFTER rules: an edge leads from a rule to each rule that delays one of its
// `after` VMs.
std::vector<std::set<std::uint32_t>> build_dependency_graph(const RuleSet& rule_set) {
  std::vector<std::set<std::uint32_t>> successors(rule_set.rules.size());
  for (std::size_t index = 0; index < rule_set.rules.size(); ++index) {
    for (const VmId dependency : rule_set.rules[index].after) {
      for (const std::uint32_t successor : rule_set.get_rule_indexes(dependency)) {
        if (!rule_set.rules[successor].after.empty()) {
          successors[index].insert(successor);
        }
      }
    }
  }
  return successors;
}

// Every rule that a topological sort left has a predecessor that it left too, so following
// predecessors reaches a cycle.
std::set<std::string> find_cycle(const RuleSet& rule_set,
                                 const std::vector<std::set<std::uint32_t>>& successors,
                                 const std::vector<std::size_t>& predecessor_counts) {
  std::vector<std::size_t> predecessors(successors.size());
  std::size_t current = 0;
  for (std::size_t index = 0; index < successors.size(); ++index) {
    if (predecessor_counts[index] != 0) {
      current = index;
      for (const std::uint32_t successor : successors[index]) {
        predecessors[successor] = index;
      }
    }
  }
  for (std::size_t step = 0; step < successors.size(); ++step) {
    current = predecessors[current];
  }
  std::set<std::string> names;
  while (names.insert(rule_set.rules[current].definition.name()).second) {
    current = predecessors[current];
  }
  return names;
}

// Returns the rule indexes with dependents before their dependencies.
Result<std::vector<std::size_t>> sort_topologically(const RuleSet& rule_set) {
  const auto successors = build_dependency_graph(rule_set);
  std::vector<std::size_t> predecessor_counts(successors.size());
  for (const auto& targets : successors) {
    for (const std::uint32_t successor : targets) {
      ++predecessor_counts[successor];
    }
  }
  std::vector<std::size_t> order;
  for (std::size_t index = 0; index < successors.size(); ++index) {
    if (predecessor_counts[index] == 0) {
      order.push_back(index);
    }
  }
  for (std::size_t index = 0; index < order.size(); ++index) {
    for (const std::uint32_t successor : successors[order[index]]) {
      if (--predecessor_counts[successor] == 0) {
        order.push_back(successor);
      }
    }
  }
  if (order.size() < successors.size()) {
    return make_error(ErrorCode::kConflict, "start_after rules form a cycle: {}",
                      fmt::join(find_cycle(rule_set, successors, predecessor_counts), ", "));
  }
  return order;
}

void inherit_priority(const StateData& data, const ResolvedRule& rule, RuleSet& rule_set) {
  const auto get_priority = [&](VmId id) {
    return rule_set.get_effective_priority(*data.vms.find(id.get_value()));
  };
  const std::uint32_t priority =
      rule.vms.empty() ? 0 : get_priority(std::ranges::max(rule.vms, {}, get_priority));
  for (const VmId dependency : rule.after) {
    const std::uint32_t inherited = std::max(priority, get_priority(dependency));
    rule_set.inherited_priorities[dependency] = inherited;
  }
}

}  // namespace

const ResolvedRule* RuleSet::find_rule(const std::string& name) const {
  const auto matches = std::ranges::equal_range(
      rules, name, {},
      [](const ResolvedRule& rule) -> const std::string& { return rule.definition.name(); });
  return matches.empty() ? nullptr : &matches.front();
}

std::span<const VmId> RuleSet::get_affinity_group(VmId vm) const {
  return affinity_vms.contains(vm) ? affinity_groups[affinity_group_indexes.at(vm)]
                                   : std::span<const VmId>();
}

VmId RuleSet::get_group_representative(VmId vm) const {
  const std::span<const VmId> group = get_affinity_group(vm);
  return group.empty() ? vm : group.front();
}

std::vector<VmId> RuleSet::list_colocated_vms(VmId vm) const {
  const std::span<const VmId> group = get_affinity_group(vm);
  return group.empty() ? std::vector{vm} : std::vector(group.begin(), group.end());
}

std::vector<VmId> RuleSet::list_dependencies(VmId vm) const {
  std::vector<VmId> dependencies;
  for (const std::uint32_t index : get_rule_indexes(vm)) {
    std::ranges::copy(rules[index].after, std::back_inserter(dependencies));
  }
  return dependencies;
}

std::uint32_t RuleSet::get_effective_priority(const Vm& vm) const {
  const auto entry = inherited_priorities.find(vm.id);
  return entry != inherited_priorities.end() ? entry->second : vm.spec->priority();
}

bool RuleSet::is_affected_by(const Vm* vm, const StoredSpec& spec) const {
  const auto select_named_tags =
      std::views::filter([this](const std::string& tag) { return tags.contains(tag); });
  if (vm == nullptr) {
    return !(spec.tags() | select_named_tags).empty();
  }
  const auto is_order = [&](std::uint32_t index) {
    return rules[index].definition.kind() == Rule::START_AFTER;
  };
  return !std::ranges::equal(vm->spec->tags() | select_named_tags,
                             spec.tags() | select_named_tags) ||
         (vm->spec->priority() != spec.priority() &&
          (inherited_priorities.contains(vm->id) ||
           std::ranges::any_of(get_rule_indexes(vm->id), is_order)));
}

Result<RuleSet> build_rule_set(const StateData& data, std::vector<Rule> rules) {
  std::ranges::sort(rules, {}, &Rule::name);
  RuleSet rule_set;
  for (const Rule& rule : rules) {
    rule_set.tags.insert(rule.tags().begin(), rule.tags().end());
    rule_set.tags.insert(rule.after_tags().begin(), rule.after_tags().end());
  }
  const VmsByTag vms_by_tag = index_tags(data, rule_set.tags);
  rule_set.rules.reserve(rules.size());
  for (Rule& rule : rules) {
    auto vms = resolve_names(data, rule, rule.vms());
    auto after = resolve_names(data, rule, rule.after());
    QFENCE_RETURN_IF_ERROR(vms);
    QFENCE_RETURN_IF_ERROR(after);
    QFENCE_RETURN_IF_ERROR(add_tagged_vms(vms_by_tag, rule, false, *vms));
    QFENCE_RETURN_IF_ERROR(add_tagged_vms(vms_by_tag, rule, true, *after));
    rule_set.rules.push_back({std::move(rule), std::move(*vms), std::move(*after)});
  }
  index_rules_by_vm(rule_set);
  const auto order = sort_topologically(rule_set);
  QFENCE_RETURN_IF_ERROR(order);
  for (const std::size_t index : *order) {
    const ResolvedRule& rule = rule_set.rules[index];
    if (rule.definition.kind() == Rule::START_AFTER) {
      inherit_priority(data, rule, rule_set);
    } else if (rule.definition.kind() == Rule::AFFINITY && !rule.vms.empty() &&
               !rule_set.affinity_group_indexes.contains(rule.vms.front())) {
      add_affinity_group(rule_set, rule.vms.front());
    }
  }
  return rule_set;
}

bool matches_location(const Rule& rule, const cluster_pb::HostSpec& host) {
  const auto has_label = [&](const std::string& label) {
    return std::ranges::count(host.labels(), label) > 0;
  };
  return std::ranges::all_of(rule.labels(), has_label) &&
         ((rule.racks().empty() && rule.hosts().empty()) ||
          std::ranges::find(rule.racks(), host.rack()) != rule.racks().end() ||
          std::ranges::find(rule.hosts(), host.name()) != rule.hosts().end());
}

}  // namespace qfence

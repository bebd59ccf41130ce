#include "recovery_oracle.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "integer_program.h"

namespace qfence {
namespace {

using cluster_pb::Rule;

constexpr int kMaxNodeCount = 300;

// VMs that are interchangeable, or one affinity group.
struct VmClass {
  Resources size;
  int starts_per_element = 1;
  const ResolvedRule* rule = nullptr;
  std::int64_t element_count = 0;
};

std::vector<VmClass> classify_vms(const ClusterState& state, const std::vector<VmId>& vms) {
  const RuleSet& rule_set = state.get_rule_set();
  std::map<std::pair<std::int64_t, Resources>, VmClass> classes;
  for (const VmId id : vms) {
    const Resources size = state.find_vm(id)->get_size();
    const ResolvedRule* rule =
        rule_set.has_rules(id) ? &rule_set.rules[rule_set.get_rule_indexes(id).front()] : nullptr;
    const Rule::Kind kind = rule != nullptr ? rule->definition.kind() : Rule::START_AFTER;
    if (kind == Rule::START_AFTER || kind == Rule::PREFERRED_LOCATION) {
      ++classes.try_emplace({-1, size}, size).first->second.element_count;
    } else if (kind != Rule::AFFINITY) {
      ++classes.try_emplace({rule - rule_set.rules.data(), size}, size, 1, rule)
            .first->second.element_count;
    } else {
      VmClass& group =
          classes.try_emplace({rule - rule_set.rules.data(), {}}, Resources{}, 0, rule, 1)
              .first->second;
      group.size += size;
      ++group.starts_per_element;
    }
  }
  std::vector<VmClass> result;
  result.reserve(classes.size());
  for (const auto& [key, vm_class] : classes) {
    result.push_back(vm_class);
  }
  return result;
}

std::string get_domain(const ResolvedRule& rule, const Host& host) {
  return rule.definition.kind() == Rule::RACK_ANTI_AFFINITY ? host.spec->rack() : host.get_name();
}

// Considers the VMs of `rule` that still run.
bool permits_host(const ClusterState& state, const ResolvedRule& rule, const Host& host) {
  if (rule.definition.kind() == Rule::REQUIRED_LOCATION) {
    return std::ranges::count(rule.definition.racks(), host.spec->rack()) != 0;
  }
  return std::ranges::all_of(rule.vms, [&](VmId id) {
    const Host* other = state.find_host(state.find_vm(id)->host);
    return other == nullptr || (get_domain(rule, *other) == get_domain(rule, host)) ==
                                   (rule.definition.kind() == Rule::AFFINITY);
  });
}

}  // namespace

std::optional<bool> decide_placement(const ClusterState& state, const std::vector<VmId>& vms,
                                     std::optional<double> max_starts_per_vcpu) {
  const std::vector<VmClass> classes = classify_vms(state, vms);
  IntegerProgram program;
  std::vector<LinearSum> negated_counts(classes.size());
  std::map<std::pair<std::string, std::string>, LinearSum> counts_by_rule_and_domain;
  for (const Host& host : state.get_hosts()) {
    const Resources free =
        host.state == HostState::kOnline ? host.get_free_resources() : Resources{};
    LinearSum memory;
    LinearSum vcpus;
    LinearSum starts;
    for (std::size_t index = 0; index < classes.size(); ++index) {
      const auto& [size, starts_per_element, rule, element_count] = classes[index];
      if (!size.fits_in(free) || (rule != nullptr && !permits_host(state, *rule, host))) {
        continue;
      }
      const int column = program.add_variable(
          std::min({element_count, free.memory_mib / size.memory_mib, free.vcpus / size.vcpus}));
      negated_counts[index].add_term(column, -1);
      memory.add_term(column, size.memory_mib / 1024);
      vcpus.add_term(column, size.vcpus);
      starts.add_term(column, starts_per_element);
      if (rule != nullptr && rule->definition.kind() != Rule::REQUIRED_LOCATION) {
        counts_by_rule_and_domain[{rule->definition.name(), get_domain(*rule, host)}].add_term(
            column, 1);
      }
    }
    program.limit_sum(memory, free.memory_mib / 1024);
    program.limit_sum(vcpus, free.vcpus);
    if (max_starts_per_vcpu) {
      program.limit_sum(starts,
                        static_cast<std::int64_t>(*max_starts_per_vcpu *
                                                  static_cast<double>(host.capacity.vcpus)));
    }
  }
  for (std::size_t index = 0; index < classes.size(); ++index) {
    if (negated_counts[index].columns.empty()) {
      return false;
    }
    program.limit_sum(negated_counts[index], -classes[index].element_count);
  }
  for (const auto& [key, count] : counts_by_rule_and_domain) {
    program.limit_sum(count, 1);
  }
  return program.decide_feasibility(kMaxNodeCount);
}

}  // namespace qfence

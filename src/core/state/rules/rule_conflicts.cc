#include "core/state/rules/rule_conflicts.h"

#include <algorithm>
#include <map>

#include "core/state/rules/rule_analyzer.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

using cluster_pb::Rule;

class ConflictChecker {
 public:
  ConflictChecker(const ClusterState& state, const RuleSet& rule_set)
      : state_(state), rule_set_(rule_set), analyzer_(state, rule_set) {}

  Status check_vm(VmId vm) {
    if (const std::size_t size = rule_set_.get_affinity_group(vm).size();
        size > kMaxRulePeerCount) {
      return make_error(ErrorCode::kTooLarge, "affinity rules {} join {} VMs; the limit is {}",
                        analyzer_.join_names(analyzer_.collect_rules(vm, Rule::AFFINITY)), size,
                        kMaxRulePeerCount);
    }
    if (analyzer_.get_permitted_hosts(vm).empty()) {
      return make_error(ErrorCode::kConflict,
                        "rules {} contradict each other: no host is left for VM {}",
                        analyzer_.join_names(analyzer_.collect_location_rules(vm)), get_name(vm));
    }
    for (const Rule::Kind kind : {Rule::HOST_ANTI_AFFINITY, Rule::RACK_ANTI_AFFINITY}) {
      for (const std::uint32_t rule_index : analyzer_.collect_rules(vm, kind)) {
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

  Status check_groups_are_distinct(const ResolvedRule& rule) const {
    std::map<VmId, VmId> members_by_group;
    for (const VmId vm : rule.vms) {
      const auto [other, is_new] =
          members_by_group.emplace(rule_set_.get_group_representative(vm), vm);
      if (!is_new) {
        return make_error(
            ErrorCode::kConflict,
            "rule {} separates VMs {} and {}, which affinity rules {} keep on one host",
            rule.definition.name(), get_name(other->second), get_name(vm),
            analyzer_.join_names(analyzer_.collect_rules(vm, Rule::AFFINITY)));
      }
    }
    return {};
  }

  Status check_domains_suffice(const ResolvedRule& rule) {
    const bool is_by_rack = rule.definition.kind() == Rule::RACK_ANTI_AFFINITY;
    if (const auto location_rules = analyzer_.find_domain_shortage(rule.vms, is_by_rack)) {
      return make_error(
          ErrorCode::kConflict, "rule {} needs {} different {}, but {} fewer",
          rule.definition.name(), rule.vms.size(), is_by_rack ? "racks" : "hosts",
          location_rules->empty()
              ? "the cluster has"
              : fmt::format("rules {} permit", analyzer_.join_names(*location_rules)));
    }
    return {};
  }

  const ClusterState& state_;
  const RuleSet& rule_set_;
  RuleAnalyzer analyzer_;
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
  // A changed rule may keep a rack whose last host was removed.
  const ResolvedRule* stored = state.get_rule_set().find_rule(rule.name());
  const bool is_replacement =
      state.has_feature_version(2) && stored != nullptr && &stored->definition != &rule;
  for (const std::string& rack : rule.racks()) {
    if (!(is_replacement && std::ranges::count(stored->definition.racks(), rack) != 0) &&
        std::ranges::none_of(state.get_hosts(),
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
      // A preference or an order excludes no host, so it cannot be part of a contradiction.
      if (state.has_feature_version(1) &&
          (is_spread_rule(rule.definition) || rule.definition.kind() == Rule::PREFERRED_LOCATION ||
           rule.definition.kind() == Rule::START_AFTER)) {
        continue;
      }
      for (const VmId vm : rule.vms) {
        affected_vms.insert(rule_set.get_group_representative(vm));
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

#include <algorithm>
#include <iterator>
#include <map>
#include <ranges>
#include <set>

#include "base/instrumentation.h"
#include "base/text.h"
#include "core/state/commands/handlers.h"
#include "core/state/rules/constraints.h"
#include "core/state/rules/rule_conflicts.h"
#include "core/state/validation.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

using cluster_pb::Rule;
using RulesByName = std::map<std::string, Rule>;

RulesByName copy_rules(const ClusterState& state) {
  RulesByName rules;
  for (const ResolvedRule& rule : state.get_rule_set().rules) {
    rules.emplace_hint(rules.end(), rule.definition.name(), rule.definition);
  }
  return rules;
}

// Whether no other host could run `vm`, or none in another rack if a rule separates it by rack.
bool is_pinned(const ClusterState& state, const Vm& vm) {
  const RuleSet& rule_set = state.get_rule_set();
  const auto has_rule = [&](Rule::Kind kind) {
    return std::ranges::any_of(rule_set.get_rule_indexes(vm.id), [&](std::uint32_t index) {
      return rule_set.rules[index].definition.kind() == kind;
    });
  };
  const bool is_by_rack = has_rule(Rule::RACK_ANTI_AFFINITY);
  const Host* current = state.find_host(vm.host);
  if (current == nullptr ||
      !(is_by_rack || has_rule(Rule::HOST_ANTI_AFFINITY) || has_rule(Rule::AFFINITY))) {
    return false;
  }
  const HostRequirements requirements = get_host_requirements(state, vm);
  return std::ranges::none_of(state.get_hosts(), [&](const Host& host) {
    return (is_by_rack ? host.spec->rack() != current->spec->rack() : host.id != vm.host) &&
           !find_ineligibility(state, requirements, host);
  });
}

// Marks those of `ids` that must move, and releases the reservations that the rules forbid. Of two
// VMs in conflict, one that has a reservation or must move anyway yields, then one that is not
// pinned, and otherwise the one of lower priority.
void reconcile_placements(Transaction& transaction, std::vector<VmId> ids) {
  const ClusterState& state = transaction.get_state();
  std::erase_if(ids, [&](VmId id) { return !state.find_vm(id)->get_assigned_host().is_set(); });
  VmIdSet pinned_vms;
  for (const VmId id : ids) {
    pinned_vms.set_membership(id,
                              state.has_feature_version(2) && is_pinned(state, *state.find_vm(id)));
  }
  std::vector<std::tuple<bool, bool, std::uint32_t, VmId>> ranks;
  for (const VmId id : ids) {
    const Vm& vm = *state.find_vm(id);
    const bool can_move = !pinned_vms.contains(id);
    ranks.emplace_back(
        state.has_feature_version(2) && (vm.target_host.is_set() || (vm.is_misplaced && can_move)),
        can_move, kMaxPriority - vm.spec->priority(), id);
  }
  std::ranges::sort(ranks);
  PlacementAssumptions assumptions{.departing_vms = {ids.begin(), ids.end()}};
  for (const VmId id : std::views::elements<3>(ranks)) {
    const Vm& current = *state.find_vm(id);
    const RuleFilter filter(state, current, assumptions);
    const auto is_forbidden = [&](HostId host) {
      return host.is_set() && filter.find_violated_rule(*state.find_host(host)) != nullptr;
    };
    const bool is_misplaced = is_forbidden(current.host);
    const bool is_target_forbidden = is_forbidden(current.target_host);
    if (!is_misplaced || pinned_vms.contains(id) ||
        (current.target_host.is_set() && !is_target_forbidden)) {
      assumptions.departing_vms.erase(id);
    }
    if (is_misplaced != current.is_misplaced || is_target_forbidden) {
      transaction.update_vm(id, [&](Vm& vm) {
        vm.is_misplaced = is_misplaced;
        if (is_target_forbidden) {
          release_target(vm);
        }
      });
    }
  }
}

void reconcile_all_placements(Transaction& transaction) {
  VmIdSet ids = transaction.get_data().misplaced_vm_ids;
  for (const ResolvedRule& rule : transaction.get_state().get_rule_set().rules) {
    for (const VmId id : rule.vms) {
      ids.set_membership(id, true);
    }
  }
  reconcile_placements(transaction, ids.list_ids());
}

// Whether the moves of the VM's affinity group have ended, some by failing, on different hosts.
bool is_group_split(const ClusterState& state, VmId id) {
  std::set<HostId> hosts;
  for (const VmId member_id : state.get_rule_set().get_affinity_group(id)) {
    const Vm& member = *state.find_vm(member_id);
    if (member.host.is_set() && member.target_host.is_set()) {
      return false;
    }
    if (member.get_final_host().is_set() && !member.is_misplaced) {
      hosts.insert(member.get_final_host());
    }
  }
  return hosts.size() > 1;
}

Status install_rules(Transaction& transaction, RulesByName rules,
                     std::set<std::string> changed_names) {
  std::vector<Rule> definitions;
  definitions.reserve(rules.size());
  for (auto& [name, rule] : rules) {
    definitions.push_back(std::move(rule));
  }
  StateData& data = transaction.get_data();
  Result<RuleSet> rule_set = build_rule_set(data, std::move(definitions));
  QFENCE_RETURN_IF_ERROR(rule_set);
  // A rule that has gained a VM through a tag is checked like a changed one.
  bool has_membership_changed = false;
  for (const ResolvedRule& rule : rule_set->rules) {
    const ResolvedRule* stored = data.rule_set->find_rule(rule.definition.name());
    if (!rule.definition.tags().empty() && stored != nullptr && stored->vms != rule.vms &&
        !changed_names.contains(rule.definition.name())) {
      has_membership_changed = true;
      if (!std::ranges::includes(stored->vms, rule.vms)) {
        changed_names.insert(rule.definition.name());
      }
    }
  }
  QFENCE_RETURN_IF_ERROR(check_rule_conflicts(transaction.get_state(), *rule_set, changed_names));
  data.rule_set = {};  // Avoids a copy of the previous rule set.
  data.rule_set.get_mutable() = std::move(*rule_set);
  if (has_membership_changed) {
    reconcile_all_placements(transaction);
  }
  return {};
}

void erase_names(google::protobuf::RepeatedPtrField<std::string>& names,
                 const std::set<std::string>& erased_names) {
  const auto is_erased = [&](const std::string& name) { return erased_names.contains(name); };
  names.erase(std::remove_if(names.begin(), names.end(), is_erased), names.end());
}

}  // namespace

void reconcile_after_moves(Transaction& transaction) {
  const ClusterState& state = transaction.get_state();
  const std::vector<VmId>& changed_vms = transaction.get_result().changed_vms;
  const auto has_rules = [&](VmId id) { return state.get_rule_set().has_rules(id); };
  if (std::ranges::none_of(changed_vms, has_rules)) {
    return;
  }
  if (std::ranges::any_of(changed_vms, [&](VmId id) { return is_group_split(state, id); })) {
    QFENCE_PROBE("affinity_group_split_by_partial_move");
    reconcile_all_placements(transaction);
  } else {
    reconcile_placements(transaction, state.get_data().misplaced_vm_ids.list_ids());
  }
}

Status merge_rules(Transaction& transaction, const std::vector<Rule>& rules, bool is_create_only) {
  RulesByName merged = copy_rules(transaction.get_state());
  std::set<std::string> names;
  std::set<std::string> changed_names;
  for (const Rule& rule : rules) {
    QFENCE_RETURN_IF_ERROR(validate_rule(rule));
    if (!names.insert(rule.name()).second) {
      return make_error(ErrorCode::kInvalidArgument, "rule {} is defined twice", rule.name());
    }
    if (is_create_only && merged.contains(rule.name())) {
      return make_error(ErrorCode::kConflict, "rule {} already exists", rule.name());
    }
    if (Rule& stored = merged[rule.name()];
        stored.SerializeAsString() != rule.SerializeAsString()) {
      stored = rule;
      changed_names.insert(rule.name());
    }
    if (merged.size() > kMaxRuleCount) {
      return make_error(ErrorCode::kTooLarge, "cannot add rule {}: the limit is {} rules",
                        rule.name(), kMaxRuleCount);
    }
  }
  QFENCE_RETURN_IF_ERROR(install_rules(transaction, std::move(merged), changed_names));
  for (const std::string& name : changed_names) {
    transaction.emit_event(ClusterEventKind::kRulesChanged, "set rule " + name);
  }
  if (!changed_names.empty()) {
    reconcile_all_placements(transaction);
  }
  return {};
}

Status remove_vms_from_rules(Transaction& transaction, const std::vector<VmId>& ids) {
  const ClusterState& state = transaction.get_state();
  const RuleSet& rule_set = state.get_rule_set();
  std::set<std::string> names;
  for (const VmId id : ids) {
    if (rule_set.has_rules(id) || rule_set.inherited_priorities.contains(id)) {
      names.insert(state.find_vm(id)->get_name());
    }
  }
  if (names.empty()) {
    return {};
  }
  RulesByName remaining;
  for (auto& [name, rule] : copy_rules(state)) {
    erase_names(*rule.mutable_vms(), names);
    erase_names(*rule.mutable_after(), names);
    if (validate_rule(rule)) {  // A rule with too few VMs left is dropped.
      remaining.emplace(name, std::move(rule));
    }
  }
  QFENCE_RETURN_IF_ERROR(install_rules(transaction, std::move(remaining), {}));
  for (const std::string& name : names) {
    transaction.emit_event(ClusterEventKind::kRulesChanged, "removed VM " + name);
  }
  reconcile_all_placements(transaction);
  return {};
}

Status recheck_location_rules(Transaction& transaction, const ClusterState& previous_state) {
  const ClusterState& state = transaction.get_state();
  std::set<std::string> names;
  for (const ResolvedRule& rule : state.get_rule_set().rules) {
    if (!rule.definition.racks().empty() || !rule.definition.labels().empty() ||
        rule.definition.kind() == Rule::RACK_ANTI_AFFINITY) {
      names.insert(rule.definition.name());
    }
  }
  Status status = check_rule_conflicts(state, state.get_rule_set(), names);
  if (!status && state.has_feature_version(2)) {
    // The removal of a host may have broken a rule already.
    std::erase_if(names, [&](const std::string& name) {
      return !check_rule_conflicts(previous_state, previous_state.get_rule_set(), {name});
    });
    status = check_rule_conflicts(state, state.get_rule_set(), names);
  }
  if (!status) {
    return make_error(ErrorCode::kConflict, "the new rack or labels would break a rule: {}",
                      status.error().message);
  }
  reconcile_all_placements(transaction);
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::SetRule& command) {
  return merge_rules(transaction, {command.rule()}, false);
}

Status apply_command(Transaction& transaction, const cluster_pb::RemoveRule& command) {
  RulesByName rules = copy_rules(transaction.get_state());
  if (rules.erase(command.name()) == 0) {
    return make_error(ErrorCode::kNotFound, "rule \"{}\" does not exist",
                      sanitize_text(command.name(), kMaxNameLength));
  }
  QFENCE_RETURN_IF_ERROR(install_rules(transaction, std::move(rules), {}));
  transaction.emit_event(ClusterEventKind::kRulesChanged, "removed rule " + command.name());
  reconcile_all_placements(transaction);
  return {};
}

}  // namespace qfence

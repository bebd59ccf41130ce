#include "cli/placement_progress.h"

#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>

#include "base/os/clock.h"
#include "base/text.h"
#include "cli/move_outcomes.h"
#include "cli/text_format.h"
#include "cli/vm_progress.h"
#include "formats/json/proto_json.h"

namespace qfence::cli {
namespace {

using cluster_pb::Rule;

struct StoredRule {
  Rule definition;
  std::set<std::string> vm_names;
  std::size_t hash = 0;
};

bool is_peer_rule(const Rule& rule) {
  return rule.kind() == Rule::HOST_ANTI_AFFINITY || rule.kind() == Rule::RACK_ANTI_AFFINITY ||
         rule.kind() == Rule::AFFINITY;
}

Result<std::vector<StoredRule>> fetch_stored_rules(Invocation& invocation) {
  const Result<Json> response = invocation.fetch_json({.target = "/v1/rules"});
  QFENCE_RETURN_IF_ERROR(response);
  std::vector<StoredRule> rules;
  for (const Json& element : response->value("rules", Json::array())) {
    StoredRule& rule = rules.emplace_back();
    QFENCE_RETURN_IF_ERROR(convert_from_json(element, rule.definition));
    rule.vm_names.insert(rule.definition.vms().begin(), rule.definition.vms().end());
    rule.hash = std::hash<std::string>()(dump_json(element));
  }
  return rules;
}

bool is_rule_member(const StoredRule& stored, const Json& vm) {
  const Rule& rule = stored.definition;
  return stored.vm_names.contains(vm.at("name")) ||
         (!rule.tags().empty() &&
          has_common_name(rule.tags(), vm.value("tags", std::vector<std::string>())));
}

// Whether `stored` can be the reason why `vm` must move, or has left its host.
bool can_displace_vm(const StoredRule& stored, const Json& vm) {
  const Rule& rule = stored.definition;
  if (!is_rule_member(stored, vm)) {
    return false;
  }
  const bool is_on_listed_host =
      vm.contains("misplaced") &&
      (std::ranges::count(rule.hosts(), format_value(vm.at("host"))) > 0 ||
       std::ranges::count(rule.racks(), format_value(vm.value("rack", Json()))) > 0);
  return is_peer_rule(rule) ||
         (rule.kind() == Rule::REQUIRED_LOCATION && (!is_on_listed_host || !rule.labels().empty()));
}

// A VM's violated_rules omits an affinity rule if the members on other hosts are misplaced too.
bool has_member_on_other_host(const StoredRule& rule, const Json& vm, const Json& vms) {
  return std::ranges::any_of(vms, [&](const Json& other) {
    return !other.at("host").is_null() && other.at("host") != vm.at("host") &&
           is_rule_member(rule, other);
  });
}

class PlacementProbe {
 public:
  PlacementProbe(const Json& response, RulePredicate is_affected, std::set<std::string> rule_names)
      : is_affected_(std::move(is_affected)),
        rule_names_(std::move(rule_names)),
        includes_transitions_(response.contains("replayed")) {
    for (const Json& name : response.value("moved", Json::array())) {
      vm_names_.try_emplace(name.get<std::string>());
    }
  }

  Result<Progress> operator()(Invocation& invocation) {
    const Result<Json> list = invocation.fetch_json({.target = "/v1/vms"});
    QFENCE_RETURN_IF_ERROR(list);
    // The rules are read last, so they show each reversal that the VMs show.
    const Result<std::vector<StoredRule>> rules = fetch_stored_rules(invocation);
    QFENCE_RETURN_IF_ERROR(rules);
    QFENCE_RETURN_IF_ERROR(check_rules_exist(*rules));
    std::vector<std::string> misplaced_vms;
    bool is_any_moving = false;
    for (const Json& vm : list->at("vms")) {
      const std::string name = vm.at("name");
      const bool is_misplaced = vm.contains("misplaced");
      if ((is_misplaced || (includes_transitions_ && is_in_transition(vm))) &&
          !vm_names_.contains(name) && is_displaced_by_change(vm, list->at("vms"), *rules)) {
        vm_names_.try_emplace(name);
      }
      if (is_misplaced && vm_names_.contains(name)) {
        misplaced_vms.push_back(describe_vm(vm));
        if (!violations_.contains(name)) {
          violations_.emplace(name, make_placement(vm, *rules));
        }
      } else {
        QFENCE_RETURN_IF_ERROR(resolve_violation(vm, *rules));
      }
      is_any_moving |= is_in_transition(vm);
    }
    includes_transitions_ = false;
    if (misplaced_vms.empty()) {
      return vm_names_.empty() ? Progress{true, "no VM has to move"}
                               : assess_vms(invocation, list->at("vms"), vm_names_);
    }
    const std::string count = format_count(misplaced_vms.size(), "VM");
    if (is_any_moving || !progress_time_) {
      progress_time_ = read_monotonic_time();
    } else if (to_milliseconds(read_monotonic_time() - *progress_time_) > kQueueTimeoutMs) {
      return make_error(ErrorCode::kConflict, "{} cannot move; {}", count, misplaced_vms.front());
    }
    return Progress{false, count + " left to move"};
  }

  bool is_moved(const std::string& vm_name) const { return vm_names_.contains(vm_name); }

 private:
  // A VM's host, and the rules that can displace it from there.
  struct Placement {
    Json host;
    std::set<std::size_t> rule_hashes;
    bool has_peer_rule = false;
  };

  static Placement make_placement(const Json& vm, const std::vector<StoredRule>& rules) {
    Placement placement{.host = vm.at("host")};
    for (const StoredRule& rule : rules) {
      if (can_displace_vm(rule, vm)) {
        placement.rule_hashes.insert(rule.hash);
        placement.has_peer_rule |= is_peer_rule(rule.definition);
      }
    }
    return placement;
  }

  Status check_rules_exist(const std::vector<StoredRule>& rules) const {
    std::set<std::string> absent_names = rule_names_;
    for (const StoredRule& rule : rules) {
      absent_names.erase(rule.definition.name());
    }
    if (!absent_names.empty()) {
      return make_error(ErrorCode::kConflict, "another request has removed rule {}",
                        *absent_names.begin());
    }
    return {};
  }

  bool is_displaced_by_change(const Json& vm, const Json& vms,
                              const std::vector<StoredRule>& rules) const {
    // A VM that has begun to move may violate none.
    const auto violated_rules = vm.value("violated_rules", std::set<std::string>());
    // The members of an affinity group inherit each other's rules.
    const bool violates_group_rule = std::ranges::any_of(rules, [&](const StoredRule& rule) {
      return violated_rules.contains(rule.definition.name()) &&
             (rule.definition.kind() == Rule::AFFINITY || !is_rule_member(rule, vm));
    });
    return std::ranges::any_of(rules, [&](const StoredRule& rule) {
      const std::string& name = rule.definition.name();
      const auto may_be_violated = [&] {
        return violated_rules.empty() || violated_rules.contains(name) ||
               (rule.definition.kind() == Rule::AFFINITY &&
                (violates_group_rule || has_member_on_other_host(rule, vm, vms)));
      };
      return can_displace_vm(rule, vm) &&
             (rule_names_.contains(name) || (is_affected_ && is_affected_(vm, rule.definition))) &&
             may_be_violated();
    });
  }

  // A violation ends without the VM's move only if a peer has moved, or by another request.
  Status resolve_violation(const Json& vm, const std::vector<StoredRule>& rules) {
    const auto violation = violations_.extract(vm.at("name").get<std::string>());
    if (!violation || vm.at("host") != violation.mapped().host || vm.at("state") != "running") {
      return {};
    }
    const Placement current = make_placement(vm, rules);
    if (current.has_peer_rule &&
        std::ranges::includes(current.rule_hashes, violation.mapped().rule_hashes)) {
      return {};
    }
    return make_error(ErrorCode::kConflict, "another request has cancelled a move: {}",
                      describe_vm(vm));
  }

  RulePredicate is_affected_;
  std::set<std::string> rule_names_;
  // A replayed response lists no VM, and one that has left its host is no longer misplaced.
  bool includes_transitions_;
  EnabledByName vm_names_;
  std::map<std::string, Placement> violations_;  // By VM name, as first observed.
  std::optional<MonotonicTime> progress_time_;
};

}  // namespace

ProgressProbe make_placement_probe(const Json& response, RulePredicate is_affected,
                                   std::set<std::string> rule_names) {
  const auto probe =
      std::make_shared<PlacementProbe>(response, std::move(is_affected), std::move(rule_names));
  return add_live_migration_check([probe](Invocation& invocation) { return (*probe)(invocation); },
                                  response, std::bind_front(&PlacementProbe::is_moved, probe));
}

}  // namespace qfence::cli

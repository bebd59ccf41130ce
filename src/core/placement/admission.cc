#include "core/placement/admission.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "core/placement/drain_check.h"
#include "core/placement/headroom_loss.h"
#include "core/placement/queue.h"
#include "core/placement/rule_satisfiability.h"
#include "core/placement/speculation.h"
#include "core/placement/vm_constraint_cache.h"
#include "core/state/rules/eligibility.h"

namespace qfence {
namespace {

using cluster_pb::Command;

constexpr std::size_t kMaxBlockedVmWarningCount = 10;

// The states without and with a command, once the planner has acted.
struct Outcome {
  ClusterState before;  // Read it with settle_before().
  ClusterState after;
  std::vector<VmId> changed_vms;
  bool is_before_settled = false;

  const ClusterState& settle_before(const HostHealth& health) {
    if (!std::exchange(is_before_settled, true)) {
      settle_placements(before, health);
    }
    return before;
  }
  std::optional<std::string> describe_loss(const HostHealth& health, VmConstraintCache& cache) {
    return describe_lost_headroom(std::bind_front(&Outcome::settle_before, this, std::cref(health)),
                                  after, health, cache);
  }
};

bool is_dependency(const ClusterState& state, VmId id) {
  return state.get_rule_set().inherited_priorities.contains(id);
}

bool is_bulk_disable(const Command& command) {
  return command.change_vms().action() == cluster_pb::ChangeVms::DISABLE;
}

// Empty if the command would be refused or change nothing.
std::optional<Outcome> predict_outcome(const ClusterState& state, const HostHealth& health,
                                       Command command) {
  if (!can_reduce_headroom(state, command) || !prepare_request(state, health, command)) {
    return std::nullopt;
  }
  Outcome outcome{state, state};
  if (state.are_vms_stopped()) {  // Their capacity is not free.
    Command start;
    start.mutable_start_vms();
    outcome.before.apply_speculatively(std::move(start), health.get_time_ms(state));
    settle_placements(outcome.before, health);
    outcome.after = outcome.before;
  }
  if (command.has_undrain_host()) {  // Only the return of the VMs is judged.
    Command without_return = command;
    without_return.mutable_undrain_host()->clear_restore();
    outcome.before.apply_speculatively(std::move(without_return), health.get_time_ms(state));
  }
  const bool only_stops_vms = command.has_disable_vm() || is_bulk_disable(command);
  ApplyResult result =
      outcome.after.apply_speculatively(std::move(command), health.get_time_ms(state));
  if ((result.events.empty() && result.changed_vms.empty()) ||
      (only_stops_vms && !has_lost_dependency(state, outcome.after))) {
    return std::nullopt;
  }
  outcome.changed_vms = std::exchange(result, {}).changed_vms;  // Also frees the events.
  settle_placements(outcome.after, health);
  return outcome;
}

// A VM that is stopped, or runs with its previous size, would fail only at its next start.
bool exceeds_every_host(const ClusterState& state, const Vm& vm) {
  return std::ranges::none_of(state.get_hosts(), [size = vm.get_latest_size()](const Host& host) {
    return size.fits_in(host.capacity);
  });
}

std::string describe_missing_host(const ClusterState& state, const HostHealth& health,
                                  const Vm& vm) {
  if (const Resources size = vm.get_latest_size(); exceeds_every_host(state, vm)) {
    return fmt::format("VM {} fits no host, even an empty one: it needs memory_mib={} and vcpus={}",
                       vm.get_name(), size.memory_mib, size.vcpus);
  }
  return fmt::format("VM {} {}: {}", vm.get_name(),
                     vm.state == VmState::kQueued ? "stays queued" : "cannot move",
                     explain_vm_state(state, health, vm));
}

std::vector<VmId> list_blocked_vms(const ClusterState& state, const HostHealth& health) {
  std::vector<VmId> ids = compute_plan(state, health, health.get_time_ms(state)).blocked_vms;
  std::ranges::sort(ids);
  return ids;
}

// One warning for the command's VMs that get no host, and one for each of the first VMs that it
// tells to leave their host although they cannot.
void add_placement_warnings(Outcome& outcome, const HostHealth& health, Warnings& warnings) {
  const ClusterState& state = outcome.after;
  std::vector<VmId> ids = outcome.changed_vms;
  std::erase_if(ids, [&](VmId id) {
    const Vm* vm = state.find_vm(id);
    return vm == nullptr || !(vm->state == VmState::kQueued || exceeds_every_host(state, *vm));
  });
  if (!ids.empty()) {
    const std::string text = describe_missing_host(state, health, *state.find_vm(ids.front()));
    warnings.push_back(
        ids.size() > 1 ? fmt::format("{} VMs have no suitable host; {}", ids.size(), text) : text);
  }
  std::vector<VmId> blocked_vms;
  std::ranges::set_difference(list_blocked_vms(state, health),
                              list_blocked_vms(outcome.settle_before(health), health),
                              std::back_inserter(blocked_vms));
  for (const VmId id : blocked_vms | std::views::take(kMaxBlockedVmWarningCount)) {
    warnings.push_back(describe_missing_host(state, health, *state.find_vm(id)));
  }
  if (blocked_vms.size() > kMaxBlockedVmWarningCount) {
    warnings.push_back(
        fmt::format("{} further VMs cannot move", blocked_vms.size() - kMaxBlockedVmWarningCount));
  }
}

bool changes_hosts(const Command& command) {
  return command.has_set_host() || !command.apply_vms().hosts().empty();
}

// Whether the command can change a rule, a rule's VMs, or the hosts that the rules permit.
bool can_change_rules(const ClusterState& state, const Command& command) {
  if (command.has_set_rule() || !command.apply_vms().rules().empty()) {
    return true;
  }
  std::set<std::string_view> added_tags(command.change_vms().add_tags().begin(),
                                        command.change_vms().add_tags().end());
  added_tags.insert(command.change_vms().fields().tags().begin(),
                    command.change_vms().fields().tags().end());
  for (const cluster_pb::VmSpec& spec : command.apply_vms().vms()) {
    if (std::ranges::none_of(spec.tags(), [&](const std::string& tag) {
          return state.get_rule_set().tags.contains(tag);
        })) {
      continue;
    }
    if (const Vm* vm = state.find_vm(spec.name());
        vm == nullptr || !std::ranges::equal(vm->get_latest_spec().tags(), spec.tags())) {
      added_tags.insert(spec.tags().begin(), spec.tags().end());
    }
  }
  return (changes_hosts(command) || !added_tags.empty()) &&
         std::ranges::any_of(state.get_rule_set().rules, [&](const ResolvedRule& rule) {
           return (changes_hosts(command) && is_anti_affinity_rule(rule.definition)) ||
                  (!is_spread_rule(rule.definition) &&
                   std::ranges::any_of(rule.definition.tags(), [&](const std::string& tag) {
                     return added_tags.contains(tag);
                   }));
         });
}

// The rules of `after` that are new or differ, or have gained a VM.
std::set<std::string> collect_changed_rule_names(const ClusterState& before,
                                                 const ClusterState& after) {
  std::set<std::string> names;
  for (const ResolvedRule& rule : after.get_rule_set().rules) {
    const ResolvedRule* stored = before.get_rule_set().find_rule(rule.definition.name());
    if (stored == nullptr ||
        stored->definition.SerializeAsString() != rule.definition.SerializeAsString() ||
        (stored->vms != rule.vms && !std::ranges::includes(stored->vms, rule.vms))) {
      names.insert(rule.definition.name());
    }
  }
  return names;
}

Status check_all_rules(const ClusterState& state) {
  std::set<std::string> names;
  for (const ResolvedRule& rule : state.get_rule_set().rules) {
    names.insert(rule.definition.name());
  }
  return check_rule_satisfiability(state, names);
}

Status check_rules(const ClusterState& state, const Command& command) {
  if (!can_change_rules(state, command)) {
    return {};
  }
  ClusterState after = state;
  if (!after.apply_speculatively(command, state.get_cluster_time_ms()).status) {
    return {};
  }
  QFENCE_RETURN_IF_ERROR(
      check_rule_satisfiability(after, collect_changed_rule_names(state, after)));
  const Status status = changes_hosts(command) ? check_all_rules(after) : Status();
  // A contradiction that exists already does not prevent the change of a host.
  return !status && check_all_rules(state) ? status : Status();
}

}  // namespace

// A command that only frees capacity is harmless, although a queued VM may then take it.
bool can_reduce_headroom(const ClusterState& state, const Command& command) {
  const auto test_vm = [&](const std::string& name, const auto& predicate) {
    const Vm* vm = state.find_vm(name);
    return vm != nullptr && std::invoke(predicate, *vm);
  };
  switch (command.kind_case()) {
    case Command::kEnableVm:
      return test_vm(command.enable_vm().vm(), std::not_fn(&Vm::is_active));
    case Command::kRelocateVm:
      return test_vm(command.relocate_vm().vm(), &Vm::is_active);
    case Command::kMigrateVm:
      return test_vm(command.migrate_vm().vm(), &Vm::is_active);
    case Command::kDisableVm:
      return test_vm(command.disable_vm().vm(),
                     [&](const Vm& vm) { return is_dependency(state, vm.id); });
    case Command::kRestartVm:  // It is harmless if the VM keeps its definition and its host.
      return test_vm(command.restart_vm().vm(), [&](const Vm& vm) {
        return vm.host.is_set() && (vm.pending_spec || state.get_rule_set().has_rules(vm.id) ||
                                    find_ineligibility(state, get_host_requirements(state, vm),
                                                       *state.find_host(vm.host)));
      });
    case Command::kChangeVms:
      return is_bulk_disable(command)
                 ? !state.get_rule_set().inherited_priorities.empty()
                 : command.change_vms().action() != cluster_pb::ChangeVms::REMOVE;
    case Command::kUndrainHost:
      return command.undrain_host().restore();
    case Command::kChangeRoll:
      return command.change_roll().action() == cluster_pb::ChangeRoll::DRAIN;
    case Command::kRebalance:
      return command.rebalance().mode() != cluster_pb::Rebalance::OFF;
    case Command::kUpdateSettings:  // Only these settings change which VMs get a host.
      return command.update_settings().settings().preemption() ||
             command.update_settings().settings().max_migrations_per_cluster() > 0;
    case Command::kStartVms:  // It only returns to the earlier load.
    case Command::kStopVms:
    case Command::kStartRoll:
    case Command::kRemoveVm:
    case Command::kReleaseVm:
    case Command::kRemoveRule:
    case Command::kAddHost:
    case Command::kRemoveHost:
    case Command::kConfirmPoweredOff:
    case Command::kExpectDisk:
    case Command::kSetLease:
    case Command::kSetRack:
    case Command::kHoldHosts:
    case Command::kEndHold:
    case Command::kDisarm:
    case Command::kArm:
    case Command::kCreateApiToken:
    case Command::kRemoveApiToken:
    case Command::kCreateJoinToken:
    case Command::kSetHostCredentials:
    case Command::kSetClusterCredentials:
    case Command::kSetWebhook:
    case Command::kRemoveWebhook:
    case Command::kTestWebhook:
    case Command::kRecordNotification:
    case Command::kRecordRefusal:
      return false;
    default:
      return true;
  }
}

bool has_free_capacity(const ClusterState& state, const cluster_pb::VmSpec& spec) {
  return std::ranges::any_of(state.get_hosts(), [&](const Host& host) {
    return host.accepts_vms() && get_spec_size(spec).fits_in(host.get_free_resources());
  });
}

bool is_admission_check_needed(const ClusterState& state, const Command& command) {
  return can_change_rules(state, command) || is_drain_check_needed(state, command) ||
         (state.get_settings().admission_control() && can_reduce_headroom(state, command));
}

Status predict_status(ClusterState state, const HostHealth& health, Command command) {
  QFENCE_RETURN_IF_ERROR(prepare_request(state, health, command));
  return state.apply_speculatively(std::move(command), health.get_time_ms(state)).status;
}

Warnings list_request_warnings(const ClusterState& state, const HostHealth& health,
                               const Command& command) {
  Warnings warnings;
  if (std::optional<Outcome> outcome = predict_outcome(state, health, command)) {
    VmConstraintCache cache;
    if (const auto warning = outcome->describe_loss(health, cache)) {
      warnings.push_back(*warning);
    }
    add_placement_warnings(*outcome, health, warnings);
  }
  return warnings;
}

Status check_admission(const ClusterState& state, const HostHealth& health,
                       const Command& command) {
  VmConstraintCache cache;
  return check_admission(state, health, command, cache);
}

Status check_admission(const ClusterState& state, const HostHealth& health, const Command& command,
                       VmConstraintCache& cache) {
  QFENCE_RETURN_IF_ERROR(check_rules(state, command));
  QFENCE_RETURN_IF_ERROR(check_drain(state, health, command));
  const cluster_pb::Settings& settings = command.update_settings().settings();
  if (!state.get_settings().admission_control() ||
      (settings.has_admission_control() && !settings.admission_control())) {
    return {};
  }
  std::optional<Outcome> outcome = predict_outcome(state, health, command);
  if (!outcome) {
    return {};
  }
  if (const auto text = outcome->describe_loss(health, cache)) {
    return make_error(
        ErrorCode::kNoCapacity,
        "refused by admission control: {}; add capacity or set admission_control=false", *text);
  }
  return {};
}

}  // namespace qfence

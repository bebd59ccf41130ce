#include "core/placement/pending_plan.h"

#include <algorithm>
#include <tuple>

#include "base/instrumentation.h"
#include "core/placement/departures.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/rules/constraints.h"

namespace qfence {
namespace {

using cluster_pb::PlanAction;

// Of one validation, which runs on the node's thread. A step compares sizes, and a check evaluates
// rules. A VM that the budget does not reach counts as having no host.
constexpr std::int64_t kValidationSteps = 1'000'000;
constexpr std::int64_t kStepsPerValidationCheck = 250;

// What the planner reads of a host, apart from its free capacity.
auto get_host_condition(const PlanContext& context, const Host& host) {
  return std::tuple(host.state, host.incarnation, host.is_drained, host.is_drain_suspended,
                    host.is_leaving, host.has_storage, host.quarantine_end_ms, host.stable_since_ms,
                    context.is_reachable(host), context.is_usable(host),
                    context.health.service_handover_hosts.contains(host.id));
}

// The queued VMs, and those of the hosts that are about to be fenced.
std::vector<VmId> list_vms_without_host(const PlanContext& context) {
  std::vector<VmId> ids = context.state.list_vm_ids(VmState::kQueued);
  for (const Host& host : context.state.get_hosts()) {
    if (context.is_fence_expected(host)) {
      ids.insert(ids.end(), host.vm_ids->begin(), host.vm_ids->end());
    }
  }
  return ids;
}

bool is_host_needed(const Vm& vm) {
  return vm.state == VmState::kQueued || (vm.is_enabled && vm.spec->ha());
}

bool has_same_version(const ClusterState& earlier, const ClusterState& state, VmId id) {
  const Vm* earlier_vm = earlier.find_vm(id);
  const Vm* vm = state.find_vm(id);
  return earlier_vm == vm ||
         (earlier_vm != nullptr && vm != nullptr && earlier_vm->version == vm->version);
}

// An entry duplicates the incident record of each failed host whose VMs it starts. So consecutive
// actions for queued VMs of one priority, which are independent, are grouped by that host.
void group_by_failed_host(const ClusterState& state, std::vector<cluster_pb::Command>& commands) {
  std::vector<std::tuple<std::size_t, std::uint64_t, std::size_t>> keys;
  std::optional<std::uint32_t> run_priority;
  std::size_t run_index = 0;
  for (const cluster_pb::Command& command : commands) {
    const Vm* vm = state.find_vm(VmId(command.plan_action().vm()));
    const auto priority = vm != nullptr && vm->state == VmState::kQueued
                              ? std::optional(state.get_rule_set().get_effective_priority(*vm))
                              : std::nullopt;
    run_index += !priority || priority != run_priority ? 1 : 0;
    run_priority = priority;
    keys.emplace_back(run_index, priority ? vm->failure_id : 0, keys.size());
  }
  std::ranges::sort(keys);
  std::vector<cluster_pb::Command> grouped(commands.size());
  std::ranges::transform(keys, grouped.begin(),
                         [&](const auto& key) { return std::move(commands[std::get<2>(key)]); });
  commands = std::move(grouped);
}

}  // namespace

PendingPlan::PendingPlan(ClusterState state, HostHealth health, Plan plan)
    : planned_state_(std::move(state)),
      base_(planned_state_),
      health_(std::move(health)),
      changes_{.has_condition_changed = std::vector<bool>(base_.get_next_host_id().get_value())},
      plan_(std::move(plan)),
      claimed_(base_.get_next_host_id().get_value()) {
  const RuleSet& rule_set = base_.get_rule_set();
  group_by_failed_host(base_, plan_.commands);
  for (cluster_pb::Command& command : std::exchange(plan_.commands, {})) {
    Action& action = actions_.emplace_back(Action{std::move(command)});
    if (const Vm* vm = base_.find_vm(VmId(action.command.plan_action().vm()))) {
      const HostId host(action.command.plan_action().host());
      action.vm = vm->id;
      action.destination = host != vm->target_host ? host : HostId();
      const bool is_restart = action.command.plan_action().kind() == PlanAction::RELOCATE &&
                              !vm->spec->live_migration();
      action.size = is_restart ? vm->get_latest_size() : vm->get_size();
      action.rank = vm->awaits_start() ? std::int64_t{rule_set.get_effective_priority(*vm)} : -1;
      considered_vms_.set_membership(vm->id, true);
      claimed_[action.destination.get_value()] += action.size;
    }
  }
  for (const auto* hosts : {&plan_.hints.reserved_hosts, &plan_.hints.claimed_hosts}) {
    for (const auto& [id, host] : *hosts) {
      if (const Vm* vm = base_.find_vm(id);
          vm != nullptr && base_.find_host(host) != nullptr && !considered_vms_.contains(id)) {
        claimed_[host.get_value()] += vm->get_latest_size();
        considered_vms_.set_membership(id, hosts == &plan_.hints.reserved_hosts);
      }
    }
  }
  std::vector<UnplacedVm> unplaced_vms;
  for (const VmId id : list_vms_without_host({base_, health_})) {
    if (const Vm& vm = *base_.find_vm(id); !considered_vms_.contains(id) && is_host_needed(vm)) {
      unplaced_vms.push_back({rule_set.get_effective_priority(vm), vm.get_latest_size()});
      considered_vms_.set_membership(id, true);
    }
  }
  std::ranges::sort(unplaced_vms, {}, [](const UnplacedVm& vm) {
    return std::pair(-std::int64_t{vm.priority}, vm.size);
  });
  for (const UnplacedVm& vm : unplaced_vms) {
    if (std::ranges::none_of(
            unplaced_vms_, [&](const UnplacedVm& other) { return other.size.fits_in(vm.size); })) {
      unplaced_vms_.push_back(vm);
    }
  }
}

std::vector<cluster_pb::Command> PendingPlan::take_commands(const PlanContext& current,
                                                            std::size_t max_count) {
  std::size_t count = count_next_actions(current.state.get_rule_set(), max_count);
  is_stale_ |= current.state.get_revision() != base_.get_revision() || current.health != health_;
  if (count > 0 && is_stale_) {
    QFENCE_PROBE("stale_plan_validated");
    const std::size_t initial_count = actions_.size();
    record_changes(current);
    count = remove_outranked_actions(current, remove_invalid_actions(current, count));
    has_lost_action_ |= actions_.size() < initial_count;
  }
  std::vector<cluster_pb::Command> commands;
  for (; commands.size() < count; actions_.pop_front()) {
    subtract_action(actions_.front());
    commands.push_back(std::move(actions_.front().command));
  }
  return commands;
}

// The moves of an affinity group are consecutive, and stay in one entry.
std::size_t PendingPlan::count_next_actions(const RuleSet& rule_set, std::size_t max_count) const {
  std::size_t count = std::min(max_count, actions_.size());
  while (count < actions_.size() && rule_set.get_group_representative(actions_[count].vm) ==
                                        rule_set.get_group_representative(actions_[count - 1].vm)) {
    ++count;
  }
  return count;
}

void PendingPlan::subtract_action(const Action& action) {
  claimed_[action.destination.get_value()] -= action.size;
}

// A shared record is unchanged, since base_ prevents its modification.
void PendingPlan::record_changes(const PlanContext& current) {
  const ClusterState& state = current.state;
  const PlanContext base{base_, health_};
  changes_.has_policy_changed |= &state.get_settings() != &base_.get_settings() ||
                                 &state.get_rule_set() != &base_.get_rule_set();
  changes_.has_condition_changed.resize(state.get_next_host_id().get_value(), true);
  claimed_.resize(changes_.has_condition_changed.size());
  for (const Host& host : state.get_hosts()) {
    const Host* earlier = base_.find_host(host.id);
    const bool is_same = earlier != nullptr &&
                         get_host_condition(base, *earlier) == get_host_condition(current, host);
    if (!is_same) {
      changes_.has_condition_changed[host.id.get_value()] = true;
    }
    changes_.has_host_improved |=
        current.is_usable(host) &&
        (!is_same || !host.get_free_resources().fits_in(earlier->get_free_resources()) ||
         host.spec != earlier->spec || &*host.offers != &*earlier->offers);
    // The capacity that is reserved for the VMs of a silent host is free once it is heard again.
    changes_.has_host_improved |= !is_same && earlier != nullptr &&
                                  base.is_fence_expected(*earlier) && current.is_reachable(host);
  }
  for (const Datastore& datastore : get_datastores(state).datastores) {
    changes_.has_host_improved |= &datastore != get_datastores(base_).find_datastore(datastore.id);
  }
  have_claims_changed_ = std::ranges::any_of(plan_.hints.claimed_hosts, [&](const auto& claim) {
    return !has_same_version(planned_state_, state, claim.first);
  });
  health_ = current.health;
}

bool PendingPlan::is_action_valid(const PlanContext& current, const Action& action) const {
  const auto has_changed = [&](std::uint64_t host) {
    return host != 0 && (changes_.has_condition_changed[host] ||
                         current.state.find_host(HostId(host)) == nullptr);
  };
  if (!action.vm.is_set()) {
    return !changes_.has_policy_changed && !has_changed(action.command.suspend_drain().host());
  }
  const PlanAction& planned = action.command.plan_action();
  const Vm* vm = current.state.find_vm(action.vm);
  if (vm == nullptr || vm->version != planned.vm_version() || has_changed(planned.host()) ||
      has_changed(vm->get_assigned_host().get_value()) ||
      has_changed(vm->target_host.get_value())) {
    return false;
  }
  if (planned.kind() == PlanAction::STOP) {
    return current.state.are_vms_stopped();
  }
  if (planned.kind() == PlanAction::START &&
      find_unmet_dependency(current.state, *vm, current.health.unreachable_hosts) != nullptr) {
    return false;
  }
  return planned.kind() == PlanAction::START || planned.kind() == PlanAction::RESERVE ||
         is_disruption_needed(current, planned);
}

// False unless every input that can have caused the stop or the migration is unchanged.
bool PendingPlan::is_disruption_needed(const PlanContext& current, const PlanAction& action) const {
  const ClusterState& state = current.state;
  const Vm& vm = *state.find_vm(VmId(action.vm()));
  const bool frees_capacity =
      action.kind() == PlanAction::PREEMPT || action.purpose() == PlanAction::DEFRAGMENTATION;
  if (changes_.has_policy_changed || (frees_capacity && have_claims_changed_) ||
      (changes_.has_host_improved && (frees_capacity || action.kind() == PlanAction::REQUEUE))) {
    return false;
  }
  const HostId source = vm.get_assigned_host();
  const Host* destination = state.find_host(HostId(action.host()));
  const auto is_unchanged = [&](VmId id) {
    if (!has_same_version(planned_state_, state, id)) {
      return false;
    }
    const Vm& member = *state.find_vm(id);
    const bool lacks_storage = has_lost_storage(state, member, *state.find_host(source));
    return lacks_storage ==
               has_lost_storage(planned_state_, member, *planned_state_.find_host(source)) &&
           !(lacks_storage && destination != nullptr &&
             !has_stable_storage(current, member, *destination));
  };
  // A VM that is stopped must be able to start again.
  const RuleSet& rule_set = state.get_rule_set();
  return std::ranges::all_of(rule_set.list_colocated_vms(vm.id), is_unchanged) &&
         std::ranges::all_of(rule_set.list_dependencies(vm.id),
                             [&](VmId id) { return has_same_version(planned_state_, state, id); });
}

// A check can also fail in planned_state_, since an earlier action of the plan may be its
// precondition.
bool PendingPlan::is_newly_forbidden(const ClusterState& state, const Action& action) const {
  const auto is_permitted = [&](const ClusterState& checked) {
    return check_destination(checked, {&action.vm, 1}, *checked.find_host(action.destination),
                             RuleFilter(checked, *checked.find_vm(action.vm)))
        .has_value();
  };
  return !is_permitted(state) && is_permitted(planned_state_);
}

// Checks the next `count` actions, and returns how many of them remain.
std::size_t PendingPlan::remove_invalid_actions(const PlanContext& current, std::size_t count) {
  const RuleSet& rule_set = current.state.get_rule_set();
  std::vector<Resources> taken(claimed_.size());
  VmIdSet unmoved_groups;
  const auto end = actions_.begin() + static_cast<std::ptrdiff_t>(count);
  for (Action& action : std::ranges::subrange(actions_.begin(), end)) {
    const Host* host = current.state.find_host(action.destination);
    Resources& host_taken = taken[action.destination.get_value()];
    action.is_valid =
        is_action_valid(current, action) &&
        (host == nullptr || ((host_taken + action.size).fits_in(host->get_free_resources()) &&
                             !is_newly_forbidden(current.state, action)));
    if (action.is_valid) {
      host_taken += action.size;
    } else if (!action.vm.is_set()) {
      actions_.clear();  // They can depend on the suspension of a drain.
      return 0;
    } else {
      QFENCE_PROBE("stale_action_removed");
      considered_vms_.set_membership(action.vm, false);
      unmoved_groups.set_membership(rule_set.get_group_representative(action.vm), true);
    }
  }
  return remove_actions(count, count, [&](const Action& action) {
    return !action.is_valid ||
           (action.rank < 0 &&
            unmoved_groups.contains(rule_set.get_group_representative(action.vm)));
  });
}

// Checks all actions, and returns how many of the next `count` remain.
std::size_t PendingPlan::remove_outranked_actions(const PlanContext& current, std::size_t count) {
  std::optional<std::uint32_t> priority = find_unconsidered_priority(current);
  if (changes_.has_host_improved || changes_.has_policy_changed) {
    priority = std::max(priority, find_unplaced_priority(current));
  }
  if (!priority) {
    return count;
  }
  QFENCE_PROBE("stale_plan_outranked");
  return remove_actions(actions_.size(), count, [&](const Action& action) {
    return action.destination.is_set() && action.rank < *priority;
  });
}

// Tests the next tested_count actions, and returns how many of the next `count` remain.
std::size_t PendingPlan::remove_actions(std::size_t tested_count, std::size_t count,
                                        const std::function<bool(const Action&)>& is_removed) {
  std::size_t remaining_count = count;
  std::size_t next_index = tested_count;
  for (std::size_t index = tested_count; index-- > 0;) {
    if (is_removed(actions_[index])) {
      subtract_action(actions_[index]);
      remaining_count -= index < count ? 1 : 0;
    } else if (--next_index != index) {
      actions_[next_index] = std::move(actions_[index]);
    }
  }
  actions_.erase(actions_.begin(), actions_.begin() + static_cast<std::ptrdiff_t>(next_index));
  return remaining_count;
}

// By descending priority.
std::vector<const Vm*> PendingPlan::list_unconsidered_vms(const PlanContext& current) const {
  const auto get_demand = [](const ClusterState& state, const Vm& vm) {
    return std::pair(state.get_rule_set().get_effective_priority(vm), vm.get_latest_size());
  };
  const bool has_same_rules = &current.state.get_rule_set() == &planned_state_.get_rule_set();
  std::vector<std::pair<std::int64_t, const Vm*>> ranked_vms;
  for (const VmId id : list_vms_without_host(current)) {
    const Vm& vm = *current.state.find_vm(id);
    const Vm* planned = planned_state_.find_vm(id);
    const bool is_considered =
        considered_vms_.contains(id) &&
        ((planned == &vm && has_same_rules) ||
         get_demand(planned_state_, *planned) == get_demand(current.state, vm));
    if (!is_considered && is_host_needed(vm)) {
      ranked_vms.emplace_back(get_demand(current.state, vm).first, &vm);
    }
  }
  std::ranges::stable_sort(ranked_vms, std::greater(), [](const auto& vm) { return vm.first; });
  std::vector<const Vm*> vms(ranked_vms.size());
  std::ranges::transform(ranked_vms, vms.begin(), [](const auto& vm) { return vm.second; });
  return vms;
}

// The highest priority of a VM that the plan has not seen, and that its remainder cannot hold.
std::optional<std::uint32_t> PendingPlan::find_unconsidered_priority(
    const PlanContext& current) const {
  const ClusterState& state = current.state;
  const std::vector<const Vm*> vms = list_unconsidered_vms(current);
  if (vms.empty()) {
    return std::nullopt;
  }
  std::vector<Resources> spare(claimed_.size());
  for (const Host& host : state.get_hosts()) {
    spare[host.id.get_value()] = host.get_free_resources() - claimed_[host.id.get_value()];
  }
  PlacementAssumptions assumptions;
  for (const Action& action : actions_) {
    if (action.destination.is_set() && state.get_rule_set().has_rules(action.vm)) {
      assumptions.arriving_vms[action.vm] = action.destination;
    }
  }
  std::int64_t step_budget = kValidationSteps;
  std::size_t cursor = 0;
  const auto place_vm = [&](const Vm& vm) {
    const RuleFilter filter(state, vm, assumptions);
    const Resources size = vm.get_latest_size();
    for (std::size_t step = 0; step < spare.size() && --step_budget > 0; ++step) {
      cursor = cursor + 1 < spare.size() ? cursor + 1 : 0;
      const Host* host = size.fits_in(spare[cursor]) ? state.find_host(HostId(cursor)) : nullptr;
      step_budget -= host != nullptr ? kStepsPerValidationCheck : 0;
      if (host != nullptr && current.is_usable(*host) &&
          check_destination(state, {&vm.id, 1}, *host, filter, true)) {
        spare[cursor] -= size;
        assumptions.arriving_vms[vm.id] = host->id;
        return true;
      }
    }
    return false;
  };
  for (const Vm* vm : vms) {
    if (!place_vm(*vm)) {
      return state.get_rule_set().get_effective_priority(*vm);
    }
  }
  return std::nullopt;
}

// The highest priority of a VM that got no host, and that one could hold without the plan.
std::optional<std::uint32_t> PendingPlan::find_unplaced_priority(const PlanContext& current) const {
  std::vector<Resources> free;
  for (const Host& host : current.state.get_hosts()) {
    if (current.is_usable(host)) {
      free.push_back(host.get_free_resources());
    }
  }
  for (const UnplacedVm& vm : unplaced_vms_) {
    if (std::ranges::any_of(free, [&](const Resources& other) { return vm.size.fits_in(other); })) {
      return vm.priority;
    }
  }
  return std::nullopt;
}

}  // namespace qfence

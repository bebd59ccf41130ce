#include "core/placement/queue.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "core/placement/cluster_restart.h"
#include "core/placement/dependencies.h"
#include "core/placement/dependency_wait.h"
#include "core/placement/restart_barrier.h"
#include "core/placement/service_order.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/guests/guest_status.h"
#include "core/state/probation.h"
#include "core/state/rules/destinations.h"

namespace qfence {
namespace {

std::string describe_unusable_host(const Host& host) {
  return fmt::format("host {} is {}", host.get_name(),
                     host.accepts_vms() ? "silent or lagging" : describe_unavailability(host));
}

std::optional<std::string> describe_dependency(const PlanContext& context, const Vm& vm) {
  const Vm* dependency = find_unmet_dependency(context.state, vm, context.health.unreachable_hosts);
  if (dependency == nullptr) {
    return std::nullopt;
  }
  const Host* host = context.state.find_host(dependency->host);
  return fmt::format("it starts after VM {}, which is {}", dependency->get_name(),
                     host != nullptr && !context.is_reachable(*host)
                         ? "on a failed host"
                         : fmt::format("in state {}", get_state_name(dependency->state)));
}

// Names a drained host on which `vm` could start; empty if there is none.
std::string describe_drained_destination(const PlanContext& context, const Vm& vm) {
  const ClusterState& state = context.state;
  for (const Host& host : state.get_hosts()) {
    if (!host.has_active_drain() || !vm.get_size().fits_in(host.get_free_resources())) {
      continue;
    }
    Host undrained = host;
    undrained.is_drained = false;
    if (context.is_usable(undrained) &&
        check_destination(state, {&vm.id, 1}, undrained, RuleFilter(state, vm))) {
      return fmt::format(
          "; it fits on the drained host {0}, which `qfence host undrain {0}` releases",
          host.get_name());
    }
  }
  return {};
}

// Names what would keep `vm` queued even if capacity were freed; empty if nothing would.
std::string describe_other_blocker(const PlanContext& context, const Vm& vm) {
  if (const auto dependency = describe_dependency(context, vm)) {
    return "; also, " + *dependency;
  }
  const RuleFilter filter(context.state, vm);
  std::set<std::string> rule_names;
  for (const Host& host : context.state.get_hosts()) {
    if (context.is_usable(host)) {
      const cluster_pb::Rule* rule = filter.find_violated_rule(host);
      if (rule == nullptr || vm.get_size().fits_in(host.get_free_resources())) {
        return {};  // In the second case, the reason names the rule.
      }
      rule_names.insert(rule->name());
    }
  }
  return rule_names.empty() ? ""
                            : fmt::format("; also, each usable host is excluded by rule {}",
                                          fmt::join(rule_names, " or "));
}

std::string explain_waiting(const PlanContext& context, const Vm& vm) {
  const Host& host = *context.state.find_host(vm.target_host);
  if (!context.is_usable(host)) {
    return describe_unusable_host(host);
  }
  if (const auto dependency = describe_dependency(context, vm)) {
    return *dependency;
  }
  if (context.now_ms < context.state.get_data().restore_wait_end_ms) {
    return "the leases from before the restore have yet to expire";
  }
  if (context.now_ms < get_takeover_end_ms(context.state, vm)) {
    return "the leases of the cluster that had claimed its datastore have yet to expire";
  }
  if (context.now_ms < vm.io_drain_end_ms) {
    return "the I/O drain time of its previous instance has yet to pass";
  }
  if (context.now_ms < vm.backoff_end_ms) {
    return fmt::format("back-off of {} ms after repeated failures",
                       vm.backoff_end_ms - vm.state_since_ms);
  }
  for (const VmId id : context.state.get_rule_set().list_dependencies(vm.id)) {
    if (const Vm& dependency = *context.state.find_vm(id);
        context.now_ms < get_longest_wait_end_ms(context.state, dependency)) {
      return fmt::format(
          "it starts after VM {}, which is {}", dependency.get_name(),
          dependency.readiness == Readiness::kNotReady ? "not ready" : "still booting");
    }
  }
  const cluster_pb::Settings& settings = context.state.get_settings();
  return settings.max_starts_per_host() + settings.max_starts_per_cluster() > 0
             ? "a start throttle applies"
             : "it is about to start";
}

std::string describe_latest_cause(const Vm& vm) {
  return describe_reason(
      {.vm = vm.get_name(), .state = vm.state, .cause = vm.cause, .detail = *vm.failure_detail});
}

std::string describe_exclusion(const ClusterState& state, const Vm& vm, const Host& host) {
  const cluster_pb::Rule* rule = RuleFilter(state, vm).find_violated_rule(host);
  return rule != nullptr ? "is excluded by rule " + rule->name() : "is excluded by a rule";
}

// Why `vm` cannot move to a host that satisfies `is_candidate`.
std::optional<std::string> explain_move(const PlanContext& context, const Vm& vm,
                                        const std::function<bool(const Host&)>& is_candidate) {
  const ClusterState& state = context.state;
  std::vector<VmId> vms = list_vms_moving_with(state, vm);
  std::erase_if(vms, [&](VmId id) { return state.find_vm(id)->host != vm.host; });
  for (const VmId id : vms) {
    const Vm& member = *state.find_vm(id);
    const std::string subject =
        id == vm.id ? "" : fmt::format("it moves with VM {}: ", member.get_name());
    if (member.spec->live_migration() && has_failed_to_migrate(member)) {
      return fmt::format(
          "{}its live migration failed: {}; drain its host again to retry, or restart it elsewhere "
          "with `qfence vm relocate`",
          subject, get_guest_status(member).migration_failure());
    }
    if (!member.spec->live_migration() && DependencyResolver(state, {}, &context).is_blocked(id)) {
      return fmt::format(
          "{}it could not start again: {}", subject,
          describe_dependency(context, member).value_or("a VM that it starts after cannot start"));
    }
  }
  return explain_missing_destination(state, vms, RuleFilter(state, vm), is_candidate);
}

bool must_leave_host(const ClusterState& state, const Vm& vm) {
  return vm.is_movable() && (vm.is_misplaced || state.find_host(vm.host)->is_evacuating() ||
                             has_lost_storage(state, vm, *state.find_host(vm.host)));
}

std::string explain_instance(const PlanContext& context, const Vm& vm) {
  const Host& host = *context.state.find_host(vm.host);
  if (!context.is_reachable(host)) {
    return fmt::format("host {} is {}; {}", host.get_name(),
                       host.state == HostState::kRevoked ? "revoked" : "silent",
                       context.is_fence_expected(host)
                           ? "the VM leaves it only once it is fenced"
                           : "it cannot be fenced while it may be disarmed");
  }
  if (must_leave_host(context.state, vm)) {
    const auto ineligibility =
        find_ineligibility(context.state, get_host_requirements(context.state, vm), host);
    return fmt::format(
        "host {} {}; {}", host.get_name(),
        ineligibility ? ineligibility->format_text() : describe_exclusion(context.state, vm, host),
        explain_blocked_move(context.state, context.health, vm)
            .value_or(
                "the VM waits for its turn and for the capacity that the VMs ahead of it leave"));
  }
  if (const Host* home = context.state.find_host(vm.drained_from);
      home != nullptr && !home->is_drained) {
    return fmt::format(
        "it returns to host {} once that is possible; `qfence host undrain {}` cancels the return",
        home->get_name(), home->get_name());
  }
  return describe_latest_cause(vm);
}

}  // namespace

std::vector<VmId> list_queue(const ClusterState& state) {
  std::vector<VmId> ids = state.list_vm_ids(VmState::kQueued);
  std::vector<ServiceOrder> orders(ids.size());
  std::ranges::transform(ids, orders.begin(),
                         [&](VmId id) { return get_service_order(state, *state.find_vm(id)); });
  std::ranges::sort(orders);
  std::ranges::transform(orders, ids.begin(), &ServiceOrder::vm);
  return ids;
}

std::optional<std::string> explain_blocked_move(const ClusterState& state, const HostHealth& health,
                                                const Vm& vm) {
  if (!must_leave_host(state, vm)) {
    if (const Host* host = state.find_host(vm.get_assigned_host());
        host != nullptr && host->is_drain_suspended) {
      return "the drain is suspended until the VMs of a failed host have recovered";
    }
    return std::nullopt;
  }
  const PlanContext context{state, health, health.get_time_ms(state)};
  auto reason =
      explain_move(context, vm, [&](const Host& host) { return context.is_usable(host); });
  const Host& source = *state.find_host(vm.host);
  const bool is_voluntary = !source.is_leaving && !has_lost_storage(state, vm, source);
  if (!reason && is_voluntary && explain_move(context, vm, [&](const Host& host) {
        return context.is_usable(host) && !host.is_quarantined(context.now_ms);
      })) {
    return "every suitable host is quarantined; `qfence host undrain` ends a quarantine";
  }
  if (!reason && state.is_disarmed() && !source.is_evacuating() && !vm.is_misplaced) {
    return "the VM stays there while the cluster is disarmed";
  }
  return reason;
}

std::optional<std::string> BlockedMoves::explain_move(const Vm& vm) {
  std::optional<std::string> reason = explain_blocked_move(state_, health_, vm);
  if (reason && !claimed_hosts_) {
    claimed_hosts_ = compute_plan(state_, health_, health_.get_time_ms(state_)).hints.claimed_hosts;
  }
  const auto has_claim = [&](VmId id) { return claimed_hosts_->contains(id); };
  return reason && std::ranges::none_of(list_vms_moving_with(state_, vm), has_claim) ? reason
                                                                                     : std::nullopt;
}

std::optional<std::string> explain_blocked_return(const ClusterState& state,
                                                  const HostHealth& health, const Vm& vm) {
  const Host* home = state.find_host(vm.drained_from);
  const PlanContext context{state, health, health.get_time_ms(state)};
  if (vm.state == VmState::kQueued || vm.state == VmState::kStopped ||
      vm.state == VmState::kError) {
    return fmt::format("it is {}{}: {}", vm.state == VmState::kError ? "in " : "",
                       get_state_name(vm.state), explain_vm_state(state, health, vm));
  }
  if (home == nullptr || home->is_drained || vm.state != VmState::kRunning) {
    return std::nullopt;
  }
  if (state.get_settings().max_migrations_per_cluster() == 0) {
    return "max_migrations_per_cluster=0 permits no return";
  }
  for (const VmId id : list_vms_moving_with(state, vm)) {
    if (const Vm& member = *state.find_vm(id); member.state == VmState::kQueued) {
      return fmt::format("it moves with VM {}, which is queued", member.get_name());
    }
  }
  if (!context.is_usable(*home)) {
    return describe_unusable_host(*home);
  }
  if (home->is_quarantined(context.now_ms)) {
    return fmt::format("host {} is quarantined", home->get_name());
  }
  if (is_on_probation(state, *home, context.now_ms)) {
    return fmt::format(
        "host {} is on probation for {} s more, after a fault; `qfence host undrain --restore` "
        "ends that",
        home->get_name(), (get_probation_end_ms(state, *home) - context.now_ms + 999) / 1000);
  }
  Resources size;
  for (const VmId id : list_vms_moving_with(state, vm)) {
    const Vm& member = *state.find_vm(id);
    size += member.get_final_host() != home->id ? member.get_size() : Resources();
  }
  if (const Resources free = home->get_free_resources(); !size.fits_in(free)) {
    return fmt::format(
        "no capacity on its original host {}: it needs memory_mib={} and vcpus={}, and that host "
        "has memory_mib={} and vcpus={} free",
        home->get_name(), size.memory_mib, size.vcpus, free.memory_mib, free.vcpus);
  }
  return explain_move(context, vm, [&](const Host& host) { return &host == home; });
}

std::string VmExplainer::explain_queued(const Vm& vm) {
  const PlanContext& context = context_;
  const ClusterState& state = context.state;
  if (!restart_) {
    restart_.emplace(context);
    is_usable_.resize(state.get_next_host_id().get_value());
    for (const Host& host : state.get_hosts()) {
      is_usable_[host.id.get_value()] = context.is_usable(host);
    }
  }
  if (restart_->get_wait_end_ms(vm)) {
    return context.now_ms < state.get_data().restore_wait_end_ms
               ? "the leases from before the restore have yet to expire"
               : fmt::format(
                     "the cluster has restarted, and its hosts get up to {} ms to join again",
                     get_rejoin_wait_ms(state));
  }
  if (PlanContext scratch = context; awaits_restart_round(scratch, vm)) {
    return "it is placed once the other VMs of its restart have stopped, or have made room";
  }
  if (const auto reason = explain_missing_destination(
          state, {&vm.id, 1}, RuleFilter(state, vm),
          [&](const Host& host) { return is_usable_[host.id.get_value()]; })) {
    const auto migration_count = std::ranges::count_if(
        state.list_vm_ids(VmState::kMigrating),
        [&](VmId id) { return state.find_vm(id)->cause == VmCause::kDefragmented; });
    return migration_count == 0
               ? *reason + describe_other_blocker(context, vm) +
                     describe_drained_destination(context, vm)
               : fmt::format("{}; {} live migrations are making room", *reason, migration_count);
  }
  return describe_dependency(context, vm)
      .value_or(context.is_any_fence_expected()
                    ? "the free capacity is kept for the VMs of hosts that are about to be fenced"
                    : "it fits, and is placed once the VMs ahead of it are");
}

std::string VmExplainer::explain_state(const Vm& vm) {
  const PlanContext& context = context_;
  switch (vm.state) {
    case VmState::kQueued:
      return explain_queued(vm);
    case VmState::kWaiting:
      return explain_waiting(context, vm);
    case VmState::kStopped:
      if (vm.is_stopped_with_cluster()) {
        return describe_latest_cause(vm) + "; `qfence cluster start-vms` starts it again";
      }
      return vm.is_enabled
                 ? describe_latest_cause(vm) + ", and ha=false; enable it to start it again"
                 : "it is disabled" + (vm.failure_detail->empty() ? "" : ": " + *vm.failure_detail);
    case VmState::kError:
      return vm.cause == VmCause::kAdoptionFailed
                 ? describe_latest_cause(vm) + "; change or enable the VM to retry the adoption"
                 : fmt::format(
                       "{}; max_restart={} and max_relocate={} are used up; enable it to retry",
                       describe_latest_cause(vm), vm.spec->max_restart(), vm.spec->max_relocate());
    default:
      return explain_instance(context, vm);
  }
}

}  // namespace qfence

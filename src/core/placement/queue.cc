#include "core/placement/queue.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "core/placement/plan_context.h"
#include "core/placement/service_order.h"
#include "core/placement/start_gate.h"
#include "core/state/rules/constraints.h"

namespace qfence {
namespace {

// How the hosts compare with the needs of one VM.
struct HostSurvey {
  std::size_t usable_count = 0;
  bool has_suitable_host = false;
  std::optional<Ineligibility> ineligibility;
  bool is_any_fence_expected = false;
  Resources most_free;                        // The maximum of each resource over the usable hosts.
  std::set<std::string_view> blocking_rules;  // Those that forbid a host that has capacity.
};

HostSurvey survey_hosts(const PlanContext& context, const Vm& vm) {
  const RuleFilter filter(context.state, vm);
  const Resources size = vm.get_size();
  HostSurvey survey;
  for (const Host& host : context.state.get_hosts()) {
    if (!context.is_usable(host)) {
      survey.is_any_fence_expected |= !host.vm_ids->empty() && context.is_fence_expected(host);
      continue;
    }
    ++survey.usable_count;
    const Resources free = host.get_free_resources();
    survey.most_free = get_componentwise_maximum(survey.most_free, free);
    if (!size.fits_in(free)) {
      continue;
    }
    if (const cluster_pb::Rule* rule = filter.find_violated_rule(host)) {
      survey.blocking_rules.insert(rule->name());
    } else if (const auto reason = find_ineligibility(
                   context.state, get_host_requirements(context.state, vm), host)) {
      survey.ineligibility = reason;
    } else {
      survey.has_suitable_host = true;
    }
  }
  return survey;
}

std::string describe_missing_capacity(const Resources& size, const Resources& most_free) {
  if (size.memory_mib > most_free.memory_mib) {
    return fmt::format(
        "no capacity: it needs memory_mib={}, and no usable host has more than {} free",
        size.memory_mib, most_free.memory_mib);
  }
  if (size.vcpus > most_free.vcpus) {
    return fmt::format("no capacity: it needs vcpus={}, and no usable host has more than {} free",
                       size.vcpus, most_free.vcpus);
  }
  return fmt::format("no capacity: no usable host has both memory_mib={} and vcpus={} free",
                     size.memory_mib, size.vcpus);
}

std::optional<std::string> describe_dependency(const PlanContext& context, const Vm& vm) {
  const Vm* dependency = find_unmet_dependency(context.state, vm, context.health.silent_hosts);
  if (dependency == nullptr) {
    return std::nullopt;
  }
  const Host* host = context.state.find_host(dependency->host);
  return fmt::format("it starts after VM {}, which is {}", dependency->get_name(),
                     host != nullptr && !context.is_reachable(*host)
                         ? "on a failed host"
                         : fmt::format("in state {}", get_state_name(dependency->state)));
}

std::string explain_queued(const PlanContext& context, const Vm& vm) {
  const HostSurvey survey = survey_hosts(context, vm);
  if (survey.usable_count == 0) {
    return "no capacity: every host is offline, silent, lagging, drained or without storage";
  }
  if (!survey.has_suitable_host && survey.ineligibility) {
    return "every host with capacity " + survey.ineligibility->format_text();
  }
  if (!survey.has_suitable_host && survey.blocking_rules.empty()) {
    return describe_missing_capacity(vm.get_size(), survey.most_free);
  }
  if (!survey.has_suitable_host) {
    return fmt::format("every host with capacity is excluded by rule {}",
                       fmt::join(survey.blocking_rules, " or "));
  }
  return describe_dependency(context, vm)
      .value_or(survey.is_any_fence_expected
                    ? "the free capacity is kept for the VMs of hosts that are about to be fenced"
                    : "it fits, and is placed once the VMs ahead of it are");
}

std::string explain_waiting(const PlanContext& context, const Vm& vm) {
  const Host& host = *context.state.find_host(vm.target_host);
  if (!context.is_usable(host)) {
    return fmt::format("host {} is {}", host.get_name(),
                       host.accepts_vms() ? "silent or lagging" : describe_unavailability(host));
  }
  if (const auto dependency = describe_dependency(context, vm)) {
    return *dependency;
  }
  if (context.now_ms < context.state.get_data().restore_wait_end_ms) {
    return "the leases from before the restore have yet to expire";
  }
  if (context.now_ms < vm.io_drain_end_ms) {
    return "the I/O drain time of its previous instance has yet to pass";
  }
  if (context.now_ms < vm.backoff_end_ms) {
    return fmt::format("back-off of {} ms after repeated failures",
                       vm.backoff_end_ms - vm.queued_since_ms);
  }
  for (const VmId id : context.state.get_rule_set().list_dependencies(vm.id)) {
    if (const Vm& dependency = *context.state.find_vm(id);
        context.now_ms < get_boot_end_ms(context.state, dependency)) {
      return fmt::format("it starts after VM {}, which is still booting", dependency.get_name());
    }
  }
  const cluster_pb::Settings& settings = context.state.get_settings();
  return settings.max_starts_per_host() + settings.max_starts_per_cluster() > 0
             ? "a start throttle applies"
             : "it is about to start";
}

std::string describe_latest_cause(const Vm& vm) {
  return describe_reason({.vm = vm.get_name(), .cause = vm.cause, .detail = *vm.failure_detail});
}

std::string describe_exclusion(const ClusterState& state, const Vm& vm, const Host& host) {
  const cluster_pb::Rule* rule = RuleFilter(state, vm).find_violated_rule(host);
  return rule != nullptr ? "excluded by rule " + rule->name() : "excluded by a rule";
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
  if (vm.is_movable() && (vm.is_misplaced || !host.accepts_vms())) {
    return fmt::format("host {} is {}; the VM moves once a destination is available",
                       host.get_name(),
                       vm.is_misplaced ? describe_exclusion(context.state, vm, host)
                                       : describe_unavailability(host));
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

std::string explain_vm_state(const ClusterState& state, const HostHealth& health, const Vm& vm) {
  const PlanContext context{state, health, state.get_cluster_time_ms()};
  switch (vm.state) {
    case VmState::kQueued:
      return explain_queued(context, vm);
    case VmState::kWaiting:
      return explain_waiting(context, vm);
    case VmState::kStopped:
      return vm.is_enabled
                 ? describe_latest_cause(vm) + ", and ha=false; enable it to start it again"
                 : "it is disabled";
    case VmState::kError:
      return vm.cause == VmCause::kAdoptionFailed
                 ? describe_latest_cause(vm) + "; enable the VM to retry the adoption"
                 : fmt::format(
                       "{}; max_restart={} and max_relocate={} are used up; enable it to retry",
                       describe_latest_cause(vm), vm.spec->max_restart(), vm.spec->max_relocate());
    default:
      return explain_instance(context, vm);
  }
}

}  // namespace qfence

#include "core/placement/start_gate.h"

#include <array>

#include "base/instrumentation.h"
#include "core/placement/cluster_restart.h"
#include "core/state/rules/constraints.h"

namespace qfence {
namespace {

constexpr std::int64_t kRecoveryDeadlineMs = 120'000;  // Promise P3.
// The time that a VM gets from its start to its first write: this, or boot_ms and the launch.
constexpr std::int64_t kBootAllowanceMs = 30'000;
constexpr std::int64_t kLaunchAllowanceMs = 10'000;
constexpr std::int64_t kUsualLaunchMs = 5000;
constexpr std::int64_t kMinBootDurationMs = 1000;  // The launch alone.

}  // namespace

std::int64_t get_throttle_duration_ms(const ClusterState& state, const Vm& vm) {
  const std::int64_t allowance_ms =
      std::max(kBootAllowanceMs, vm.spec->boot_ms() + kLaunchAllowanceMs);
  const std::int64_t lease_ms = state.get_settings().lease_ms();
  const std::int64_t downtime_ms =
      vm.queued_since_ms -
      state.get_data().incidents.find_fault_time_ms(vm).value_or(vm.queued_since_ms);
  const bool counts_downtime = downtime_ms > lease_ms * 3 / 2 && downtime_ms < kRecoveryDeadlineMs;
  return std::max<std::int64_t>(
      0, kRecoveryDeadlineMs - (counts_downtime ? downtime_ms : lease_ms) - allowance_ms);
}

bool StartGate::admit_start(const Vm& vm, const Host& host) {
  const std::array throttles{&get_host_throttle(host), &get_cluster_throttle()};
  for (Throttle* throttle : throttles) {
    throttle->waiting_count -= vm.state == VmState::kWaiting && throttle->waiting_count > 0 ? 1 : 0;
  }
  if (!context_.check_or_await_time(get_earliest_start_ms(context_.state, vm)) ||
      !have_dependencies_booted(vm)) {
    return false;
  }
  const std::uint32_t priority = context_.state.get_rule_set().get_effective_priority(vm);
  const bool is_recovered = vm.cause == VmCause::kHostFenced;
  if (is_throttled(vm, *throttles[0]) || is_throttled(vm, *throttles[1])) {
    QFENCE_PROBE("start_throttled");
    if (is_recovered && priority > throttled_priority_ && is_progressing(host)) {
      throttled_priority_ = priority;
    }
    return false;
  }
  // The second half of the duration is left for the VM's own throttles.
  if (is_recovered && priority < throttled_priority_ &&
      !context_.check_or_await_time(vm.queued_since_ms +
                                    get_throttle_duration_ms(context_.state, vm) / 2)) {
    return false;
  }
  for (Throttle* throttle : throttles) {
    ++throttle->booting_count;
  }
  throttles[0]->has_started_vm = true;
  return true;
}

// A host whose starts hang does not delay the lower priorities of other hosts.
bool StartGate::is_progressing(const Host& host) {
  return get_host_throttle(host).has_started_vm || std::ranges::any_of(*host.vm_ids, [&](VmId id) {
           const Vm& vm = *context_.state.find_vm(id);
           return is_booting(context_, vm) &&
                  !context_.check_or_await_time(get_boot_end_ms(context_.state, vm) +
                                                kUsualLaunchMs);
         });
}

bool StartGate::have_dependencies_booted(const Vm& vm) {
  const ClusterState& state = context_.state;
  return find_unmet_dependency(state, vm, context_.health.unreachable_hosts) == nullptr &&
         std::ranges::all_of(state.get_rule_set().list_dependencies(vm.id), [&](VmId id) {
           // This plan may itself stop the dependency.
           return !context_.handled_vms.contains(id) &&
                  context_.check_or_await_time(dependency_wait_.get_end_ms(vm, *state.find_vm(id)));
         });
}

bool is_booting(PlanContext& context, const Vm& vm) {
  const bool has_started = vm.state == VmState::kRunning ||
                           (vm.running_since_ms != 0 &&
                            (vm.state == VmState::kMigrating || vm.state == VmState::kStarting));
  return has_started ? !context.check_or_await_time(get_boot_end_ms(context.state, vm))
                     : vm.state == VmState::kStarting;
}

// At the limit, `vm` starts at the latest time that still lets the VMs behind it start within P3,
// one interval apart. That is the interval that the booting VMs sustain, or a shorter one that
// spreads all starts evenly over the rest of the throttle's duration. For a VM that got its host
// too late for P3, that duration begins anew.
bool StartGate::is_throttled(const Vm& vm, const Throttle& throttle) {
  if (throttle.limit == 0 || throttle.booting_count < throttle.limit) {
    return false;
  }
  const std::int64_t full_duration_ms = get_throttle_duration_ms(context_.state, vm);
  const std::int64_t placed_ms =
      vm.state == VmState::kWaiting ? vm.state_since_ms : context_.now_ms;
  const bool is_late =
      placed_ms - vm.queued_since_ms >
      std::max(full_duration_ms, get_rejoin_wait_ms(context_.state) + kUsualLaunchMs);
  const std::int64_t end_ms = (is_late ? placed_ms : vm.queued_since_ms) + full_duration_ms;
  const std::int64_t duration_ms =
      std::clamp<std::int64_t>(end_ms - placed_ms, 0, full_duration_ms);
  const std::int64_t boot_ms =
      std::max(kMinBootDurationMs, get_expected_boot_ms(context_.state, vm));
  const std::int64_t lead_time_ms = std::min(
      throttle.waiting_count * boot_ms / throttle.booting_count,
      throttle.waiting_count * duration_ms / (throttle.booting_count + throttle.waiting_count));
  return !context_.check_or_await_time(end_ms - lead_time_ms);
}

// An overdue start uses no resource that a throttle protects.
void StartGate::add_host_vms(const Host& host, Throttle& throttle) {
  if (throttle.limit == 0 || !context_.is_reachable(host)) {
    return;
  }
  for (const VmId id : *host.vm_ids) {
    const Vm& vm = *context_.state.find_vm(id);
    throttle.booting_count += is_booting(context_, vm) && !vm.is_overdue() ? 1 : 0;
    throttle.waiting_count += vm.state == VmState::kWaiting ? 1 : 0;
  }
}

StartGate::Throttle& StartGate::get_host_throttle(const Host& host) {
  const auto [entry, is_new] = host_throttles_.try_emplace(
      host.id, Throttle{context_.state.get_settings().max_starts_per_host()});
  if (is_new) {
    add_host_vms(host, entry->second);
  }
  return entry->second;
}

StartGate::Throttle& StartGate::get_cluster_throttle() {
  if (!cluster_throttle_) {
    cluster_throttle_ = {context_.state.get_settings().max_starts_per_cluster()};
    for (const Host& host : context_.state.get_hosts()) {
      add_host_vms(host, *cluster_throttle_);
    }
  }
  return *cluster_throttle_;
}

}  // namespace qfence

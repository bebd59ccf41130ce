#include "core/placement/start_gate.h"

#include "base/instrumentation.h"
#include "core/state/rules/constraints.h"

namespace qfence {
namespace {

constexpr std::int64_t kRecoveryDeadlineMs = 120'000;  // Promise P3.
constexpr std::int64_t kBootAllowanceMs = 30'000;

// A throttle must not break P3: up to a lease has passed when a VM is queued, and it has yet to
// boot.
std::int64_t get_throttle_end_ms(const ClusterState& state, const Vm& vm) {
  return vm.queued_since_ms + kRecoveryDeadlineMs - state.get_settings().lease_ms() -
         kBootAllowanceMs - vm.spec->boot_ms();
}

}  // namespace

std::int64_t get_boot_end_ms(const ClusterState& state, const Vm& vm) {
  return vm.state_since_ms + std::max(state.get_settings().boot_window_ms(), vm.spec->boot_ms());
}

bool StartGate::admit_start(const Vm& vm, const Host& host) {
  if (!context_.has_reached(get_earliest_start_ms(context_.state, vm)) ||
      !have_dependencies_booted(vm)) {
    return false;
  }
  if (is_throttled(host) && !context_.has_reached(get_throttle_end_ms(context_.state, vm))) {
    QFENCE_PROBE("start_throttled");
    return false;
  }
  if (const auto entry = boot_counts_.find(host.id); entry != boot_counts_.end()) {
    ++entry->second;
  }
  if (cluster_boot_count_) {
    ++*cluster_boot_count_;
  }
  return true;
}

bool StartGate::have_dependencies_booted(const Vm& vm) {
  const ClusterState& state = context_.state;
  return find_unmet_dependency(state, vm, context_.health.silent_hosts) == nullptr &&
         std::ranges::all_of(state.get_rule_set().list_dependencies(vm.id), [&](VmId id) {
           // This plan may itself stop the dependency.
           return !context_.handled_vms.contains(id) && !is_booting(*state.find_vm(id));
         });
}

bool StartGate::is_booting(const Vm& vm) {
  return vm.state == VmState::kStarting ||
         (vm.state == VmState::kRunning &&
          !context_.has_reached(get_boot_end_ms(context_.state, vm)));
}

bool StartGate::is_throttled(const Host& host) {
  const std::size_t host_limit = context_.state.get_settings().max_starts_per_host();
  const std::size_t cluster_limit = context_.state.get_settings().max_starts_per_cluster();
  const bool is_host_at_limit = host_limit != 0 && get_boot_count(host) >= host_limit;
  const bool is_cluster_at_limit = cluster_limit != 0 && get_cluster_boot_count() >= cluster_limit;
  return is_host_at_limit || is_cluster_at_limit;
}

std::size_t& StartGate::get_boot_count(const Host& host) {
  const auto [entry, is_new] = boot_counts_.try_emplace(host.id);
  if (is_new) {
    entry->second = std::ranges::count_if(
        *host.vm_ids, [&](VmId id) { return is_booting(*context_.state.find_vm(id)); });
  }
  return entry->second;
}

std::size_t& StartGate::get_cluster_boot_count() {
  if (!cluster_boot_count_) {
    cluster_boot_count_ = 0;
    for (const Host& host : context_.state.get_hosts()) {
      *cluster_boot_count_ += context_.is_reachable(host) ? get_boot_count(host) : 0;
    }
  }
  return *cluster_boot_count_;
}

}  // namespace qfence

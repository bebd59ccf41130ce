#include "core/leader/progress_monitor.h"

#include <algorithm>
#include <set>

#include "base/instrumentation.h"
#include "core/agent/io_drain.h"
#include "core/agent/vm_agent.h"
#include "core/state/datastores/storage_access.h"

namespace qfence {
namespace {

// A first failure (one lease), this timeout and the fence of the unresponsive destination (a second
// lease) take 106 s at the default lease, which leaves 14 s of two minutes for a guest boot.
constexpr Duration kResponseTimeout = 15s;
// Time counts this much slower for a host behind a congested link, whose reports may be in transit.
constexpr int kCongestionFactor = 8;
// A scan visits every pending operation. Twice this gap means that the leader itself was stalled.
constexpr Duration kScanInterval = 900ms;
// Further restarts do not postpone a revocation, so that a crash loop cannot pin a VM for ever.
constexpr int kMaxAgentRestartCount = 8;

// The time within which a working agent confirms the operation or reports it as overdue.
Duration get_operation_time(const ClusterState& state, const Vm& vm, InstanceGoal goal) {
  return get_io_drain_time(state, vm) +
         (goal == InstanceGoal::kStop
              ? from_milliseconds(vm.get_latest_spec().shutdown_timeout_ms()) + kOverdueKillTime
              : kOverdueStartTime);
}

// What an enabled VM waits for on its blocking host; empty if that host owes no answer.
std::optional<DesiredInstance> find_unanswered_goal(const ClusterState& state, VmId id,
                                                    HostId host) {
  const Vm* vm = state.find_vm(id);
  if (vm == nullptr || vm->get_blocking_host() != host || !vm->is_enabled || vm->is_overdue()) {
    return std::nullopt;
  }
  std::optional<DesiredInstance> desired = state.get_desired_instance(host, id);
  if (desired && desired->goal != InstanceGoal::kStop &&
      has_lost_storage(state, *vm, *state.find_host(host))) {
    return std::nullopt;
  }
  return desired;
}

LogIndex get_applied_index(const LeaseReport& report, HostId host) {
  return host.get_value() < report.hosts.size() ? report.hosts[host.get_value()].applied_index
                                                : LogIndex();
}

}  // namespace

void ProgressMonitor::handle_report(const ClusterState& state, const LeaseReport& report,
                                    const HealthMonitor& health,
                                    const ClusterState* appended_state) {
  unresponsive_.clear();
  if (health.has_cluster_wide_fault()) {
    operations_.clear();
    return;
  }
  if (report.time - scan_time_ < kScanInterval) {
    return;
  }
  const ClusterState& latest_state = appended_state != nullptr ? *appended_state : state;
  // While nothing commits, an agent may be waiting for the commit of its own report.
  if (state.get_revision() >= awaited_commit_index_) {
    advance_timers(state, report, health.get_health());
  }
  update_operations(state, latest_state, health.get_health());
  for (HostId host{1}; host.get_value() < report.hosts.size(); host = host.get_next()) {
    LogIndex& highest_index = hosts_[host].highest_applied_index;
    highest_index = std::max(highest_index, get_applied_index(report, host));
  }
  find_unresponsive_hosts(state, health.get_health());
  scan_time_ = report.time;
  awaited_commit_index_ = std::min(state.get_revision().get_next(), latest_state.get_revision());
}

void ProgressMonitor::handle_agent_run_id(HostId host, std::uint32_t run_id) {
  if (host.get_value() > kMaxLeaseHostId ||
      std::exchange(hosts_[host].agent_run_id, run_id) == run_id) {
    return;
  }
  for (auto& [key, operation] : operations_) {
    if (std::get<HostId>(key) == host && ++operation.agent_restart_count <= kMaxAgentRestartCount) {
      operation.waiting_time = {};
    }
  }
}

// A host that answers heartbeats but lags is waiting for entries that the leader has not delivered.
bool ProgressMonitor::is_path_congested(HostId host, const LeaseReport& report,
                                        const HostHealth& health) const {
  const auto is_renewal_on_time = [&](HostId id) {
    return id.get_value() < report.hosts.size() && report.hosts[id.get_value()].is_renewal_on_time;
  };
  return !is_renewal_on_time(host) || !is_renewal_on_time(leader_) ||
         (health.lagging_hosts.contains(host) && is_responsive_(host, report.time));
}

void ProgressMonitor::update_operations(const ClusterState& state,
                                        const ClusterState& appended_state,
                                        const HostHealth& health) {
  const std::map<OperationKey, Operation> previous_operations = std::exchange(operations_, {});
  for (const VmState vm_state : {VmState::kStarting, VmState::kStopping, VmState::kMigrating}) {
    for (const VmId id : state.list_vm_ids(vm_state)) {
      const Vm& vm = *state.find_vm(id);
      const HostId host = vm.get_blocking_host();
      const std::optional<DesiredInstance> desired = find_unanswered_goal(state, id, host);
      if (!desired || health.unreachable_hosts.contains(host)) {
        continue;
      }
      const std::optional<DesiredInstance> latest = find_unanswered_goal(appended_state, id, host);
      if (!latest || latest->epoch != desired->epoch || latest->goal != desired->goal) {
        continue;
      }
      const OperationKey key{host, id, desired->epoch, desired->goal};
      const auto previous = previous_operations.find(key);
      Operation& operation = operations_[key] = previous != previous_operations.end()
                                                    ? previous->second
                                                    : Operation{.revision = state.get_revision()};
      operation.permitted_time =
          std::max(operation.permitted_time, get_operation_time(state, vm, desired->goal));
    }
  }
}

void ProgressMonitor::advance_timers(const ClusterState& state, const LeaseReport& report,
                                     const HostHealth& health) {
  const Duration scan_gap = std::min(report.time - scan_time_, 2 * kScanInterval);
  for (auto& [key, operation] : operations_) {
    const HostId host = std::get<HostId>(key);
    const Duration elapsed =
        scan_gap / (is_path_congested(host, report, health) ? kCongestionFactor : 1);
    const LogIndex applied_index = get_applied_index(report, host);
    const bool is_stalled = applied_index < state.get_revision() &&
                            applied_index <= hosts_.get_value(host).highest_applied_index;
    operation.stall_time = is_stalled ? operation.stall_time + elapsed : Duration();
    operation.waiting_time += applied_index >= operation.revision ? elapsed : Duration();
  }
}

void ProgressMonitor::find_unresponsive_hosts(const ClusterState& state, const HostHealth& health) {
  std::set<HostId> slow_hosts;
  for (const auto& [key, operation] : operations_) {
    const auto& [host, vm_id, epoch, goal] = key;
    const Vm& vm = *state.find_vm(vm_id);
    const bool is_lagging = health.lagging_hosts.contains(host);
    // The watchdog continues a shutdown without the daemon, and no recovery waits for this one.
    const bool may_be_shutting_down =
        goal == InstanceGoal::kStop && vm.cause != VmCause::kStorageLost &&
        vm.cause != VmCause::kServiceLinkLost &&
        hosts_.get_value(host).highest_applied_index >= operation.revision;
    Duration waiting_time = operation.waiting_time;
    Duration timeout = kResponseTimeout + operation.permitted_time;
    // The timer that expires first decides.
    if (const Duration stall_timeout = may_be_shutting_down ? timeout : kResponseTimeout;
        is_lagging && stall_timeout - operation.stall_time < timeout - waiting_time) {
      waiting_time = operation.stall_time;
      timeout = stall_timeout;
    }
    if (waiting_time >= timeout / 2) {
      slow_hosts.insert(host);
    }
    if (waiting_time >= timeout && (unresponsive_.empty() || unresponsive_.back().host != host)) {
      unresponsive_.push_back({host, state.find_host(host)->incarnation,
                               fmt::format("did not confirm the {} of VM {} within {} ms",
                                           goal == InstanceGoal::kStop ? "stop" : "start",
                                           vm.get_name(), to_milliseconds(timeout))});
    }
  }
  if (2 * slow_hosts.size() > state.get_hosts().size() - health.unreachable_hosts.size()) {
    QFENCE_PROBE("node_cascade_prevented");
    unresponsive_.clear();
    operations_.clear();
  }
}

}  // namespace qfence

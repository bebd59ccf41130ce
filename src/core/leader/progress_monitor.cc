#include "core/leader/progress_monitor.h"

#include <algorithm>
#include <set>

#include "base/instrumentation.h"
#include "core/agent/vm_agent.h"
#include "core/lease/timers.h"

namespace qfence {
namespace {

// A first failure (one lease), this timeout and the fence of the unresponsive destination (a second
// lease) take 106 s at the default lease, which leaves 14 s of two minutes for a guest boot.
constexpr Duration kResponseTimeout = 15s;
// Time counts this much slower for a host behind a congested link, whose reports may be in transit.
constexpr int kCongestionFactor = 8;
// A scan visits every pending operation. Twice this gap means that the leader itself was stalled.
constexpr Duration kScanInterval = 900ms;

// A new leader can commit a Join whose watchdog no longer exists. That incarnation starts no VM.
bool has_other_watchdog(const ClusterState& state, HostId id, const LeaseHostReport& report) {
  const Host* host = report.pending_join_token != 0 ? state.find_host(id) : nullptr;
  return host != nullptr && host->state == HostState::kOnline &&
         host->join_token != report.pending_join_token;
}

}  // namespace

void ProgressMonitor::handle_report(const ClusterState& state, const LeaseReport& report) {
  unresponsive_.clear();
  if (!update_health(state, report)) {
    waiting_times_.clear();
  } else if (report.time - scan_time_ >= kScanInterval) {
    update_operations(state, report);
    find_unresponsive_hosts(state);
    scan_time_ = report.time;
  }
  // A host that reaches only a minority can rejoin before the next report, but can run nothing.
  for (HostId host{1}; host.get_value() < report.hosts.size(); host = host.get_next()) {
    const LeaseHostReport& host_report = report.hosts[host.get_value()];
    if (host_report.lacks_quorum || host_report.is_presumed_alive ||
        has_other_watchdog(state, host, host_report)) {
      health_.lagging_hosts.insert(host);
    }
  }
}

bool ProgressMonitor::update_health(const ClusterState& state, const LeaseReport& report) {
  const LeaseTimers timers =
      derive_lease_timers(from_milliseconds(state.get_settings().lease_ms()));
  const Duration permitted_lag = 1s + 2 * timers.renewal_interval + 3 * report.round_trip;
  revisions_.emplace_back(report.time, state.get_revision());
  const auto is_due = [&](const auto& sample) {
    return sample.first + permitted_lag <= report.time;
  };
  while (revisions_.size() > 1 && is_due(revisions_[1])) {
    revisions_.pop_front();
  }
  const LogIndex due_revision = is_due(revisions_.front()) ? revisions_.front().second : LogIndex();

  health_ = {};
  std::size_t heard_count = 0;
  std::size_t without_storage_count = 0;
  for (const Host& host : state.get_hosts()) {
    if (host.state != HostState::kOnline || host.id.get_value() >= report.hosts.size()) {
      continue;
    }
    const LeaseHostReport& host_report = report.hosts[host.id.get_value()];
    if (host_report.is_silent || host_report.lacks_quorum) {
      health_.silent_hosts.insert(host.id);
      continue;
    }
    ++heard_count;
    without_storage_count += host.has_storage ? 0 : 1;
    if (host_report.applied_index < due_revision && host.joined_revision <= due_revision) {
      health_.lagging_hosts.insert(host.id);
    }
  }
  if (2 * health_.lagging_hosts.size() > heard_count) {
    QFENCE_PROBE("node_most_hosts_lag");
    health_.lagging_hosts.clear();
    return false;
  }
  return 2 * without_storage_count <= heard_count;
}

// A host that answers heartbeats but lags is waiting for entries that the leader has not delivered.
bool ProgressMonitor::is_path_congested(HostId host, const LeaseReport& report) const {
  const auto renews_promptly = [&](HostId id) {
    return id.get_value() < report.hosts.size() && report.hosts[id.get_value()].renews_promptly;
  };
  return !renews_promptly(host) || !renews_promptly(leader_) ||
         (health_.lagging_hosts.contains(host) && is_answering_(host, report.time));
}

void ProgressMonitor::update_operations(const ClusterState& state, const LeaseReport& report) {
  const Duration elapsed = std::min(report.time - scan_time_, 2 * kScanInterval);
  std::map<OperationKey, Duration> finished = std::exchange(waiting_times_, {});
  const auto add_operation = [&](HostId host, VmId vm) {
    const std::optional<DesiredInstance> desired = state.get_desired_instance(host, vm);
    if (!desired || !desired->is_confirmation_pending || health_.silent_hosts.contains(host) ||
        (desired->goal != InstanceGoal::kStop && !state.find_host(host)->has_storage)) {
      return;
    }
    const OperationKey key{host, vm, desired->epoch, desired->goal};
    const int divisor = is_path_congested(host, report) ? kCongestionFactor : 1;
    const auto previous = finished.extract(key);
    waiting_times_[key] = previous ? previous.mapped() + elapsed / divisor : Duration();
  };
  for (const VmState vm_state : {VmState::kStarting, VmState::kStopping, VmState::kMigrating}) {
    for (const VmId id : state.list_vm_ids(vm_state)) {
      const Vm& vm = *state.find_vm(id);
      add_operation(vm.host, id);
      if (vm_state == VmState::kMigrating) {
        add_operation(vm.target_host, id);
      }
    }
  }

  // Launches wait for a slot, so one that finishes restarts the timers of that host's others.
  std::set<HostId> launching_hosts;
  for (const auto& [key, waiting_time] : finished) {
    const HostId host = std::get<HostId>(key);
    if (std::get<InstanceGoal>(key) == InstanceGoal::kRun &&
        !health_.lagging_hosts.contains(host)) {
      launching_hosts.insert(host);
    }
  }
  for (auto& [key, waiting_time] : waiting_times_) {
    if (std::get<InstanceGoal>(key) == InstanceGoal::kRun &&
        launching_hosts.contains(std::get<HostId>(key))) {
      waiting_time = {};
    }
  }
}

void ProgressMonitor::find_unresponsive_hosts(const ClusterState& state) {
  std::set<HostId> slow_hosts;
  for (const auto& [key, waiting_time] : waiting_times_) {
    const auto& [host, vm_id, epoch, goal] = key;
    const Vm& vm = *state.find_vm(vm_id);
    const bool is_stop = goal == InstanceGoal::kStop;
    const Duration drain_time = get_io_drain_time(state, vm);
    // A host that applies the log is working on the operation, and gets the operation's own time.
    const Duration operation_time =
        drain_time + (is_stop ? from_milliseconds(vm.spec->shutdown_timeout_ms()) : kLaunchTimeout);
    const Duration timeout =
        kResponseTimeout + (health_.lagging_hosts.contains(host) ? Duration() : operation_time);
    if (waiting_time >= kResponseTimeout / 2) {
      slow_hosts.insert(host);
    }
    if (waiting_time >= timeout && (unresponsive_.empty() || unresponsive_.back().host != host)) {
      unresponsive_.push_back(
          {host, state.find_host(host)->incarnation,
           fmt::format("it renews its lease, but did not confirm the {} of VM {} within {} ms",
                       is_stop ? "stop" : "start", vm.get_name(), to_milliseconds(timeout))});
    }
  }
  if (2 * slow_hosts.size() > state.get_hosts().size() - health_.silent_hosts.size()) {
    QFENCE_PROBE("node_cascade_prevented");
    unresponsive_.clear();
    waiting_times_.clear();
  }
}

}  // namespace qfence

#include "daemon/api/recovery_summary.h"

#include <algorithm>
#include <ranges>
#include <unordered_set>

#include "daemon/api/recovery_times.h"

namespace qfence {
namespace {

using cluster_pb::AffectedVm;

constexpr std::int64_t kCurrentIncidentMs = to_milliseconds(10min);

bool has_unrecovered_vm(Incident incident) {
  return std::ranges::any_of(incident, [](const HostFailurePointer& failure) {
    return std::ranges::any_of(failure->vms(), [](const AffectedVm& row) {
      return row.outcome() == AffectedVm::DOWN || is_service_pending(row.service());
    });
  });
}

std::int64_t get_last_change_ms(Incident incident) {
  std::int64_t time_ms = 0;
  for (const HostFailurePointer& failure : incident) {
    time_ms = std::max({time_ms, failure->revoked_time_ms(), failure->fenced_time_ms()});
    for (const AffectedVm& row : failure->vms()) {
      time_ms = std::max({time_ms, row.end_time_ms(), row.ready_time_ms()});
    }
  }
  return time_ms;
}

// Whether a host has fallen silent, more than a lease after the start of `incident`.
bool has_later_outage(const ClusterView& view, Incident incident) {
  const ClusterState& state = view.get_state();
  return view.get_cluster_time_ms() >
             incident.front()->revoked_time_ms() + state.get_settings().lease_ms() &&
         std::ranges::any_of(state.get_hosts(), [&](const Host& host) {
           return host.state == HostState::kOnline && !host.vm_ids->empty() &&
                  view.is_failing(host);
         });
}

// A VM that has recovered from one failure may be down from a later one, or await a fence.
void count_recovered_vms(const ClusterView& view, RecoverySummary& summary) {
  const ClusterState& state = view.get_state();
  std::vector<Incident> incidents = state.get_data().incidents.list_incidents();
  std::erase_if(incidents, [](Incident incident) { return is_planned(*incident.front()); });
  std::unordered_set<VmId> counted_ids;
  // A finished incident counts for as long as a later one that overlaps it does.
  std::int64_t start_time_ms = INT64_MAX;
  for (const Incident& incident : incidents | std::views::reverse) {
    const bool is_latest = &incident == &incidents.back();
    if (!has_unrecovered_vm(incident) && get_last_change_ms(incident) < start_time_ms &&
        !(is_latest && !has_later_outage(view, incident) &&
          view.get_cluster_time_ms() < get_last_change_ms(incident) + kCurrentIncidentMs)) {
      continue;
    }
    start_time_ms = incident.front()->revoked_time_ms();
    if (is_latest) {
      summary.current_incident = incident;
    }
    for (const HostFailurePointer& failure : incident) {
      for (const AffectedVm& row : failure->vms()) {
        const Vm* vm = state.find_vm(VmId(row.id()));
        const Host* host = vm != nullptr ? state.find_host(vm->host) : nullptr;
        const bool is_down_again =
            (vm != nullptr && state.get_data().incidents.is_down_after_fault(*vm)) ||
            (host != nullptr && view.is_failing(*host));
        const RecoveryOutcome outcome = classify_recovery(row);
        if (is_down_again || outcome == RecoveryOutcome::kDown ||
            outcome == RecoveryOutcome::kWithdrawn || !counted_ids.emplace(row.id()).second) {
          continue;
        }
        summary.recovered_count += outcome == RecoveryOutcome::kRecovered ? 1 : 0;
        summary.booting_count += outcome == RecoveryOutcome::kBooting ? 1 : 0;
        if (outcome == RecoveryOutcome::kNotReady) {
          summary.unready_vms.emplace_back(row.id());
        }
      }
    }
  }
}

void add_vm(const ClusterView& view, const Vm& vm, RecoverySummary& summary) {
  const Host* host = view.get_state().find_host(vm.host);
  if (host != nullptr && view.is_failing(*host)) {
    return;
  }
  summary.overdue_count += vm.is_overdue() ? 1 : 0;
  // A fence before feature version 1 has no incident.
  const bool is_displaced = view.get_state().get_data().incidents.is_down_after_fault(vm) ||
                            vm.cause == VmCause::kHostFenced;
  if (!vm.is_enabled || !(is_displaced || vm.is_overdue())) {
    return;
  }
  const std::int64_t down_since_ms =
      view.get_state().get_data().incidents.find_fault_time_ms(vm).value_or(vm.state_since_ms);
  const DownVm& down =
      summary.down_vms.emplace_back(&vm, view.get_cluster_time_ms() - down_since_ms);
  if (is_displaced) {
    ++(down.needs_operator()          ? summary.stopped_count
       : vm.state == VmState::kQueued ? summary.queued_count
                                      : summary.starting_count);
  }
}

}  // namespace

RecoverySummary summarize_recovery(const ClusterView& view) {
  RecoverySummary summary;
  count_recovered_vms(view, summary);
  for (std::size_t index = 0; index < kVmStateCount; ++index) {
    if (const auto vm_state = static_cast<VmState>(index); vm_state != VmState::kRunning) {
      for (const VmId id : view.get_state().list_vm_ids(vm_state)) {
        add_vm(view, *view.get_state().find_vm(id), summary);
      }
    }
  }
  std::ranges::stable_sort(summary.down_vms, std::greater(), [](const DownVm& down) {
    return std::pair(down.needs_operator(), down.downtime_ms);
  });
  return summary;
}

}  // namespace qfence

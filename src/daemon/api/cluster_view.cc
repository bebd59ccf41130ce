#include "daemon/api/cluster_view.h"

#include <algorithm>

namespace qfence {

ClusterView::ClusterView(LocalView local, MonotonicTime now, bool is_stale)
    : local_(std::move(local)), now_(now), is_stale_(is_stale) {
  for (const Host& host : get_state().get_hosts()) {
    const LeaseHostReport& report = get_lease_report(host);
    if (report.lacks_service_link) {
      health_.hosts_without_service_link.insert(host.id);
    }
    if (report.is_service_handover_due) {
      health_.service_handover_hosts.insert(host.id);
    }
    if (report.is_unreachable || (report.lacks_quorum && host.state == HostState::kOnline)) {
      health_.unreachable_hosts.insert(host.id);
    } else if (const std::optional<Duration> min_lease = get_lease_report(host).min_lease) {
      health_.min_leases[host.id] = min_lease;
    }
  }
  const DiskFaults& faults = local_.node.raft.disk_faults;
  health_.disk_fault_hosts = {faults.first_voters.begin(), faults.first_voters.end()};
  health_.unlisted_disk_fault_count =
      faults.count - std::min(faults.count, faults.first_voters.size());
  health_.leader = local_.node.raft.leader;
  health_.cluster_time_ms = get_cluster_time_ms();
}

std::int64_t ClusterView::get_cluster_time_ms() const {
  return std::max(local_.cluster_time_ms, get_state().get_cluster_time_ms());
}

std::int64_t ClusterView::get_wall_time_ms() const {
  return get_state().get_wall_time_ms() + get_cluster_time_ms() - get_state().get_cluster_time_ms();
}

bool ClusterView::reaches_majority() const {
  const LeaseReport& lease = *local_.lease;
  return lease.needed_voter_count > 0 && lease.reached_voter_count >= lease.needed_voter_count;
}

bool ClusterView::is_witness() const {
  const Host* self = get_state().find_host(local_.self);
  return self != nullptr && self->spec->is_witness();
}

bool ClusterView::is_paused() const {
  return local_.watchdog && local_.watchdog->phase == WatchdogPhase::kFrozen;
}

Duration ClusterView::get_own_remaining_lease() const {
  const LeaseReport& lease = *local_.lease;
  return lease.remaining_lease
             ? std::max(lease.time + *lease.remaining_lease - now_, Duration::zero())
             : Duration::zero();
}

std::optional<std::string> ClusterView::find_host_name(HostId id) const {
  const Host* host = get_state().find_host(id);
  return host == nullptr ? std::nullopt : std::optional(host->get_name());
}

std::vector<std::string> ClusterView::list_host_names(const std::vector<HostId>& ids) const {
  std::vector<std::string> names(ids.size());
  std::ranges::transform(ids, names.begin(), [&](HostId id) {
    return find_host_name(id).value_or(fmt::format("host id {}", id));
  });
  return names;
}

const LeaseHostReport& ClusterView::get_lease_report(const Host& host) const {
  static const LeaseHostReport kUnknown;
  const std::vector<LeaseHostReport>& reports = local_.lease->hosts;
  return host.id.get_value() < reports.size() ? reports[host.id.get_value()] : kUnknown;
}

bool ClusterView::is_failing(const Host& host) const {
  return host.state == HostState::kRevoked ||
         (host.state == HostState::kOnline && get_lease_report(host).is_unreachable);
}

bool ClusterView::has_outlasted_countdown(const Host& host) const {
  const std::optional<MonotonicTime>& fence_time = get_lease_report(host).estimated_fence_time;
  return host.state == HostState::kOnline && is_failing(host) && !host.may_be_disarmed &&
         reaches_majority() && fence_time && *fence_time < local_.lease->time;
}

bool ClusterView::is_on_failed_host(const Vm& vm) const {
  const Host* host = get_state().find_host(vm.get_assigned_host());
  if (host == nullptr || !is_failing(*host)) {
    return false;
  }
  const MonotonicTime state_time =
      now_ - from_milliseconds(get_cluster_time_ms() - vm.state_since_ms);
  return !(vm.state == VmState::kRunning && has_outlasted_countdown(*host) &&
           get_lease_report(*host).estimated_fence_time < state_time);
}

bool ClusterView::is_link_up(const Host& host, int link_index) const {
  const std::size_t index = host.id.get_value();
  return host.id == local_.self ||
         (index < local_.link_masks.size() && (local_.link_masks[index] >> link_index & 1) != 0);
}

bool ClusterView::has_confirmed_arming(const Host& host) const {
  if (!get_state().is_disarmed()) {
    return !host.may_be_disarmed;
  }
  return host.state != HostState::kOnline ||
         host.acknowledged_arm_generation == get_state().get_arm_generation();
}

std::optional<Duration> ClusterView::get_time_until_fence(const Host& host) const {
  const std::optional<MonotonicTime>& fence_time = get_lease_report(host).estimated_fence_time;
  if (!fence_time || !is_failing(host) || host.may_be_disarmed || !reaches_majority() ||
      has_outlasted_countdown(host)) {
    return std::nullopt;
  }
  return std::max(*fence_time - now_, Duration::zero());
}

std::string describe_fence(const FenceRecord& fence) {
  if (fence.watchdog_reason.empty()) {
    return fence.revocation_reason;
  }
  return fmt::format("{}; its watchdog reports: {}", fence.revocation_reason,
                     fence.watchdog_reason);
}

}  // namespace qfence

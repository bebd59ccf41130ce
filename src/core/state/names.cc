// The display names of the state's enumerations.

#include <algorithm>
#include <array>

#include "core/state/event.h"
#include "core/state/host.h"
#include "core/state/vm.h"

namespace qfence {

std::string_view get_state_name(VmState state) {
  static constexpr std::array<std::string_view, kVmStateCount> kNames = {
      "stopped", "queued", "waiting", "starting", "running", "stopping", "migrating", "error"};
  return kNames.at(static_cast<std::size_t>(state));
}

std::string_view get_state_name(HostState state) {
  static constexpr std::array kNames = {"new", "online", "revoked", "fenced"};
  return kNames.at(static_cast<std::size_t>(state));
}

std::string_view describe_cause(VmCause cause) {
  switch (cause) {
    case VmCause::kAdded:
      return "added by an operator";
    case VmCause::kEnabled:
      return "enabled by an operator";
    case VmCause::kDisabled:
      return "disabled by an operator";
    case VmCause::kRemoved:
      return "removed by an operator";
    case VmCause::kRelocated:
      return "relocated by an operator";
    case VmCause::kRestarted:
      return "restarted by an operator";
    case VmCause::kClusterStopped:
      return "stopped by `qfence cluster stop-vms`";
    case VmCause::kClusterStarted:
      return "started by `qfence cluster start-vms`";
    case VmCause::kMigrated:
      return "migrated by an operator";
    case VmCause::kMigrationAborted:
      return "its migration was aborted";
    case VmCause::kHostFenced:
      return "its host was fenced";
    case VmCause::kCrashed:
      return "its process exited";
    case VmCause::kStartFailed:
      return "its start failed";
    case VmCause::kLeaseLost:
      return "its host had no lease";
    case VmCause::kHostDrained:
      return "its host was drained";
    case VmCause::kHostLeaving:
      return "its host was shutting down";
    case VmCause::kStorageLost:
      return "its host lost storage";
    case VmCause::kRuleViolated:
      return "its placement violated a rule";
    case VmCause::kPreempted:
      return "preempted by a VM of higher priority";
    case VmCause::kDefragmented:
      return "migrated to make room for a queued VM";
    case VmCause::kRebalanced:
      return "moved to rebalance the cluster";
    case VmCause::kServiceLinkLost:
      return "its host lost the service link";
    case VmCause::kReturned:
      return "returned to its host after a drain";
    case VmCause::kAdopted:
      return "adopted while running";
    case VmCause::kAdoptionFailed:
      return "its adoption was not confirmed, so the domain may still run unmanaged";
    case VmCause::kDiskLocked:
      return "another process holds the lock on its disk";
    case VmCause::kStorageUnavailable:
      return "its storage was unavailable";
    case VmCause::kHypervisorUnavailable:
      return "its host's libvirtd did not answer";
    case VmCause::kStartTimedOut:
      return "its start timed out";
  }
  return "unknown";
}

std::string_view get_event_name(ClusterEventKind kind) {
  switch (kind) {
    case ClusterEventKind::kVmChanged:
      return "vm_changed";
    case ClusterEventKind::kVmRemoved:
      return "vm_removed";
    case ClusterEventKind::kHostAdded:
      return "host_added";
    case ClusterEventKind::kHostRemoved:
      return "host_removed";
    case ClusterEventKind::kHostJoined:
      return "joined";
    case ClusterEventKind::kHostRevoked:
      return "revoked";
    case ClusterEventKind::kHostFenced:
      return "fenced";
    case ClusterEventKind::kHostLeaving:
      return "leaving";
    case ClusterEventKind::kHostDrained:
      return "drained";
    case ClusterEventKind::kHostUndrained:
      return "undrained";
    case ClusterEventKind::kDrainSuspended:
      return "drain_suspended";
    case ClusterEventKind::kDrainResumed:
      return "drain_resumed";
    case ClusterEventKind::kHostQuarantined:
      return "quarantined";
    case ClusterEventKind::kHostStorageLost:
      return "storage_lost";
    case ClusterEventKind::kHostStorageRestored:
      return "storage_restored";
    case ClusterEventKind::kHostDisarmed:
      return "disarmed";
    case ClusterEventKind::kHostArmed:
      return "armed";
    case ClusterEventKind::kClusterDisarmed:
      return "cluster_disarmed";
    case ClusterEventKind::kClusterArmed:
      return "cluster_armed";
    case ClusterEventKind::kSettingsChanged:
      return "settings_changed";
    case ClusterEventKind::kRulesChanged:
      return "rules_changed";
    case ClusterEventKind::kDatastoresChanged:
      return "datastores_changed";
    case ClusterEventKind::kDatastoreLost:
      return "datastore_lost";
    case ClusterEventKind::kDatastoreRestored:
      return "datastore_restored";
    case ClusterEventKind::kStorageFenced:
      return "storage_fenced";
    case ClusterEventKind::kStorageFenceFailed:
      return "storage_fence_failed";
    case ClusterEventKind::kShortLeaseEnabled:
      return "short_lease_enabled";
    case ClusterEventKind::kShortLeaseDisabled:
      return "short_lease_disabled";
    case ClusterEventKind::kShortLeaseExpired:
      return "short_lease_expired";
    case ClusterEventKind::kHoldStarted:
      return "hold_started";
    case ClusterEventKind::kHoldEnded:
      return "hold_ended";
    case ClusterEventKind::kVmReady:
      return "ready";
    case ClusterEventKind::kVmNotReady:
      return "not_ready";
  }
  return "unknown";
}

std::string describe_reason(const ClusterEvent& event) {
  if (event.vm.empty() || is_readiness_event(event)) {
    return event.detail;
  }
  constexpr std::array kStartFailures{VmCause::kStartFailed, VmCause::kDiskLocked,
                                      VmCause::kStorageUnavailable, VmCause::kHypervisorUnavailable,
                                      VmCause::kStartTimedOut};
  const bool is_retry = (event.state == VmState::kStarting || event.state == VmState::kRunning) &&
                        std::ranges::count(kStartFailures, event.cause) != 0;
  std::string reason(is_retry ? "previous attempt: " : "");
  reason.append(describe_cause(event.cause));
  if (!event.detail.empty()) {
    reason.append(": ").append(event.detail);
  }
  return reason;
}

}  // namespace qfence

#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "core/state/containers/copy_on_write.h"
#include "core/state/guest.pb.h"
#include "core/state/guests/stored_spec.h"
#include "core/state/resources.h"

namespace qfence {

// The numeric values of this file's enumerations are stored in snapshots; do not renumber them.
enum class VmState : std::uint8_t {
  kStopped = 0,    // No instance: disabled, or failed without HA.
  kQueued = 1,     // No instance and no reservation.
  kWaiting = 2,    // Has a reservation; waits for a back-off, I/O drain, dependency or throttle.
  kStarting = 3,   // Has a host and an epoch.
  kRunning = 4,    // Has opened its disk.
  kStopping = 5,   // Waits for the confirmed stop or for Fenced.
  kMigrating = 6,  // Runs on `host`, with a paused target on `target_host`.
  kError = 7,      // No instance: max_restart and max_relocate are used up, or an adoption failed.
};
inline constexpr std::size_t kVmStateCount = 8;

// Why a VM entered its state. It persists through the following states up to kRunning.
enum class VmCause : std::uint8_t {
  kAdded = 0,
  kEnabled = 1,
  kDisabled = 2,
  kRemoved = 3,
  kRelocated = 4,
  kMigrated = 5,
  kMigrationAborted = 6,
  kHostFenced = 7,
  kCrashed = 8,
  kStartFailed = 9,
  kLeaseLost = 10,
  kHostDrained = 11,
  kHostLeaving = 12,
  kStorageLost = 13,
  kRuleViolated = 14,
  kPreempted = 15,
  kAdopted = 16,
  kAdoptionFailed = 17,
  kDiskLocked = 18,
  kStorageUnavailable = 19,
  kHypervisorUnavailable = 20,
  kStartTimedOut = 21,
  kDefragmented = 22,
  kRebalanced = 23,
  kReturned = 24,
  kServiceLinkLost = 25,
  kRestarted = 26,
  kClusterStopped = 27,
  kClusterStarted = 28,
};
inline constexpr std::size_t kVmCauseCount = 29;

enum class MigrationPhase : std::uint8_t {
  kNone = 0,
  kPreparing = 1,   // Waits for the target's kStandby.
  kSending = 2,     // Waits for the source's confirmed stop.
  kAborting = 3,    // Waits for the target's confirmed stop.
  kCancelling = 4,  // Like kAborting, but the source was never told to send.
  kQueued = 5,  // Precedes kPreparing: the target is reserved, and waits for the migration limits.
};

// How the instance came to exist. It becomes kLaunch once the instance is running.
// kAdoption persists without an instance, so that an unadopted domain is never launched again.
enum class InstanceOrigin : std::uint8_t { kLaunch = 0, kMigration = 1, kAdoption = 2 };

enum class Readiness : std::uint8_t {
  kUnknown = 0,  // No guest runs, it has no check, or its check has no result yet.
  kBooting = 1,  // It has not been ready since its launch.
  kReady = 2,
  kNotReady = 3,  // Its ready_timeout_ms has passed, or its check has begun to fail.
};
inline constexpr std::size_t kReadinessCount = 4;

inline constexpr std::size_t kVmHistoryCapacity = 12;

struct VmTransition {
  LogIndex revision;
  std::int64_t wall_time_ms = 0;
  HostId host;  // Vm::get_assigned_host() after the transition.
  Epoch epoch;
  VmState state = VmState::kStopped;
  VmCause cause = VmCause::kAdded;

  bool operator==(const VmTransition&) const = default;
};

// `spec` is a VmSpec or a StoredSpec.
Resources get_spec_size(const auto& spec) {
  return {static_cast<std::int64_t>(spec.memory_mib()), spec.vcpus()};
}

// Times are cluster time unless named otherwise.
struct Vm {
  VmId id;
  SpecPointer spec;
  // A new size or domain definition. It replaces `spec` when the current instance ends.
  SpecPointer pending_spec;
  std::uint64_t version = 0;  // Increases with each change, so that a stale PlanAction is ignored.

  VmState state = VmState::kStopped;
  VmCause cause = VmCause::kAdded;
  InstanceOrigin origin = InstanceOrigin::kLaunch;
  MigrationPhase migration_phase = MigrationPhase::kNone;
  bool is_enabled = false;
  bool is_removed = false;    // It is deleted once its stop is confirmed.
  bool is_misplaced = false;  // Its host violates a rule that was set after it started.
  bool avoids_previous_host = false;
  bool is_stop_forced = false;  // The current instance is killed without a guest shutdown.
  // It stays enabled, but is stopped once its instances are: after a failure with ha=false, or for
  // StopVms.
  bool stays_stopped = false;
  bool was_guest_hung = false;        // That ended its previous instance. From feature version 3.
  bool reserves_latest_size = false;  // target_host is reserved for pending_spec.

  HostId host;  // Set exactly in kStarting, kRunning, kStopping and kMigrating.
  Epoch epoch;  // Of the current or latest instance; unset before the first start.
  // Holds a reservation: the destination of a relocation or migration, or the host in kWaiting.
  HostId target_host;
  Epoch highest_epoch;   // During a migration, the target's epoch.
  HostId previous_host;  // Of the latest instance that ended.
  // The host that a drain moved it from. Once that host is no longer drained, the VM returns.
  HostId drained_from;

  std::int64_t state_since_ms = 0;
  std::int64_t queued_since_ms = 0;  // Orders the queue within one priority.
  std::int64_t backoff_end_ms = 0;
  std::int64_t io_drain_end_ms = 0;
  // Since when the guest has run, across live migrations. 0 if it has not, or that is unknown.
  std::int64_t running_since_ms = 0;
  std::uint32_t restart_count = 0;  // Consecutive failures on the current host.
  std::uint32_t relocate_count = 0;
  std::uint32_t migration_bandwidth_mib_s = 0;

  // Each earlier drained_from whose host was undrained without a restore, oldest first.
  CopyOnWrite<std::vector<HostId>> earlier_drain_sources;
  CopyOnWrite<std::vector<HostId>> failed_hosts;         // Those that relocate_count counts.
  CopyOnWrite<cluster_pb::LocalDisk> local_disk;         // Only at feature version 2.
  CopyOnWrite<std::vector<std::string>> opened_exports;  // See block_service_disks.h.
  CopyOnWrite<std::string> migration_address;
  CopyOnWrite<std::string> failure_detail;  // The hypervisor's latest error text.
  // Why the start or stop on get_blocking_host() is late; empty if it is not.
  CopyOnWrite<std::string> overdue_detail;
  std::uint64_t failure_id = 0;  // The latest HostFailure from which it has not recovered, or 0.
  CopyOnWrite<cluster_pb::GuestStatus> guest_status;  // Read it with get_guest_status().

  // See readiness/readiness.h.
  Readiness readiness = Readiness::kUnknown;
  bool is_boot_timed = false;                 // The next kReady ends a boot from running_since_ms.
  std::int64_t readiness_since_ms = 0;        // Since when it has been, or has not been, kReady.
  CopyOnWrite<std::string> readiness_detail;  // Why it became kNotReady.
  // From running to ready, for its latest kBootHistoryCapacity boots, oldest first.
  CopyOnWrite<std::vector<std::uint32_t>> boot_durations_ms;
  // The earliest HostFailure after which it has run but not been ready, or 0.
  std::uint64_t unready_failure_id = 0;

  std::vector<VmTransition> history;  // The latest kVmHistoryCapacity transitions, oldest first.

  void append_transition(const VmTransition& transition) {
    if (history.size() == kVmHistoryCapacity) {
      history.erase(history.begin());
    }
    history.reserve(history.size() + 1);  // push_back would double the capacity.
    history.push_back(transition);
  }

  void clear_drain_sources() {
    drained_from = {};
    if (!earlier_drain_sources->empty()) {
      earlier_drain_sources = {};
    }
  }

  const std::string& get_name() const { return spec->name(); }
  // The definition that the operator applied last.
  const StoredSpec& get_latest_spec() const { return pending_spec ? *pending_spec : *spec; }
  Resources get_size() const { return get_spec_size(*spec); }
  // The size of the next instance that is launched.
  Resources get_latest_size() const { return get_spec_size(get_latest_spec()); }
  // Precondition: `id` is `host` or target_host.
  bool has_latest_reservation(HostId id) const { return reserves_latest_size && id == target_host; }
  Resources get_reserved_size(HostId id) const {
    return has_latest_reservation(id) ? get_latest_size() : get_size();
  }
  // Whether the cluster tries to keep the VM running.
  bool is_active() const {
    return is_enabled && !stays_stopped && state != VmState::kStopped && state != VmState::kError;
  }
  // Whether StopVms has stopped it, or is stopping it. StartVms starts exactly these.
  bool is_stopped_with_cluster() const { return is_enabled && cause == VmCause::kClusterStopped; }
  bool awaits_start() const { return state == VmState::kQueued || state == VmState::kWaiting; }
  // Whether the planner may stop the instance.
  bool is_movable() const {
    return state == VmState::kRunning ||
           (state == VmState::kStarting && origin == InstanceOrigin::kLaunch);
  }
  // Whether an operator's restart is stopping it. The next instance keeps the host if it fits.
  bool is_restarting() const {
    return state == VmState::kStopping && cause == VmCause::kRestarted && !target_host.is_set();
  }
  VmState get_reported_state() const {
    return migration_phase == MigrationPhase::kQueued ? VmState::kRunning : state;
  }
  bool is_overdue() const { return !overdue_detail->empty(); }
  // The host whose report the VM needs before it runs again or is stopped; unset if there is none.
  HostId get_blocking_host() const {
    if (state == VmState::kMigrating) {
      return migration_phase == MigrationPhase::kAborting ? target_host : HostId();
    }
    return state == VmState::kRunning ? HostId() : host;
  }
  // The host of the instance, or else of the reservation.
  HostId get_assigned_host() const { return host.is_set() ? host : target_host; }
  // Where the VM will run once the stop or move in progress has ended; unset if nowhere.
  HostId get_final_host() const {
    if (state == VmState::kStopping && !is_restarting()) {
      return migration_phase == MigrationPhase::kNone ? target_host : HostId();
    }
    return target_host.is_set() ? target_host : host;
  }
};

// "stopped", "queued", "waiting", "starting", "running", "stopping", "migrating" or "error".
std::string_view get_state_name(VmState state);
// A phrase such as "its host was fenced".
std::string_view describe_cause(VmCause cause);

}  // namespace qfence

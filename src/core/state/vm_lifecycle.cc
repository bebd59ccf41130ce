#include "core/state/vm_lifecycle.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"
#include "base/text.h"
#include "core/state/guests/guest_texts.h"

namespace qfence {
namespace {

// A VM that ran this long before it failed starts a new series of failures.
constexpr std::int64_t kStableRunMs = 60'000;
constexpr std::int64_t kImmediateRestartCount = 3;
constexpr std::int64_t kInitialBackoffMs = 500;
constexpr std::int64_t kMaxBackoffDoublings = 6;
constexpr std::int64_t kMigrationRetryMs = 10'000;
// The back-offs after an external failure. With the fence margin that precedes the report of the
// stop, a lock is tried once a second. CephFS evicts a dead client after 300 s, NFSv4 after 90 s.
constexpr std::int64_t kLockRetryMs = 500;
constexpr std::int64_t kExternalRetryMs = 2000;
constexpr std::int64_t kFastRetryPeriodMs = 360'000;
constexpr std::int64_t kSlowRetryMs = 15'000;

// Invariant: an epoch starts at most one instance, also on the same host. It holds across leader
// changes because only committed entries, applied in index order, call this function.
Epoch allocate_epoch(Vm& vm) {
  vm.highest_epoch = vm.highest_epoch.get_next();
  return vm.highest_epoch;
}

void clear_target(Vm& vm) {
  vm.target_host = {};
  vm.migration_phase = MigrationPhase::kNone;
  vm.migration_address = {};
}

void detach_instance(Vm& vm) {
  vm.previous_host = std::exchange(vm.host, {});
  vm.is_misplaced = false;
  vm.is_stop_forced = false;
  vm.origin = InstanceOrigin::kLaunch;
}

// Makes the migration target the VM's instance. The source must be gone.
void promote_target(Vm& vm, VmState state) {
  detach_instance(vm);
  vm.host = vm.target_host;
  vm.epoch = vm.highest_epoch;
  vm.origin = InstanceOrigin::kMigration;
  vm.state = state;
  clear_target(vm);
}

void deactivate_vm(Vm& vm, VmState state) {
  clear_target(vm);
  vm.state = state;
}

void activate_pending_spec(Vm& vm) {
  const Resources reserved_size = vm.get_reserved_size(vm.target_host);
  vm.spec = std::exchange(vm.pending_spec, nullptr);
  if (!vm.get_size().fits_in(reserved_size)) {
    clear_target(vm);
  }
}

void reset_failure_counts(Vm& vm) {
  vm.restart_count = 0;
  vm.relocate_count = 0;
  vm.failed_hosts = {};
}

std::int64_t compute_backoff_ms(const Vm& vm) {
  const std::int64_t failure_count =
      std::int64_t{vm.relocate_count} * (vm.spec->max_restart() + 1) + vm.restart_count;
  if (failure_count <= kImmediateRestartCount) {
    return 0;
  }
  return kInitialBackoffMs << std::min(failure_count - kImmediateRestartCount - 1,
                                       kMaxBackoffDoublings);
}

// Applies max_restart and max_relocate to a VM whose instance has ended.
void count_failure(Vm& vm, std::int64_t now_ms) {
  if (vm.restart_count < vm.spec->max_restart()) {
    ++vm.restart_count;
  } else if (vm.relocate_count < vm.spec->max_relocate()) {
    QFENCE_PROBE("vm_relocated_after_failures");
    ++vm.relocate_count;
    vm.restart_count = 0;
    vm.avoids_previous_host = true;
    deactivate_vm(vm, VmState::kQueued);
  } else {
    QFENCE_PROBE("vm_error_state");
    deactivate_vm(vm, VmState::kError);
  }
  vm.backoff_end_ms = now_ms + compute_backoff_ms(vm);
}

// A failure that is not the VM's uses no restart, and so never leads to kError.
bool is_external_failure(VmCause cause) {
  return cause == VmCause::kDiskLocked || cause == VmCause::kStorageUnavailable ||
         cause == VmCause::kHypervisorUnavailable || cause == VmCause::kStartTimedOut;
}

// A lock blocks every host alike. Any other cause may be local, so another host is tried next.
void schedule_retry(Vm& vm, std::int64_t now_ms) {
  QFENCE_PROBE("vm_external_failure");
  const bool is_locked = vm.cause == VmCause::kDiskLocked;
  if (!is_locked) {
    vm.avoids_previous_host = true;
    deactivate_vm(vm, VmState::kQueued);
  }
  const std::int64_t fast_retry_ms = is_locked ? kLockRetryMs : kExternalRetryMs;
  vm.backoff_end_ms =
      now_ms + (now_ms - vm.queued_since_ms < kFastRetryPeriodMs ? fast_retry_ms : kSlowRetryMs);
}

}  // namespace

bool should_avoid_previous_host(const Vm& vm) {
  return vm.avoids_previous_host ||
         (vm.awaits_start() && vm.failure_detail->starts_with(failure_prefix::kHostFailure));
}

void set_cause(Vm& vm, VmCause cause, std::string_view failure_detail) {
  vm.cause = cause;
  vm.was_guest_hung = false;
  vm.failure_detail = {};
  if (!failure_detail.empty()) {
    vm.failure_detail.get_mutable() = sanitize_text(failure_detail);
  }
}

void start_instance(Vm& vm, HostId host) {
  QFENCE_CHECK(!vm.host.is_set(), "VM {} starts on host={} while it has an instance on host={}",
               vm.get_name(), host, vm.host);
  clear_target(vm);
  vm.host = host;
  vm.epoch = allocate_epoch(vm);
  vm.state = VmState::kStarting;
  vm.avoids_previous_host = false;
}

void enable_vm(Vm& vm, VmCause cause, std::int64_t now_ms) {
  vm.is_enabled = true;
  vm.stays_stopped = false;
  reset_failure_counts(vm);
  vm.backoff_end_ms = 0;
  set_cause(vm, cause);
  if (vm.state != VmState::kStopping) {
    vm.state = VmState::kQueued;
    vm.queued_since_ms = now_ms;
  }
}

void disable_vm(Vm& vm, VmCause cause) {
  vm.is_enabled = false;
  release_target(vm);
  set_cause(vm, cause);
  vm.state = vm.host.is_set() ? VmState::kStopping : VmState::kStopped;
}

void stop_with_cluster(Vm& vm) {
  disable_vm(vm, VmCause::kClusterStopped);
  vm.is_enabled = true;
  vm.stays_stopped = vm.host.is_set();
}

void include_in_cluster_stop(Vm& vm) {
  if (!vm.is_active() && vm.state != VmState::kError) {
    set_cause(vm, VmCause::kClusterStopped);
  }
}

void reassign_vm(Vm& vm, HostId target_host) {
  vm.target_host = target_host;
  if (vm.host.is_set()) {
    vm.state = VmState::kStopping;
  } else {
    vm.state = target_host.is_set() ? VmState::kWaiting : VmState::kQueued;
  }
}

void release_target(Vm& vm) {
  if (vm.migration_phase == MigrationPhase::kQueued) {
    deactivate_vm(vm, VmState::kRunning);  // No target was launched.
  } else if (vm.migration_phase == MigrationPhase::kPreparing) {
    vm.migration_phase = MigrationPhase::kCancelling;
  } else if (vm.migration_phase == MigrationPhase::kSending) {
    vm.migration_phase = MigrationPhase::kAborting;
  } else if (vm.migration_phase == MigrationPhase::kNone) {
    deactivate_vm(vm, vm.state == VmState::kWaiting ? VmState::kQueued : vm.state);
  }
}

void finish_stop(Vm& vm, std::int64_t now_ms) {
  QFENCE_CHECK(vm.host.is_set(), "VM {} in state {} has no instance to stop", vm.get_name(),
               get_state_name(vm.state));
  if (const std::int64_t since_ms = std::exchange(vm.running_since_ms, 0);
      since_ms != 0 && now_ms - since_ms >= kStableRunMs) {
    reset_failure_counts(vm);
  }
  if (vm.migration_phase == MigrationPhase::kQueued) {
    vm.migration_phase = MigrationPhase::kNone;  // The next instance uses the reservation.
  }
  if (vm.migration_phase != MigrationPhase::kNone) {
    QFENCE_PROBE("migration_source_lost");
    promote_target(vm, VmState::kStopping);
    return;
  }
  // No watchdog controls a domain whose adoption was not confirmed, so it may still run.
  const bool was_adopting = vm.origin == InstanceOrigin::kAdoption;
  const bool stays_stopped = std::exchange(vm.stays_stopped, false);
  detach_instance(vm);
  vm.backoff_end_ms = 0;
  if (vm.pending_spec) {
    activate_pending_spec(vm);
  }
  if (was_adopting) {
    vm.origin = InstanceOrigin::kAdoption;
    vm.cause = VmCause::kAdoptionFailed;
    deactivate_vm(vm, VmState::kError);
  } else if (!vm.is_enabled || stays_stopped) {
    deactivate_vm(vm, VmState::kStopped);
  } else {
    vm.queued_since_ms = now_ms;
    reassign_vm(vm, vm.target_host);
  }
}

void withdraw_start(Vm& vm, const Host& host, std::int64_t now_ms) {
  QFENCE_PROBE("start_withdrawn");
  const HostId previous_host = vm.previous_host;
  const std::int64_t queued_since_ms = vm.queued_since_ms;
  if (!host.is_evacuating() && !vm.is_misplaced) {
    vm.target_host = host.id;
  }
  finish_stop(vm, now_ms);
  vm.previous_host = previous_host;
  vm.queued_since_ms = queued_since_ms;
}

void keep_stopped_without_ha(Vm& vm) {
  const bool is_start_requested =
      vm.state == VmState::kStopping &&
      (vm.cause == VmCause::kRelocated || vm.cause == VmCause::kRestarted ||
       vm.cause == VmCause::kEnabled || vm.cause == VmCause::kClusterStarted);
  vm.stays_stopped |= !vm.spec->ha() && !is_start_requested;
}

void handle_instance_failure(Vm& vm, const Host& host, bool has_storage, std::int64_t now_ms) {
  const bool is_external_start_failure =
      is_external_failure(vm.cause) && vm.state == VmState::kStarting;
  const std::int64_t queued_since_ms = vm.queued_since_ms;
  if (vm.state == VmState::kRunning && now_ms - vm.state_since_ms >= kStableRunMs) {
    reset_failure_counts(vm);
  }
  // After a lost lease the VM stays on its host: it may start elsewhere only after Fenced.
  const bool has_lost_lease = vm.cause == VmCause::kLeaseLost;
  const bool keeps_host =
      has_lost_lease || !(host.is_drained || host.is_leaving || vm.is_misplaced);
  const bool was_misplaced = vm.is_misplaced;
  if (keeps_host && !vm.target_host.is_set()) {
    vm.target_host = host.id;
  }
  finish_stop(vm, now_ms);
  if (!vm.awaits_start()) {
    return;
  }
  if (is_external_start_failure) {
    vm.queued_since_ms = queued_since_ms;  // It keeps its position in the queue.
    schedule_retry(vm, now_ms);
  } else if (!has_lost_lease && !vm.spec->ha()) {
    deactivate_vm(vm, VmState::kStopped);
  } else if (is_external_failure(vm.cause)) {
    schedule_retry(vm, now_ms);
  } else if (!has_lost_lease && has_storage) {
    count_failure(vm, now_ms);
  }
  if (has_lost_lease && vm.state == VmState::kWaiting) {
    start_instance(vm, host.id);
    vm.is_misplaced = was_misplaced;
  }
}

void handle_host_fenced(Vm& vm, std::int64_t io_drain_ms, std::int64_t now_ms) {
  if (needs_io_drain(*vm.spec)) {
    vm.io_drain_end_ms = now_ms + io_drain_ms;
  }
  const bool was_stop_requested = vm.state == VmState::kStopping;
  if (vm.is_enabled && !vm.is_stopped_with_cluster()) {
    set_cause(vm, VmCause::kHostFenced);
  }
  finish_stop(vm, now_ms);
  if (!vm.spec->ha() && !was_stop_requested && vm.awaits_start()) {
    deactivate_vm(vm, VmState::kStopped);
  }
}

void begin_migration(Vm& vm, HostId target_host, std::uint32_t bandwidth_mib_s) {
  allocate_epoch(vm);
  vm.state = VmState::kMigrating;
  vm.migration_phase = MigrationPhase::kPreparing;
  vm.target_host = target_host;
  vm.migration_bandwidth_mib_s = bandwidth_mib_s;
}

void complete_migration(Vm& vm) {
  QFENCE_PROBE("migration_completed");
  promote_target(vm, VmState::kStarting);
}

void finish_migration_abort(Vm& vm, std::int64_t now_ms) {
  QFENCE_PROBE("migration_aborted");
  const bool may_be_paused = vm.migration_phase == MigrationPhase::kSending ||
                             vm.migration_phase == MigrationPhase::kAborting;
  clear_target(vm);
  if (vm.state == VmState::kMigrating) {
    vm.state = may_be_paused ? VmState::kStarting : VmState::kRunning;
    vm.cause = VmCause::kMigrationAborted;
    vm.backoff_end_ms = now_ms + kMigrationRetryMs;
  }
}

}  // namespace qfence

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/host_runtime.h"
#include "core/watchdog/instance_table.h"
#include "core/watchdog/short_lease_switch.h"

namespace qfence {

struct WatchdogCoreConfig {
  std::uint64_t seed = 0;  // Of the join tokens. Must be random for each run of a watchdog.
  // The longest time from WatchdogOutput::reset_time until the host has stopped writing.
  Duration reset_latency = 50ms;
  // Added to each LeaseExtension::stop_budget: reset_latency less the shortest time to a reset,
  // since a stop that is verified while the device counts down still prevents the reset.
  Duration extra_stop_budget{};
  // Replaces a smaller LeaseExtension::stop_budget. With extra_stop_budget, it is the stop budget
  // of the short lease. It is zero for a timer that is no device, which takes
  // kDefaultShortStopBudget.
  Duration min_stop_budget{};
  std::string last_fence_reason;
};

// The caller logs `extensions`, then sets the timer and the filter, then performs `actions` in
// order.
struct [[nodiscard]] WatchdogOutput {
  // Each advance of the deadline, by a renewal or by the watchdog itself.
  std::vector<LeaseExtension> extensions;
  // In every output: the host must reset at this time unless a later output says otherwise, even if
  // the watchdog is frozen or dead. Empty: the timer is off.
  std::optional<MonotonicTime> reset_time;
  // In every output: the storage filter drops this host's storage traffic from this time on.
  std::optional<MonotonicTime> block_time;
  // It passes NFS, since every guest there has drained and must be able to release its locks.
  bool passes_nfs = false;
  // Every guest behind the filter is killed for good: fail the writes that block devices queue.
  bool discards_writes = false;
  std::vector<InstanceAction> actions;
  // Set if they changed: the slot writers that must run. Apply it before slot_requests.
  std::optional<std::vector<SlotWriterSpec>> slot_writers;
  std::vector<SlotWriterRequest> slot_requests;
  std::vector<ShortLeaseEvent> short_lease_events;
  std::vector<InstanceReport> reports;
  std::optional<WatchdogStatus> status;  // Set if it changed. Deliver it before `reports`.
};

// Decides when one host's VMs may run, and when the host must reset. Performs no I/O and reads no
// clock. Call take_output() after each batch of inputs and at get_next_wakeup().
//
// In kUnbound no VM exists and no policy applies, so the host may acknowledge any arm generation.
class WatchdogCore {
 public:
  // Starts in kStopping.
  explicit WatchdogCore(const WatchdogCoreConfig& config);

  // The VMs of earlier runs of the watchdog are verified to be gone.
  void handle_earlier_instances_gone();
  // A daemon of this cluster member has connected. Incarnations are unique only within one member,
  // so the previous member's VMs are killed and its incarnations are never reported again.
  void handle_member(const std::string& member_identity, MonotonicTime now);
  void handle_policy(const WatchdogPolicy& policy, MonotonicTime now);
  void handle_extension(const LeaseExtension& extension, MonotonicTime now);
  // The clock stood still for a time, so every deadline is void.
  void handle_suspend(MonotonicTime now);
  // Why the device's last keepalive failed, or empty. No extension is accepted until one succeeds.
  void handle_device_error(const std::string& error) { status_.device_error = error; }
  // Whether the storage filter is verified to have enforced the latest block_time. Call it before
  // each take_output().
  void handle_filter_state(bool is_sealed) { is_filter_sealed_ = is_sealed; }
  // Why a freeze could kill a guest or reset the host, or kNone. It holds until the next call.
  void handle_freeze_blocker(ShortLeaseBlocker blocker) {
    short_lease_.handle_freeze_blocker(std::move(blocker));
  }
  void handle_slot_answer(const SlotWriterAnswer& answer, MonotonicTime now) {
    short_lease_.handle_answer(answer, now);
  }
  // Kills the VMs and abandons the incarnation.
  void abandon_incarnation(const std::string& reason, MonotonicTime now);

  // Ignores a request of another incarnation. In kBound and kFrozen a launch waits for the lease.
  void handle_request(const InstanceRequest& request);
  // What the process did. For kStopped the core replaces the cause if it asked for the stop.
  void handle_report(const InstanceReport& report) { instances_.handle_report(report); }
  void handle_freeze_progress(VmId vm, Epoch epoch, FreezeProgress progress) {
    instances_.handle_freeze_progress(vm, epoch, progress);
  }

  WatchdogOutput take_output(MonotonicTime now);
  std::optional<MonotonicTime> get_next_wakeup() const;

  bool has_failover_delay() const { return policy_.short_lease.failover_delay.has_value(); }

  // What a daemon receives when it connects.
  const WatchdogStatus& get_status() const { return status_; }
  std::vector<InstanceReport> get_reports() const { return instances_.get_reports(); }

 private:
  bool is_bound() const;
  bool is_lease_usable(MonotonicTime now) const;
  MonotonicTime get_stop_time() const;          // Precondition: a deadline exists.
  MonotonicTime get_io_drain_deadline() const;  // Precondition: the timer is on.
  Duration get_deadline_stop_budget() const;
  void advance_deadline(MonotonicTime now);
  void bind_incarnation(const WatchdogPolicy& policy);
  void update_arming(MonotonicTime now);
  void update_lease_phase(MonotonicTime now);
  void handle_lease_loss(MonotonicTime now);
  void start_reset_timer(MonotonicTime now);
  bool take_io_drain_timeout(MonotonicTime now);
  void verify_freeze(MonotonicTime now);
  void verify_stop(MonotonicTime now);
  bool is_filter_closed() const { return blocked_path_ != StoragePath::kUnfiltered; }
  bool is_quiescent() const;
  void check_invariants(const WatchdogOutput& output, MonotonicTime now) const;

  WatchdogCoreConfig config_;
  std::string member_identity_;
  WatchdogStatus status_;
  std::optional<WatchdogStatus> published_status_;
  WatchdogPolicy policy_;  // Of the bound incarnation, or of the one that is being stopped.
  InstanceTable instances_;
  bool are_earlier_instances_gone_ = false;
  bool is_device_too_slow_ = false;  // extra_stop_budget leaves too little time for renewals.
  LeaseDeadline lease_{config_.reset_latency};
  Incarnation lease_incarnation_;
  Duration long_stop_budget_;
  ShortLeaseSwitch short_lease_;
  std::vector<SlotWriterSpec> published_slot_writers_;
  MonotonicTime output_time_;  // Of the last take_output().
  // The time by which the timer has reset the host. Empty while the timer is off.
  std::optional<MonotonicTime> enforced_deadline_;
  std::optional<MonotonicTime> io_drain_deadline_;  // Of a freeze or a stop.
  // Of a freeze on the short lease. It replaces io_drain_deadline_ if no guest would be killed.
  std::optional<MonotonicTime> early_block_time_;
  MonotonicTime abandon_time_;
  // The highest path of the instances that rely on the filter. kUnfiltered leaves the filter open.
  StoragePath blocked_path_ = StoragePath::kUnfiltered;
  bool is_filter_sealed_ = false;
  // An arm waits until this time for a usable lease, since it can arrive before the first renewal.
  std::optional<MonotonicTime> arm_timeout_;
  std::vector<LeaseExtension> extensions_;
};

}  // namespace qfence

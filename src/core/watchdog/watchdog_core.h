#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/host_runtime.h"
#include "core/watchdog/instance_table.h"

namespace qfence {

struct WatchdogCoreConfig {
  std::uint64_t seed = 0;  // Of the join tokens. Must be random for each run of a watchdog.
  // The longest time from WatchdogOutput::reset_time until the host has stopped writing.
  Duration reset_latency = 50ms;
  Duration extra_stop_budget{};  // Added to each LeaseExtension::stop_budget, for a real device.
  std::string last_fence_reason;
};

// The caller logs `extensions`, then sets the reset timer, then performs `actions` in order.
struct [[nodiscard]] WatchdogOutput {
  std::vector<LeaseExtension> extensions;  // Each advance of the deadline.
  // In every output: the host must reset at this time unless a later output says otherwise, even if
  // the watchdog is frozen or dead. Empty: the timer is off.
  std::optional<MonotonicTime> reset_time;
  std::vector<InstanceAction> actions;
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
  // Kills the VMs and abandons the incarnation.
  void abandon_incarnation(const std::string& reason, MonotonicTime now);

  // Ignores a request of another incarnation. In kBound and kFrozen a launch waits for the lease.
  void handle_request(const InstanceRequest& request);
  // What the process did. For kStopped the core replaces the cause if it asked for the stop.
  void handle_report(const InstanceReport& report) { instances_.handle_report(report); }
  void handle_frozen(VmId vm, Epoch epoch) { instances_.handle_frozen(vm, epoch); }
  // The instance sends nothing more, but its kStopped report waits for writes in the network.
  void handle_exit(VmId vm, Epoch epoch) { instances_.handle_exit(vm, epoch); }

  WatchdogOutput take_output(MonotonicTime now);
  std::optional<MonotonicTime> get_next_wakeup() const;

  // What a daemon receives when it connects.
  const WatchdogStatus& get_status() const { return status_; }
  std::vector<InstanceReport> get_reports() const { return instances_.get_reports(); }

 private:
  bool is_bound() const;
  bool is_lease_usable(MonotonicTime now) const;
  void bind_incarnation(const WatchdogPolicy& policy);
  void update_arming(MonotonicTime now);
  void update_lease_phase(MonotonicTime now);
  void handle_lease_loss(MonotonicTime now);
  void start_reset_timer(MonotonicTime now);
  void verify_stop(MonotonicTime now);

  WatchdogCoreConfig config_;
  std::string member_identity_;
  WatchdogStatus status_;
  std::optional<WatchdogStatus> published_status_;
  WatchdogPolicy policy_;  // Of the bound incarnation, or of the one that is being stopped.
  InstanceTable instances_;
  bool are_earlier_instances_gone_ = false;
  bool is_device_too_slow_ = false;  // extra_stop_budget leaves too little time for renewals.
  std::optional<MonotonicTime> deadline_;
  std::optional<MonotonicTime> reset_time_;
  // An arm waits until this time for a usable lease, since it can arrive before the first renewal.
  std::optional<MonotonicTime> arm_timeout_;
  std::vector<LeaseExtension> extensions_;
};

}  // namespace qfence

#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/agent/boot_agent.h"
#include "core/agent/image_agent.h"
#include "core/agent/instance_command.h"
#include "core/agent/launch_pacer.h"
#include "core/agent/migration_pacer.h"
#include "core/agent/supervisor_messages.h"
#include "core/state/cluster_state.h"

namespace qfence {

// A launch that reports no progress for this long is killed, and the VM starts on another host.
inline constexpr Duration kLaunchTimeout = 30s;
// A launch is stalled after this time without progress, or after kMaxLaunchTime in any case, unless
// another launch of its host has just succeeded. The leader may then have it killed.
inline constexpr Duration kStalledLaunchTime = 8s;
inline constexpr Duration kMaxLaunchTime = 24s;
// A start is reported as overdue after this time, which includes the wait for a launch slot.
inline constexpr Duration kOverdueStartTime = kLaunchTimeout + 5s;
// A stop is reported as overdue this long after SIGKILL. A large QEMU needs that long to exit.
inline constexpr Duration kOverdueKillTime = 20s;

struct AgentOutput {
  std::vector<InstanceCommand> instance_commands;
  std::vector<cluster_pb::Command> reports;  // All that the committed state does not reflect yet.
  MonotonicTime next_wakeup = MonotonicTime::max();
};

// Brings the instances of one incarnation of this host into line with the committed state.
// Level-triggered: after a daemon restart a new agent continues from the watchdog's reports.
class VmAgent {
 public:
  void handle_report(const InstanceReport& report);
  void handle_cpu_sample(const CpuSample& sample, MonotonicTime now) {
    pacer_.handle_cpu_sample(sample, now);
  }
  // Gives the start back unless it has begun. With ends_stalled_launch, it instead kills the
  // launch if that is still stalled.
  void request_withdrawal(VmId vm, Epoch epoch, bool ends_stalled_launch);
  LaunchStatus get_launch_status(MonotonicTime now) const;
  bool has_waiting_starts() const { return !waiting_vms_.empty(); }
  // kLaunchTimeout then counts from the next reconcile_instances().
  void restart_launch_timeouts() {
    for (auto& [id, instance] : instances_) {
      instance.progress_time.reset();
    }
  }
  // A frozen guest cannot shut down, so freeze_duration does not count toward shutdown_timeout_ms.
  void postpone_shutdown_timeouts(Duration freeze_duration);
  // The instances that write one of `datastores` are killed, without waiting for a commit.
  void set_lost_claims(std::vector<DatastoreId> datastores) {
    lost_claims_ = std::move(datastores);
  }
  // Shuts down each guest that runs now, whatever the committed state says from then on.
  void abandon_guests();
  bool have_all_stopped() const;
  // No launch or migration target of these VMs begins.
  void set_deferred_vms(std::set<VmId> ids) { deferred_vms_ = std::move(ids); }
  void set_boot_directives(const BootDirectives& directives);
  void set_migration_paces(std::map<VmId, MigrationPace> paces) {
    migration_paces_ = std::move(paces);
  }
  void set_image_progress(std::map<VmId, ImageProgress> progress) {
    image_progress_ = std::move(progress);
  }
  // Returns null if the watchdog has not reported that instance.
  const InstanceReport* find_report(VmId vm, Epoch epoch) const;
  bool has_instance(VmId vm) const { return instances_.contains(vm); }
  // The VMs whose current instance runs on `host`, or is paused before its first instruction.
  std::vector<VmId> list_opened_vms(const ClusterState& state, HostId host) const;
  // Precondition: the watchdog is bound to host.incarnation.
  AgentOutput reconcile_instances(const ClusterState& state, const Host& host,
                                  std::size_t launch_limit, MonotonicTime now);

 private:
  struct Instance {
    Epoch epoch;
    std::optional<InstanceReport> report;
    std::optional<std::pair<InstanceGoal, Epoch>> goal;  // With the migration target's epoch.
    MonotonicTime goal_time;
    bool is_commanded = false;  // The current goal was sent to the watchdog.
    MonotonicTime resend_time;
    std::optional<BootDirective> boot;
    SupervisorDirectives directives;  // Of the latest GuestUpdate.
    bool is_inherited = false;        // An earlier daemon has launched it.
    InstanceAttributes sent_attributes;
    // Of the first command or the latest progress report; unset until the next reconciliation.
    std::optional<MonotonicTime> progress_time;
    std::optional<MonotonicTime> kill_time;
    bool has_launch_timed_out = false;
    bool has_lost_claim = false;
    bool is_abandoned = false;
    bool is_end_requested = false;  // Set only while the launch is stalled, or once it is killed.
    bool is_withdrawing = false;    // Until the watchdog has answered. No launch is commanded.
    MonotonicTime stop_report_time = MonotonicTime::max();

    InstancePhase get_phase() const { return report ? report->phase : InstancePhase::kStarting; }
    bool is_new() const { return !is_commanded && !report; }
  };
  class Reconciliation;

  Instance* find_or_add_instance(VmId vm, Epoch epoch);
  void remove_undesired_instances(const ClusterState& state, const Host& host, AgentOutput& output);
  // Precondition: the VM is among the launches of pacer_.
  bool is_launch_stalled(VmId vm, MonotonicTime now) const;
  void end_finished_launches(const ClusterState& state, MonotonicTime now);

  std::map<VmId, Instance> instances_;  // The highest epoch of each VM.
  std::vector<DatastoreId> lost_claims_;
  std::set<VmId> deferred_vms_;
  std::map<VmId, ImageProgress> image_progress_;
  std::map<VmId, MigrationPace> migration_paces_;
  LaunchPacer pacer_;
  std::vector<VmId> waiting_vms_;  // They wait for a launch slot, in this order.
};

}  // namespace qfence

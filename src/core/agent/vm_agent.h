#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/agent/instance_command.h"
#include "core/state/cluster_state.h"

namespace qfence {

// On each host. A launch ends when its VM has opened its disk.
inline constexpr std::size_t kMaxConcurrentLaunches = 8;
// A launch that has not opened its disk within this time is killed and counts as a failed start.
inline constexpr Duration kLaunchTimeout = 30s;

// The longest wait, beyond the fence margin, between the exit of `vm` and the report of its stop.
Duration get_io_drain_time(const ClusterState& state, const Vm& vm);

struct AgentOutput {
  std::vector<InstanceCommand> instance_commands;
  // All that the committed state does not reflect yet, or none while all of them can be delayed.
  std::vector<cluster_pb::Command> reports;
  MonotonicTime next_wakeup = MonotonicTime::max();
};

// Brings the instances of one incarnation of this host into line with the committed state.
// Level-triggered: after a daemon restart a new agent continues from the watchdog's reports.
class VmAgent {
 public:
  void handle_report(const InstanceReport& report);
  bool has_instance(VmId vm) const { return instances_.contains(vm); }
  // Precondition: the watchdog is bound to host.incarnation.
  AgentOutput reconcile_instances(const ClusterState& state, const Host& host, MonotonicTime now);

 private:
  struct Instance {
    Epoch epoch;
    std::optional<InstanceReport> report;
    std::optional<std::pair<InstanceGoal, Epoch>> commanded;  // With the migration target's epoch.
    MonotonicTime first_command_time;
    MonotonicTime resend_time;
    MonotonicTime stop_report_time = MonotonicTime::max();
    bool has_launch_timed_out = false;

    bool has_left_starting() const { return report && report->phase != InstancePhase::kStarting; }
  };

  Instance* find_or_add_instance(VmId vm, Epoch epoch);
  void remove_undesired_instances(const ClusterState& state, const Host& host, AgentOutput& output);
  static void drive_instance(const ClusterState& state, const Host& host, const Vm& vm,
                             const DesiredInstance& desired, Instance& instance, MonotonicTime now,
                             AgentOutput& output);

  std::map<VmId, Instance> instances_;  // The highest epoch of each VM.
};

}  // namespace qfence

#include "core/agent/vm_agent.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "core/lease/timers.h"
#include "core/state/active_disk_list.h"
#include "core/state/commands.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

constexpr Duration kResendInterval = 2s;
constexpr Duration kBaseReportDelay = 100ms;
constexpr Duration kReportDelayPerHost = 500us;

// Every host stores and applies each report, in competition with the placements and launches that
// a recovery still has in progress. So the success of a recovered VM's launch is reported no sooner
// than this long after its start, unless another start may be waiting for that report.
Duration get_report_delay(const ClusterState& state, const InstanceReport& report) {
  const cluster_pb::Settings& settings = state.get_settings();
  const bool may_block_starts = settings.max_starts_per_host() != 0 ||
                                settings.max_starts_per_cluster() != 0 ||
                                state.get_rule_set().inherited_priorities.contains(report.vm);
  if (report.phase != InstancePhase::kRunning || may_block_starts ||
      state.find_vm(report.vm)->cause != VmCause::kHostFenced) {
    return 0s;
  }
  return kBaseReportDelay + kReportDelayPerHost * std::ssize(state.get_hosts());
}

// QEMU's exit recalls no write that is in the network, and only epochs would stop one. A guest can
// have as much I/O outstanding as one on a fenced host, so it waits as long: a crash during a
// requested shutdown looks like a clean exit. A migration's source has flushed its writes, and its
// paused target has issued none.
Duration get_stop_report_delay(const ClusterState& state, const InstanceReport& report,
                               bool has_launch_timed_out) {
  const Vm& vm = *state.find_vm(report.vm);
  if (report.stop_cause == StopCause::kMigrated || !needs_io_drain(*vm.spec)) {
    return 0s;
  }
  const bool has_outstanding_io =
      report.epoch == vm.epoch &&
      (report.stop_cause != StopCause::kStartFailed || has_launch_timed_out);
  return kFenceMargin + (has_outstanding_io ? get_io_drain_time(state, vm) : 0s);
}

InstanceCommand make_command(const ClusterState& state, const Host& host, const Vm& vm,
                             const DesiredInstance& desired) {
  const Host* peer = state.find_host(desired.migration_peer);
  const bool may_open_paths = desired.goal == InstanceGoal::kRun && needs_io_drain(*vm.spec);
  return {.vm = vm.id,
          .epoch = desired.epoch,
          .incarnation = host.incarnation,
          .goal = desired.goal,
          .spec = vm.spec,
          .is_adoption = desired.is_adoption,
          .migration_address = desired.migration_address,
          .target_host_name = peer != nullptr ? peer->get_name() : "",
          .target_epoch = desired.migration_epoch,
          .migration_bandwidth_mib_s = desired.migration_bandwidth_mib_s,
          .active_disks = may_open_paths ? list_active_disks(state) : std::vector<ActiveDisk>()};
}

}  // namespace

Duration get_io_drain_time(const ClusterState& state, const Vm& vm) {
  return from_milliseconds(needs_io_drain(*vm.spec) ? state.get_settings().io_drain_ms() : 0);
}

VmAgent::Instance* VmAgent::find_or_add_instance(VmId vm, Epoch epoch) {
  Instance& instance = instances_[vm];
  if (instance.epoch < epoch) {
    instance = {.epoch = epoch};
  }
  return instance.epoch == epoch ? &instance : nullptr;
}

void VmAgent::handle_report(const InstanceReport& report) {
  if (Instance* instance = find_or_add_instance(report.vm, report.epoch)) {
    instance->report = report;
    if (instance->has_launch_timed_out && report.phase == InstancePhase::kStopped) {
      instance->report->stop_cause = StopCause::kStartFailed;
      instance->report->detail =
          fmt::format("the disk was not opened within {} ms", to_milliseconds(kLaunchTimeout));
    }
  }
}

AgentOutput VmAgent::reconcile_instances(const ClusterState& state, const Host& host,
                                         MonotonicTime now) {
  AgentOutput output;
  remove_undesired_instances(state, host, output);
  std::vector<const Vm*> waiting_vms;
  std::size_t launch_count = 0;
  MonotonicTime report_time = MonotonicTime::max();
  for (const VmId id : state.get_vm_ids(host.id)) {
    const std::optional<DesiredInstance> desired = state.get_desired_instance(host.id, id);
    Instance* instance = desired ? find_or_add_instance(id, desired->epoch) : nullptr;
    if (instance == nullptr) {
      continue;
    }
    if (instance->report && state.is_report_needed(host.id, *instance->report)) {
      if (instance->report->phase == InstancePhase::kStopped) {
        const Duration delay =
            get_stop_report_delay(state, *instance->report, instance->has_launch_timed_out);
        instance->stop_report_time = std::min(instance->stop_report_time, now + delay);
        if (now < instance->stop_report_time) {
          output.next_wakeup = std::min(output.next_wakeup, instance->stop_report_time);
          continue;
        }
      }
      output.reports.push_back(make_report_command(host.id, host.incarnation, *instance->report));
      report_time = std::min(
          report_time, instance->first_command_time + get_report_delay(state, *instance->report));
      continue;
    }
    const bool is_launch = desired->goal == InstanceGoal::kRun && !instance->has_left_starting();
    if (is_launch && !instance->commanded && !instance->report) {
      waiting_vms.push_back(state.find_vm(id));
      continue;
    }
    launch_count += is_launch ? 1 : 0;
    drive_instance(state, host, *state.find_vm(id), *desired, *instance, now, output);
  }
  if (now < report_time) {
    output.reports.clear();
    output.next_wakeup = std::min(output.next_wakeup, report_time);
  }

  std::ranges::stable_sort(waiting_vms, std::greater(),
                           [](const Vm* vm) { return vm->spec->priority(); });
  for (const Vm* vm : waiting_vms) {
    if (launch_count++ >= kMaxConcurrentLaunches) {
      break;
    }
    drive_instance(state, host, *vm, *state.get_desired_instance(host.id, vm->id),
                   instances_.at(vm->id), now, output);
  }
  return output;
}

void VmAgent::drive_instance(const ClusterState& state, const Host& host, const Vm& vm,
                             const DesiredInstance& desired, Instance& instance, MonotonicTime now,
                             AgentOutput& output) {
  const std::pair goal{desired.goal, desired.migration_epoch};
  const bool is_new_goal = instance.commanded != goal;
  // A launch cannot finish without storage, and that is not a failure of the VM.
  if (is_new_goal || !host.has_storage) {
    instance.commanded = goal;
    instance.first_command_time = now;
  }
  if (is_new_goal || (desired.is_confirmation_pending && now >= instance.resend_time)) {
    InstanceCommand command = make_command(state, host, vm, desired);
    if (desired.goal != InstanceGoal::kStop && !instance.has_left_starting() &&
        now - instance.first_command_time >= kLaunchTimeout) {
      QFENCE_PROBE("node_launch_timed_out");
      instance.has_launch_timed_out = true;
      command.goal = InstanceGoal::kStop;
      command.is_forced = true;
    }
    if (command.goal == InstanceGoal::kStop && !is_new_goal &&
        QFENCE_MUTANT("node_hung_stop_counts_as_stopped")) {
      instance.report = {vm.id, desired.epoch, InstancePhase::kStopped, StopCause::kRequested};
    }
    output.instance_commands.push_back(std::move(command));
    instance.resend_time = now + kResendInterval;
  }
  if (desired.is_confirmation_pending) {
    output.next_wakeup = std::min(output.next_wakeup, instance.resend_time);
  }
}

void VmAgent::remove_undesired_instances(const ClusterState& state, const Host& host,
                                         AgentOutput& output) {
  std::erase_if(instances_, [&](const auto& item) {
    const auto& [id, instance] = item;
    if (state.get_desired_instance(host.id, id)) {
      return false;
    }
    // Possible only if the log lost entries, after an operator accepted a bare majority.
    if (instance.report && instance.report->phase != InstancePhase::kStopped) {
      output.instance_commands.push_back({.vm = id,
                                          .epoch = instance.epoch,
                                          .incarnation = host.incarnation,
                                          .goal = InstanceGoal::kStop,
                                          .is_forced = true});
    }
    return true;
  });
}

}  // namespace qfence

#include "core/agent/vm_agent.h"

#include <algorithm>

#include "base/check.h"
#include "base/instrumentation.h"
#include "core/agent/guest_reporter.h"
#include "core/agent/io_drain.h"
#include "core/state/commands.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/datastores/storage_fence.h"
#include "core/state/guests/block_service_disks.h"
#include "core/state/guests/guest_status.h"
#include "core/state/guests/migration_abort.h"
#include "core/state/migration_limits.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

constexpr Duration kResendInterval = 2s;
// Replaces kOverdueKillTime for a guest without storage, which must run elsewhere within P3.
constexpr Duration kHeldWriteTimeout = 30s;
constexpr Duration kOverdueKillTimeWithoutStorage = 5s;
// Limits shutdown_timeout_ms for a guest that has had no network for service_link_timeout_ms.
constexpr Duration kServiceHandoverShutdownTimeout = 5s;
// libvirt ends the target when the source aborts. A target that remains for this long is killed.
constexpr Duration kMigrationAbortTimeout = 10s;
// Bounds the size of each append response.
constexpr std::size_t kMaxListedStartCount = 128;
// The daemon samples the processors only when it wakes up.
constexpr Duration kCpuSampleWakeupInterval = 100ms;

Duration get_shutdown_timeout(const Vm& vm) {
  const Duration timeout = from_milliseconds(vm.get_latest_spec().shutdown_timeout_ms());
  return vm.cause == VmCause::kServiceLinkLost ? std::min(timeout, kServiceHandoverShutdownTimeout)
                                               : timeout;
}

std::shared_ptr<const cluster_pb::VmSpec> copy_spec(const Vm& vm) {
  return std::make_shared<const cluster_pb::VmSpec>(vm.spec->make_message());
}

InstanceCommand make_command(const ClusterState& state, const Host& host, const Vm& vm,
                             const DesiredInstance& desired) {
  const Host* peer = state.find_host(desired.migration_peer);
  // The supervisor of a guest that 0.6.0 has started keeps this rate; a later one is paced.
  const bool is_rate_automatic = desired.goal == InstanceGoal::kSend &&
                                 state.has_feature_version(3) &&
                                 desired.migration_bandwidth_mib_s == 0;
  return {.vm = vm.id,
          .epoch = desired.epoch,
          .incarnation = host.incarnation,
          .goal = desired.goal,
          .spec = copy_spec(vm),
          .is_adoption = desired.is_adoption,
          .migration_address = desired.migration_address,
          .target_host_name = peer != nullptr ? peer->get_name() : "",
          .target_epoch = desired.migration_epoch,
          .migration_bandwidth_mib_s =
              is_rate_automatic ? kFixedMigrationMibPerSecond : desired.migration_bandwidth_mib_s,
          .opened_exports = list_opened_exports(state, vm),
          .conflicting_exports = list_foreign_exports(state, vm)};
}

std::string describe_timeout(bool is_end_requested) {
  return is_end_requested
             ? "was far slower than those of other hosts"
             : fmt::format("made no progress for {} ms", to_milliseconds(kLaunchTimeout));
}

// By priority, but the retry of a launch that hung follows every other one.
bool is_launched_before(const Vm* first, const Vm* second) {
  const auto get_rank = [](const Vm* vm) {
    return std::pair(vm->cause != VmCause::kStartTimedOut, vm->spec->priority());
  };
  return get_rank(first) > get_rank(second);
}

}  // namespace

// One pass over the instances of a host, at one time.
class VmAgent::Reconciliation {
 public:
  Reconciliation(const ClusterState& state, const Host& host, MonotonicTime now,
                 AgentOutput& output)
      : state_(state), host_(host), now_(now), output_(output) {}

  // Returns whether the state has yet to learn the watchdog's latest report.
  bool report_phase(Instance& instance) {
    if (!instance.report || !state_.is_report_needed(host_.id, *instance.report)) {
      return false;
    }
    InstanceReport report = *instance.report;
    if (report.phase == InstancePhase::kStopped) {
      instance.stop_report_time =
          std::min(instance.stop_report_time, now_ + get_stop_report_delay(state_, report));
      if (!check_deadline(instance.stop_report_time)) {
        return true;
      }
    }
    if (report.phase == InstancePhase::kStopped && instance.has_lost_claim &&
        report.stop_cause != StopCause::kMigrated) {
      report.stop_cause = StopCause::kStorageUnavailable;
      report.detail = "it was killed, because another cluster has claimed its datastore";
    }
    output_.reports.push_back(make_report_command(host_.id, host_.incarnation, report));
    output_.reports.back().mutable_report_instance()->set_failure_kind(
        get_reported_failure_kind(report));
    return true;
  }

  // Returns whether the state has yet to learn something about the guest.
  bool report_guest(const Vm& vm, const ImageProgress& images, const MigrationPace& pace,
                    Instance& instance) {
    GuestUpdate update =
        reconcile_guest(state_, host_, vm, instance.report,
                        instance.boot && instance.boot->is_reported_as_throttled, images, pace);
    instance.directives = std::move(update.directives);
    if (update.command) {
      output_.reports.push_back(std::move(*update.command));
    }
    return update.command.has_value();
  }

  void update_goal(const Vm& vm, const DesiredInstance& desired, Instance& instance) const {
    const std::pair goal{desired.goal, desired.migration_epoch};
    const bool is_new_goal = std::exchange(instance.goal, goal) != goal;
    instance.is_commanded &= !is_new_goal;
    // A launch cannot finish without storage, so its timers do not run.
    if (is_new_goal ||
        (desired.goal != InstanceGoal::kStop && has_lost_storage(state_, vm, host_))) {
      instance.goal_time = now_;
      instance.progress_time.reset();
    }
  }

  void send_goal(const Vm& vm, DesiredInstance desired, Instance& instance) {
    if (desired.goal == InstanceGoal::kStop && instance.get_phase() == InstancePhase::kStandby &&
        may_complete_during_abort(state_, vm) &&
        !check_deadline(instance.goal_time + kMigrationAbortTimeout)) {
      desired.goal = InstanceGoal::kReceive;
    }
    instance.progress_time = instance.progress_time.value_or(now_);
    const bool is_new_kill =
        !instance.kill_time && (instance.has_lost_claim || is_kill_due(vm, desired, instance));
    if (is_new_kill) {
      instance.kill_time = now_;
      instance.has_launch_timed_out =
          desired.goal != InstanceGoal::kStop && !instance.has_lost_claim;
    }
    const bool is_resend = desired.is_confirmation_pending && now_ >= instance.resend_time;
    InstanceAttributes attributes = make_attributes(vm, instance);
    if (instance.boot) {
      attributes[kBootOrderAttribute] = encode_boot_order(instance.boot->order);
    }
    if (!instance.is_commanded || is_new_kill || is_resend ||
        attributes != instance.sent_attributes) {
      InstanceCommand command = make_command(state_, host_, vm, desired);
      command.attributes = instance.sent_attributes = attributes;
      command.is_repeated = instance.is_commanded || instance.report;
      // Writes that the network holds look like lost storage at first, and may still arrive.
      command.has_lost_storage =
          has_lost_storage(state_, vm, host_) &&
          (vm.cause == VmCause::kStorageLost || now_ >= instance.goal_time + kHeldWriteTimeout);
      if (instance.kill_time) {
        command.goal = InstanceGoal::kStop;
        command.is_forced = true;
      }
      output_.instance_commands.push_back(std::move(command));
      instance.is_commanded = true;
      instance.resend_time = now_ + kResendInterval;
    }
    if (desired.is_confirmation_pending) {
      check_deadline(instance.resend_time);
    }
  }

  // The watchdog decides, since an earlier daemon may have sent it the launch.
  void send_withdrawal(const Vm& vm, Instance& instance) {
    if (check_deadline(instance.resend_time)) {
      output_.instance_commands.push_back({.vm = vm.id,
                                           .epoch = instance.epoch,
                                           .incarnation = host_.incarnation,
                                           .goal = InstanceGoal::kResume,
                                           .spec = copy_spec(vm),
                                           .is_withdrawal = true});
      instance.resend_time = now_ + kResendInterval;
      check_deadline(instance.resend_time);
    }
  }

  bool holds_launch_slot(const Instance& instance, Duration timeout) {
    return !instance.kill_time && !check_deadline(*instance.progress_time + timeout);
  }

  // Tells the leader that this agent works, and why the operation has not ended.
  void report_if_overdue(const Vm& vm, const DesiredInstance& desired, const Instance& instance) {
    if (!desired.is_confirmation_pending) {
      return;
    }
    const InstanceReport report{vm.id, desired.epoch, InstancePhase::kOverdue, StopCause::kNone,
                                desired.goal == InstanceGoal::kStop
                                    ? describe_overdue_stop(vm, instance)
                                    : describe_overdue_start(instance)};
    if (!report.detail.empty() && state_.is_report_needed(host_.id, report)) {
      output_.reports.push_back(make_report_command(host_.id, host_.incarnation, report));
    }
  }

 private:
  static InstanceAttributes make_attributes(const Vm& vm, const Instance& instance) {
    if (vm.spec->libvirt_xml().empty()) {
      return {};
    }
    InstanceAttributes attributes = encode_directives(instance.directives);
    if (instance.is_inherited && !instance.report->attributes.contains(kStatusAttribute)) {
      attributes.merge(encode_version_2_directives(instance.directives, *instance.report));
    }
    return attributes;
  }

  // Returns whether `deadline` has passed, and otherwise schedules a wakeup for it.
  bool check_deadline(MonotonicTime deadline) {
    if (now_ < deadline) {
      output_.next_wakeup = std::min(output_.next_wakeup, deadline);
    }
    return now_ >= deadline;
  }

  bool is_kill_due(const Vm& vm, const DesiredInstance& desired, const Instance& instance) {
    if (desired.goal == InstanceGoal::kStop) {
      // Only a guest that runs and has storage can shut down.
      return vm.is_stop_forced || vm.cause == VmCause::kStorageLost ||
             (instance.get_phase() != InstancePhase::kRunning &&
              instance.get_phase() != InstancePhase::kSendFailed) ||
             check_deadline(instance.goal_time + get_shutdown_timeout(vm));
    }
    if (desired.is_confirmation_pending && instance.get_phase() == InstancePhase::kStarting &&
        (instance.is_end_requested || check_deadline(*instance.progress_time + kLaunchTimeout))) {
      QFENCE_PROBE("node_launch_timed_out");
      return true;
    }
    return false;
  }

  // These two return an empty text while the operation is on time.
  std::string describe_overdue_stop(const Vm& vm, const Instance& instance) {
    const Duration timeout =
        vm.cause == VmCause::kStorageLost ? kOverdueKillTimeWithoutStorage : kOverdueKillTime;
    if (!instance.kill_time || !check_deadline(*instance.kill_time + timeout)) {
      return {};
    }
    return fmt::format(
        "its process has not exited {} ms after SIGKILL, so it is pinned to host {} until it exits "
        "or the host is reset",
        to_milliseconds(timeout), host_.get_name());
  }

  std::string describe_overdue_start(const Instance& instance) {
    if (!check_deadline(instance.goal_time + kOverdueStartTime)) {
      return {};
    }
    if (instance.kill_time) {
      return fmt::format(
          "its launch {} and its exit is not verified, so it is pinned to host {} until it exits "
          "or the host is reset",
          describe_timeout(instance.is_end_requested), host_.get_name());
    }
    return fmt::format("its start on host {} has taken more than {} ms; {}", host_.get_name(),
                       to_milliseconds(kOverdueStartTime),
                       instance.is_commanded ? "the hypervisor has not finished it"
                                             : "it waits for a launch slot");
  }

  const ClusterState& state_;
  const Host& host_;
  MonotonicTime now_;
  AgentOutput& output_;
};

VmAgent::Instance* VmAgent::find_or_add_instance(VmId vm, Epoch epoch) {
  Instance& instance = instances_[vm];
  if (instance.epoch < epoch) {
    instance = {.epoch = epoch};
  }
  return instance.epoch == epoch ? &instance : nullptr;
}

void VmAgent::set_boot_directives(const BootDirectives& directives) {
  for (const auto& [id, directive] : directives) {
    if (Instance* instance = find_or_add_instance(id, directive.epoch)) {
      instance->boot = directive;
    }
  }
}

const InstanceReport* VmAgent::find_report(VmId vm, Epoch epoch) const {
  const auto entry = instances_.find(vm);
  if (entry == instances_.end() || entry->second.epoch != epoch) {
    return nullptr;
  }
  const std::optional<InstanceReport>& report = entry->second.report;
  return report ? &*report : nullptr;
}

void VmAgent::handle_report(const InstanceReport& report) {
  Instance* instance = find_or_add_instance(report.vm, report.epoch);
  if (instance == nullptr) {
    return;
  }
  instance->is_inherited |= instance->is_new();
  // The watchdog of 0.6.0 has no cause for a withdrawal. It reports each epoch that it admits, so a
  // requested stop as the first report shows that it has barred this one.
  const bool is_barred = std::exchange(instance->is_withdrawing, false) &&
                         report.phase == InstancePhase::kStopped &&
                         report.stop_cause == StopCause::kRequested;
  if (is_barred) {
    instance->report = {report.vm, report.epoch, report.phase, StopCause::kWithdrawn};
    return;
  }
  if (instance->report && instance->report->stop_cause == StopCause::kWithdrawn) {
    return;  // The answer to a repeated request.
  }
  if (!instance->has_launch_timed_out) {
    if (instance->report && instance->report != classify_stop(report)) {
      instance->progress_time.reset();
    }
    instance->report = classify_stop(report);
    return;
  }
  // The guest can run, and switch disks, before the kill takes effect, so its attributes count.
  instance->report = report;
  if (report.phase == InstancePhase::kStopped) {
    instance->report->stop_cause = StopCause::kStartTimedOut;
    instance->report->detail = "the launch " + describe_timeout(instance->is_end_requested);
  } else {
    instance->report->phase = InstancePhase::kStarting;
  }
}

void VmAgent::request_withdrawal(VmId vm, Epoch epoch, bool ends_stalled_launch) {
  const auto entry = instances_.find(vm);
  if (entry == instances_.end() || entry->second.epoch != epoch) {
    return;
  }
  Instance& instance = entry->second;
  if (ends_stalled_launch) {
    instance.is_end_requested |= std::ranges::count(pacer_.list_launches(), vm) != 0;
  } else if (instance.is_new() && std::ranges::count(waiting_vms_, vm) != 0) {
    instance.is_withdrawing = true;
  }
}

LaunchStatus VmAgent::get_launch_status(MonotonicTime now) const {
  LaunchStatus status = pacer_.get_status(now);
  status.waiting_vms = waiting_vms_;
  status.waiting_vms.resize(std::min(waiting_vms_.size(), kMaxListedStartCount));
  for (const VmId id : pacer_.list_launches()) {
    if (is_launch_stalled(id, now) && status.stalled_vms.size() < kMaxListedStartCount) {
      status.stalled_vms.push_back(id);
      status.launch_interval = std::max(status.launch_interval, kLaunchTimeout);
    }
  }
  return status;
}

bool VmAgent::is_launch_stalled(VmId vm, MonotonicTime now) const {
  return now >= pacer_.get_success_time() + kStalledLaunchTime &&
         (now >= instances_.at(vm).progress_time.value_or(now) + kStalledLaunchTime ||
          now >= pacer_.get_begin_time(vm) + kMaxLaunchTime);
}

void VmAgent::end_finished_launches(const ClusterState& state, MonotonicTime now) {
  using Outcome = LaunchPacer::Outcome;
  for (const VmId id : pacer_.list_launches()) {
    const auto entry = instances_.find(id);
    const Vm* vm = state.find_vm(id);
    const Outcome failure = vm != nullptr && vm->cause == VmCause::kStartTimedOut
                                ? Outcome::kFailedAgain
                                : Outcome::kFailed;
    if (entry == instances_.end() || entry->second.is_new() || entry->second.kill_time) {
      pacer_.end_launch(id, failure, now);
    } else if (const InstancePhase phase = entry->second.get_phase();
               phase != InstancePhase::kStarting) {
      pacer_.end_launch(id, phase != InstancePhase::kStopped ? Outcome::kSucceeded : failure, now);
    } else {
      entry->second.is_end_requested &= is_launch_stalled(id, now);
    }
  }
}

void VmAgent::postpone_shutdown_timeouts(Duration freeze_duration) {
  for (auto& [id, instance] : instances_) {
    if (instance.goal && instance.goal->first == InstanceGoal::kStop && !instance.kill_time) {
      instance.goal_time += freeze_duration;
    }
  }
}

void VmAgent::abandon_guests() {
  for (auto& [id, instance] : instances_) {
    instance.is_abandoned |= instance.get_phase() == InstancePhase::kRunning ||
                             instance.get_phase() == InstancePhase::kSendFailed;
  }
}

bool VmAgent::have_all_stopped() const {
  return !instances_.empty() && std::ranges::all_of(instances_, [](const auto& item) {
    return item.second.get_phase() == InstancePhase::kStopped;
  });
}

std::vector<VmId> VmAgent::list_opened_vms(const ClusterState& state, HostId host) const {
  std::vector<VmId> ids;
  for (const auto& [id, instance] : instances_) {
    const Vm* vm = state.find_vm(id);
    if (vm != nullptr && vm->host == host && vm->epoch == instance.epoch && instance.report &&
        (instance.get_phase() == InstancePhase::kRunning ||
         (instance.get_phase() == InstancePhase::kStarting &&
          decode_supervisor_status(*instance.report).awaits_inspection()))) {
      ids.push_back(id);
    }
  }
  return ids;
}

AgentOutput VmAgent::reconcile_instances(const ClusterState& state, const Host& host,
                                         std::size_t launch_limit, MonotonicTime now) {
  QFENCE_CHECK(host.state == HostState::kOnline, "host {} runs its agent in state {}",
               host.get_name(), get_state_name(host.state));
  AgentOutput output;
  remove_undesired_instances(state, host, output);
  end_finished_launches(state, now);
  Reconciliation pass(state, host, now, output);
  std::vector<const Vm*> waiting_vms;
  std::size_t launch_count = 0;
  for (const VmId id : state.get_vm_ids(host.id)) {
    std::optional<DesiredInstance> desired = state.get_desired_instance(host.id, id);
    Instance* instance = desired ? find_or_add_instance(id, desired->epoch) : nullptr;
    if (instance == nullptr) {
      continue;
    }
    const Vm& vm = *state.find_vm(id);
    instance->has_lost_claim |= std::ranges::any_of(lost_claims_, [&](DatastoreId datastore) {
      return std::ranges::binary_search(get_datastores(state).get_vm_datastores(id).current,
                                        datastore);
    });
    const bool has_guest_report =
        pass.report_guest(vm, image_progress_[id], migration_paces_[id], *instance);
    // An adopted or released domain belongs to plain libvirt.
    const bool is_abandoned =
        instance->is_abandoned && !desired->is_adoption && !is_being_released(vm);
    if (is_abandoned) {
      desired = {.epoch = desired->epoch, .goal = InstanceGoal::kStop};
      pass.update_goal(vm, *desired, *instance);
    }
    if ((instance->has_lost_claim || is_abandoned) &&
        instance->get_phase() != InstancePhase::kStopped) {
      pass.send_goal(vm, *desired, *instance);  // Also while a report awaits its commit.
    }
    // The next instance must start from the disks that a stopped one had last.
    if ((has_guest_report && instance->get_phase() == InstancePhase::kStopped) ||
        pass.report_phase(*instance)) {
      continue;
    }
    pass.update_goal(vm, *desired, *instance);
    const bool is_launch =
        desired->goal == InstanceGoal::kRun && instance->get_phase() == InstancePhase::kStarting;
    const bool is_new = instance->is_new();
    if (is_new && deferred_vms_.contains(id) &&
        (is_launch || desired->goal == InstanceGoal::kReceive)) {
      continue;
    }
    instance->is_withdrawing &= is_new && is_launch;
    if (instance->is_withdrawing) {
      pass.send_withdrawal(vm, *instance);
    } else if (is_new && is_launch) {
      waiting_vms.push_back(&vm);
    } else {
      pass.send_goal(vm, *desired, *instance);
      if (is_launch && !instance->kill_time) {
        pacer_.begin_launch(id, now);  // An earlier daemon may have begun it.
        if (pass.holds_launch_slot(*instance, pacer_.get_slot_timeout())) {
          ++launch_count;
        } else {
          pacer_.record_stall(id);
        }
      }
    }
    pass.report_if_overdue(vm, *desired, *instance);
  }

  std::ranges::stable_sort(waiting_vms, is_launched_before);
  waiting_vms_.clear();
  for (const Vm* vm : waiting_vms) {
    if (launch_count++ >= std::min(launch_limit, pacer_.get_window(now))) {
      waiting_vms_.push_back(vm->id);
      output.next_wakeup = std::min(output.next_wakeup, now + kCpuSampleWakeupInterval);
      continue;
    }
    pass.send_goal(*vm, *state.get_desired_instance(host.id, vm->id), instances_.at(vm->id));
    pacer_.begin_launch(vm->id, now);
  }
  return output;
}

void VmAgent::remove_undesired_instances(const ClusterState& state, const Host& host,
                                         AgentOutput& output) {
  std::erase_if(instances_, [&](const auto& item) {
    const auto& [id, instance] = item;
    if (state.get_desired_instance(host.id, id)) {
      return false;
    }
    // A storage fence has replaced its stop, or the log lost entries with a bare majority.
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

#include "core/watchdog/instance_table.h"

#include <algorithm>

#include "base/check.h"
#include "base/instrumentation.h"

namespace qfence {

void InstanceTable::handle_request(const InstanceRequest& request) {
  const auto position = instances_.find({request.vm, request.epoch});
  if (position == instances_.end()) {
    admit_instance(request);
    return;
  }
  Instance& instance = position->second;
  if (request.goal == InstanceGoal::kStop && request.has_lost_storage &&
      !std::exchange(instance.request.has_lost_storage, true) && instance.state == State::kKilled) {
    actions_.push_back({InstanceOperation::kUpdate, instance.request});
  }
  if (request.goal == InstanceGoal::kStop && request.is_forced) {
    stop_instance(position, StopCause::kRequested, InstanceOperation::kKill);
    return;
  }
  for (const auto& [key, value] : request.attributes) {
    instance.has_new_attributes |= std::exchange(instance.request.attributes[key], value) != value;
  }
  if (instance.stop_cause != StopCause::kNone) {
    return;
  }
  // A standby that was never launched has received no state, so it cannot resume.
  const bool resumes_unlaunched_standby = instance.state == State::kPending &&
                                          instance.needs_resume &&
                                          request.goal != InstanceGoal::kReceive;
  if (request.goal == InstanceGoal::kStop || resumes_unlaunched_standby) {
    stop_instance(position, StopCause::kRequested, InstanceOperation::kShutDown);
    return;
  }
  instance.request.goal = request.goal;
  instance.request.target_epoch = request.target_epoch;
  instance.request.send_arguments = request.send_arguments;
}

void InstanceTable::admit_instance(const InstanceRequest& request) {
  const bool is_launch =
      request.goal == InstanceGoal::kRun || request.goal == InstanceGoal::kReceive;
  const bool is_new_epoch = request.epoch > get_highest_epoch(request.vm);
  if (!is_launch || !is_new_epoch) {
    QFENCE_PROBE("watchdog_refuses_epoch");
    const bool is_withdrawn = request.is_withdrawal && is_new_epoch;
    record_stop({request.vm, request.epoch, InstancePhase::kStopped,
                 is_withdrawn ? StopCause::kWithdrawn : StopCause::kRequested});
    return;
  }
  auto older = instances_.lower_bound({request.vm, Epoch()});
  while (older != instances_.end() && older->first.first == request.vm) {
    stop_instance(older++, StopCause::kRequested, InstanceOperation::kKill);
  }
  Instance instance{.request = request,
                    .report = {request.vm, request.epoch},
                    .needs_resume = request.goal == InstanceGoal::kReceive};
  instance.request.has_lost_storage = false;
  instances_.emplace(std::pair(request.vm, request.epoch), instance);
  reports_.push_back(instance.report);
}

void InstanceTable::handle_report(const InstanceReport& report) {
  const auto position = instances_.find({report.vm, report.epoch});
  if (position == instances_.end()) {
    return;
  }
  Instance& instance = position->second;
  instance.report = report;
  if (report.phase != InstancePhase::kStopped) {
    reports_.push_back(report);
    return;
  }
  if (instance.stop_cause != StopCause::kNone) {
    instance.report.stop_cause = instance.stop_cause;
    instance.report.detail.clear();
  } else if (instance.state == State::kFrozen && report.stop_cause != StopCause::kMigrated) {
    instance.report.stop_cause = StopCause::kLeaseLost;  // Its driver gave up the freeze.
  }
  record_stop(instance.report);
  instances_.erase(position);
}

void InstanceTable::handle_freeze_progress(VmId vm, Epoch epoch, FreezeProgress progress) {
  const auto position = instances_.find({vm, epoch});
  if (position != instances_.end() && position->second.state != State::kActive) {
    position->second.freeze = progress;
  }
}

void InstanceTable::start_pending_operations() {
  VmId previous_vm;
  for (auto& [key, instance] : instances_) {
    const bool has_older_instance = std::exchange(previous_vm, key.first) == key.first;
    if (!has_older_instance && instance.state != State::kKilled) {
      start_next_operation(instance);
    }
  }
}

void InstanceTable::start_next_operation(Instance& instance) {
  const InstanceRequest& request = instance.request;
  QFENCE_CHECK(instance.state != State::kFrozen, "VM {} epoch={} is frozen under a usable lease",
               request.vm, request.epoch);
  if (instance.state == State::kPending) {
    instance.state = State::kActive;
    actions_.push_back(
        {instance.needs_resume ? InstanceOperation::kLaunchStandby : InstanceOperation::kLaunch,
         request});
    instance.request.launch.arguments.clear();
    return;
  }
  if (std::exchange(instance.has_new_attributes, false)) {
    actions_.push_back({InstanceOperation::kUpdate, request});
  }
  if (instance.report.phase == InstancePhase::kStarting) {
    return;
  }
  // A source that shuts down is never reported as kMigrated, so its target never runs.
  const bool should_run = request.goal == InstanceGoal::kRun ||
                          request.goal == InstanceGoal::kResume ||
                          instance.stop_cause != StopCause::kNone;
  if (should_run) {
    if (std::exchange(instance.needs_resume, false)) {
      actions_.push_back({InstanceOperation::kResume, request});
    }
  } else if (request.goal == InstanceGoal::kSend &&
             request.target_epoch > instance.last_target_epoch &&
             instance.report.phase != InstancePhase::kStandby) {
    if (std::exchange(instance.needs_resume, true)) {
      actions_.push_back({InstanceOperation::kResume, request});  // Ends the previous transfer.
    }
    instance.last_target_epoch = request.target_epoch;
    actions_.push_back({InstanceOperation::kSend, request});
  }
}

void InstanceTable::stop_instance(Instances::iterator position, StopCause cause,
                                  InstanceOperation operation) {
  Instance& instance = position->second;
  if (instance.state == State::kKilled) {
    return;
  }
  if (instance.stop_cause == StopCause::kNone) {
    instance.stop_cause = cause;
  }
  const InstanceReport stopped{instance.report.vm, instance.report.epoch, InstancePhase::kStopped};
  if (instance.state == State::kPending) {
    handle_report(stopped);
    return;
  }
  // Only a guest that executes can shut down. A migration's source is resumed for that.
  const InstancePhase phase = instance.report.phase;
  const bool is_source = phase == InstancePhase::kSendFailed ||
                         (phase == InstancePhase::kRunning && instance.needs_resume);
  const bool can_shut_down =
      is_source ? instance.request.launch.is_guest : phase == InstancePhase::kRunning;
  if (instance.state != State::kActive || !can_shut_down) {
    operation = InstanceOperation::kKill;
  }
  if (operation == InstanceOperation::kKill) {
    instance.state = State::kKilled;
  }
  actions_.push_back({operation, instance.request});
}

void InstanceTable::record_stop(const InstanceReport& report) {
  InstanceReport& last_stop = last_stops_[report.vm];
  if (report.epoch > last_stop.epoch) {
    last_stop = report;
  }
  reports_.push_back(report.epoch == last_stop.epoch ? last_stop : report);
}

void InstanceTable::kill_all() {
  for (auto position = instances_.begin(); position != instances_.end();) {
    stop_instance(position++, StopCause::kLeaseLost, InstanceOperation::kKill);
  }
}

void InstanceTable::freeze_all() {
  for (auto& [key, instance] : instances_) {
    if (instance.state == State::kActive) {
      instance.state = State::kFrozen;
      actions_.push_back({InstanceOperation::kFreeze, instance.request});
    }
  }
}

StoragePath InstanceTable::get_pending_io_path() const {
  StoragePath highest_path = StoragePath::kUnfiltered;
  for (const auto& [key, instance] : instances_) {
    if (!instance.freeze.is_io_drained) {
      highest_path = std::max(highest_path, instance.freeze.path);
    }
  }
  return highest_path;
}

void InstanceTable::block_instances_with_pending_io() {
  for (auto next = instances_.begin(); next != instances_.end();) {
    const auto position = next++;
    const Instance& instance = position->second;
    if (instance.state == State::kPending || instance.freeze.is_io_drained) {
      continue;
    }
    if (instance.request.launch.is_guest && instance.freeze.path == StoragePath::kUnfiltered) {
      stop_instance(position, StopCause::kLeaseLost, InstanceOperation::kKill);
    } else {
      actions_.push_back({InstanceOperation::kBlock, instance.request});
    }
  }
}

void InstanceTable::thaw_all() {
  for (auto& [key, instance] : instances_) {
    if (instance.state == State::kFrozen) {
      instance.state = State::kActive;
      instance.freeze = {};
      actions_.push_back({InstanceOperation::kThaw, instance.request});
    }
  }
}

bool InstanceTable::are_all_quiescent(StoragePath sealed_path) const {
  return std::ranges::all_of(instances_, [&](const auto& entry) {
    const Instance& instance = entry.second;
    return instance.state == State::kPending || instance.freeze.is_io_drained ||
           (instance.freeze.path != StoragePath::kUnfiltered &&
            instance.freeze.path <= sealed_path);
  });
}

std::vector<InstanceReport> InstanceTable::get_reports() const {
  std::vector<InstanceReport> reports;
  reports.reserve(last_stops_.size() + instances_.size());
  for (const auto& [vm, report] : last_stops_) {
    reports.push_back(report);
  }
  for (const auto& [key, instance] : instances_) {
    reports.push_back(instance.report);
  }
  return reports;
}

Epoch InstanceTable::get_highest_epoch(VmId vm) const {
  const auto last_stop = last_stops_.find(vm);
  const Epoch stopped_epoch = last_stop == last_stops_.end() ? Epoch() : last_stop->second.epoch;
  auto newest = instances_.lower_bound({vm.get_next(), Epoch()});
  if (newest == instances_.begin() || (--newest)->first.first != vm) {
    return stopped_epoch;
  }
  return std::max(stopped_epoch, newest->first.second);
}

}  // namespace qfence

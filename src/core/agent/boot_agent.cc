#include "core/agent/boot_agent.h"

#include <algorithm>

#include "core/placement/boot_storage.h"
#include "core/state/guests/guest_status.h"
#include "core/state/readiness/readiness.h"

namespace qfence {
namespace {

constexpr Duration kMinReportInterval = 100ms;
constexpr Duration kMaxReportInterval = 1s;
// A throttle outlasts an election, but ends without a leader, unless it is a hard limit's.
constexpr Duration kDecisionTimeout = 10s;
// BootOrder::throttle_end advances in these steps, and is one or two of them ahead.
constexpr Duration kThrottleStep = 15s;
constexpr Duration kThrottleReportDelay = 1s;
constexpr Duration kEstimateLifetime = 60s;

// Both settings are absent below feature version 3.
bool is_admission_enabled(const ClusterState& state) {
  return state.get_settings().boot_admission() ||
         state.get_settings().max_boots_per_datastore() != 0;
}

// A guest that migrates or shuts down needs its disks, and one that is ready serves its users.
bool may_be_booting(const Vm& vm) {
  return vm.state == VmState::kStarting ||
         (vm.get_reported_state() == VmState::kRunning && vm.readiness != Readiness::kReady);
}

// The time from the start of a running VM until it must have written. A start that follows no
// failure, or comes too late for P3, has the whole time.
Duration compute_deadline_age(const ClusterState& state, const Vm& vm) {
  std::int64_t origin_ms = vm.running_since_ms;
  for (const HostFailurePointer& failure : state.get_data().incidents.get_failures()) {
    if (const int index = is_planned(*failure) ? -1 : find_row(*failure, vm.id); index >= 0) {
      const std::int64_t fault_ms = get_fault_time_ms(*failure, failure->vms(index));
      if (fault_ms + kBootAdmissionDeadlineMs > vm.running_since_ms) {
        origin_ms = std::min(origin_ms, fault_ms);
      }
    }
  }
  return from_milliseconds(origin_ms + kBootAdmissionDeadlineMs - vm.running_since_ms);
}

}  // namespace

BootAgent::TrackedBoot* BootAgent::find_or_add_boot(VmId vm, Epoch epoch) {
  TrackedBoot& boot = boots_[vm];
  if (boot.epoch < epoch) {
    boot = {.epoch = epoch};
  }
  return boot.epoch == epoch ? &boot : nullptr;
}

void BootAgent::handle_instance_report(const InstanceReport& report) {
  const auto attribute = report.attributes.find(kBootSampleAttribute);
  const std::optional<BootIoSample> sample =
      attribute != report.attributes.end() ? decode_boot_sample(attribute->second) : std::nullopt;
  if (TrackedBoot* boot = sample ? find_or_add_boot(report.vm, report.epoch) : nullptr) {
    boot->meter.handle_sample(*sample);
    boot->has_ended |= boot->meter.has_ended() || report.phase == InstancePhase::kStopped;
    boot->is_throttled |= !boot->decision_time && sample->is_throttled;
  }
}

void BootAgent::handle_decision(const boot_pb::Decision& decision, MonotonicTime now) {
  for (const boot_pb::Estimate& message : decision.estimates()) {
    KnownStorm& storm = storms_[message.storage_key()];
    storm.estimate = decode_estimate(message);
    storm.decision_time = now;
  }
  for (const bool is_throttled : {false, true}) {
    for (const std::uint64_t id :
         is_throttled ? decision.throttled_vms() : decision.admitted_vms()) {
      if (const auto entry = boots_.find(VmId(id)); entry != boots_.end()) {
        entry->second.is_throttled = is_throttled;
        entry->second.decision_time = now;
      }
    }
  }
}

BootDirectives BootAgent::update_boots(const ClusterState& state, const Host& host,
                                       MonotonicTime now) {
  const bool is_enabled = is_admission_enabled(state);
  const bool has_hard_limit = state.get_settings().max_boots_per_datastore() != 0;
  for (const VmId id : *host.vm_ids) {
    const Vm& vm = *state.find_vm(id);
    if (is_enabled && vm.host == host.id && vm.state == VmState::kStarting &&
        vm.origin == InstanceOrigin::kLaunch &&
        (!vm.spec->libvirt_xml().empty() || has_stand_in_boot(*vm.spec))) {
      if (TrackedBoot* boot = find_or_add_boot(id, vm.epoch);
          boot != nullptr && !boot->decision_time) {
        boot->is_throttled |= has_hard_limit;
      }
    }
  }
  BootDirectives directives;
  for (auto entry = boots_.begin(); entry != boots_.end();) {
    auto& [id, boot] = *entry;
    const Vm* vm = state.find_vm(id);
    if (vm == nullptr || vm->host != host.id || vm->epoch != boot.epoch) {
      entry = boots_.erase(entry);
      continue;
    }
    boot.decision_time = boot.decision_time.value_or(now);
    boot.has_ended |= !is_enabled || !may_be_booting(*vm);
    if (!boot.has_ended && !boot.deadline_age && vm->running_since_ms != 0) {
      boot.deadline_age = compute_deadline_age(state, *vm);
      boot.storage_key = get_storage_key(state, *vm);
    }
    if (const Duration age = boot.meter.get_load().age; age > 0s) {
      boot.start_time = std::min(boot.start_time, now - age);
    }
    const MonotonicTime release_time =
        has_hard_limit ? MonotonicTime::max() : get_release_time(boot, now);
    boot.is_due = (boot.is_throttled && now >= release_time) ||
                  (boot.is_due && !boot.meter.get_load().has_written);
    boot.is_throttled &=
        !boot.has_ended &&
        (has_hard_limit || (!boot.is_due && now < *boot.decision_time + kDecisionTimeout));
    // A restarted daemon does not withdraw its predecessor's report.
    if (!boot.throttle_start && get_guest_status(*vm).condition().is_boot_throttled()) {
      boot.throttle_start = now - kThrottleReportDelay;
    }
    directives[id] = make_directive(boot, release_time, now);
    ++entry;
  }
  return directives;
}

BootLoad BootAgent::get_load(VmId vm, const TrackedBoot& boot) {
  BootLoad load = boot.meter.get_load();
  load.vm = vm;
  load.is_due = boot.is_due;
  load.remaining_time =
      boot.deadline_age.value_or(from_milliseconds(kBootAdmissionDeadlineMs)) - load.age;
  return load;
}

// In whole seconds, so that the order changes rarely.
MonotonicTime BootAgent::get_release_time(const TrackedBoot& boot, MonotonicTime now) const {
  const auto storm = storms_.find(boot.storage_key);
  const BootLoad load = get_load({}, boot);
  const MonotonicTime time =
      std::min(boot.start_time, now) + load.age +
      get_throttle_allowance(load, storm != storms_.end() ? storm->second.estimate.lead_time : 0s);
  return time - time.time_since_epoch() % 1s;
}

BootDirective BootAgent::make_directive(TrackedBoot& boot, MonotonicTime release_time,
                                        MonotonicTime now) {
  BootDirective directive{.epoch = boot.epoch, .order = {.sample_interval = 0s}};
  if (!boot.has_ended) {
    directive.order.sample_interval = boot.meter.get_sample_interval(boot.is_throttled);
  }
  if (boot.is_throttled) {
    directive.order.throttle_end =
        std::min(release_time, now - now.time_since_epoch() % kThrottleStep + 2 * kThrottleStep);
  }
  if (boot.is_throttled && boot.meter.get_load().is_throttled) {
    boot.throttle_start = boot.throttle_start.value_or(now);
    directive.is_reported_as_throttled = now >= *boot.throttle_start + kThrottleReportDelay;
  } else {
    boot.throttle_start.reset();
  }
  return directive;
}

std::optional<boot_pb::Report> BootAgent::take_report(MonotonicTime now) {
  std::vector<BootLoad> loads;
  for (const auto& [id, boot] : boots_) {
    if (!boot.has_ended && boot.meter.is_booting()) {
      loads.push_back(get_load(id, boot));
    }
  }
  next_wakeup_ = MonotonicTime::max();
  if (loads.empty() && sent_loads_.empty()) {
    return std::nullopt;
  }
  next_wakeup_ = report_time_ + (loads == sent_loads_ ? kMaxReportInterval : kMinReportInterval);
  if (now < next_wakeup_) {
    return std::nullopt;
  }
  report_time_ = now;
  next_wakeup_ = now + kMaxReportInterval;
  boot_pb::Report report;
  for (const BootLoad& load : loads) {
    *report.add_loads() = encode_boot_load(load);
  }
  for (auto& [key, storm] : storms_) {
    // What is left of an earlier storm says nothing of the next one.
    if (now >= storm.decision_time + kEstimateLifetime) {
      storm.estimate = {{storm.estimate.storage.base_latency_s}};
    }
    *report.add_estimates() = encode_estimate(key, storm.estimate);
  }
  sent_loads_ = std::move(loads);
  return report;
}

}  // namespace qfence

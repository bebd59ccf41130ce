#include "core/agent/boot_agent.h"

#include <algorithm>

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
  estimates_ = decision.estimates();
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
    boot.is_throttled &=
        !boot.has_ended && (has_hard_limit || now < *boot.decision_time + kDecisionTimeout);
    directives[id] = make_directive(boot, now);
    ++entry;
  }
  return directives;
}

BootDirective BootAgent::make_directive(TrackedBoot& boot, MonotonicTime now) {
  BootDirective directive{.epoch = boot.epoch, .order = {.sample_interval = 0s}};
  if (!boot.has_ended) {
    directive.order.sample_interval = boot.meter.get_sample_interval(boot.is_throttled);
  }
  if (boot.is_throttled) {
    directive.order.throttle_end = now - now.time_since_epoch() % kThrottleStep + 2 * kThrottleStep;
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
      loads.push_back(boot.meter.get_load());
      loads.back().vm = id;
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
  *report.mutable_estimates() = estimates_;
  sent_loads_ = std::move(loads);
  return report;
}

}  // namespace qfence

#include "core/agent/readiness_agent.h"

#include <algorithm>

#include "core/state/readiness/readiness.h"
#include "core/state/readiness/ready_check.h"

namespace qfence {
namespace {

// A stand-in VM sets it when its boot has ended.
constexpr const char* kBootedAttribute = "booted";
constexpr Duration kHelperRestartInterval = 1s;
// A check fails once its helper has ended this often without a verdict.
constexpr int kMaxHelperFailureCount = 3;

// A stand-in has no agent. Its check `agent` passes when it has booted.
bool needs_helper(const StoredSpec& spec) {
  return !spec.ready_check().empty() && !(spec.libvirt_xml().empty() && has_agent_check(spec));
}

}  // namespace

void ReadinessAgent::handle_instance_report(const InstanceReport& report) {
  if (report.phase == InstancePhase::kStopped) {
    std::erase_if(booted_epochs_, [&](const auto& entry) {
      return entry.first == report.vm && entry.second <= report.epoch;
    });
  } else if (report.attributes.contains(kBootedAttribute)) {
    booted_epochs_[report.vm] = std::max(booted_epochs_[report.vm], report.epoch);
  }
}

void ReadinessAgent::handle_verdict(const ready_pb::Verdict& verdict) {
  for (auto& [id, check] : checks_) {
    if (check.request.id() != verdict.id()) {
      continue;
    }
    if (verdict.has_helper_ended()) {
      check.request.clear_id();
      check.failure = ++check.helper_failure_count < kMaxHelperFailureCount
                          ? std::nullopt
                          : std::optional(verdict.failure());
    } else {
      check.failure = verdict.failure();
      check.helper_failure_count = 0;
    }
  }
}

ReadinessOutput ReadinessAgent::take_output(const ClusterState& state, const Host* host,
                                            MonotonicTime now) {
  ReadinessOutput output;
  std::map<VmId, Check> checks;
  const bool is_active = host != nullptr && state.has_feature_version(3);
  for (const VmId id : is_active ? std::span(*host->vm_ids) : std::span<const VmId>()) {
    const Vm& vm = *state.find_vm(id);
    if (vm.host != host->id || !is_guest_running(vm) || !has_readiness(*vm.spec) ||
        (vm.readiness == Readiness::kReady && !needs_helper(*vm.spec))) {
      continue;
    }
    Check& check = checks[id] = take_check(vm);
    // The state's time is that of its last entry, so each later entry can improve the estimate.
    const std::int64_t deadline_ms = get_ready_deadline_ms(vm);
    const MonotonicTime deadline =
        now + from_milliseconds(deadline_ms - state.get_cluster_time_ms());
    check.deadline = std::exchange(check.deadline_ms, deadline_ms) == deadline_ms
                         ? std::min(check.deadline, deadline)
                         : deadline;
    if (vm.readiness == Readiness::kBooting && now < check.deadline) {
      output.next_wakeup = std::min(output.next_wakeup, check.deadline);
    }
    if (needs_helper(*vm.spec) && check.request.id() == 0) {
      request_check(check, now, output);
    }
    if (const std::optional<std::string> failure = evaluate_readiness(vm, check, now)) {
      if (cluster_pb::Command report = make_readiness_report(vm, *failure);
          is_readiness_report_needed(state, report.report_readiness())) {
        output.reports.push_back(std::move(report));
      }
    }
  }
  for (const auto& [id, check] : std::exchange(checks_, std::move(checks))) {
    if (check.request.id() != 0) {
      output.requests.emplace_back().set_id(check.request.id());
    }
  }
  return output;
}

// The check of another instance or definition stays in checks_, so that it is cancelled.
ReadinessAgent::Check ReadinessAgent::take_check(const Vm& vm) {
  if (const auto entry = checks_.find(vm.id);
      entry != checks_.end() && entry->second.epoch == vm.epoch &&
      entry->second.request.ready_check() == vm.spec->ready_check() &&
      entry->second.request.guest_timeout_ms() == vm.spec->guest_timeout_ms()) {
    return std::move(checks_.extract(entry).mapped());
  }
  Check check{.epoch = vm.epoch};
  check.request.set_ready_check(vm.spec->ready_check());
  check.request.set_domain(vm.get_name());
  check.request.set_guest_timeout_ms(vm.spec->guest_timeout_ms());
  return check;
}

void ReadinessAgent::request_check(Check& check, MonotonicTime now, ReadinessOutput& output) {
  if (now < check.request_time) {
    output.next_wakeup = std::min(output.next_wakeup, check.request_time);
    return;
  }
  check.request_time = now + kHelperRestartInterval;
  check.request.set_id(++last_request_id_);
  output.requests.push_back(check.request);
}

std::optional<std::string> ReadinessAgent::evaluate_readiness(const Vm& vm, const Check& check,
                                                              MonotonicTime now) const {
  const auto booted = booted_epochs_.find(vm.id);
  std::optional<std::string> failure = needs_helper(*vm.spec) ? check.failure : "";
  if (vm.is_boot_timed && has_stand_in_boot(*vm.spec) &&
      (booted == booted_epochs_.end() || booted->second != vm.epoch)) {
    failure = "its boot has not ended";
  }
  if (vm.readiness != Readiness::kBooting || failure == "") {
    return failure;
  }
  if (now < check.deadline) {
    return std::nullopt;
  }
  return fmt::format("ready_timeout_ms={} has passed: {}", get_ready_timeout_ms(*vm.spec),
                     failure.value_or("its check has not passed"));
}

}  // namespace qfence

#include "core/leader/boot_monitor.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/instrumentation.h"
#include "core/placement/boot_storage.h"
#include "core/state/readiness/readiness.h"

namespace qfence {
namespace {

// A new leader first hears every host, since it would admit too many of a part of the boots.
constexpr Duration kInitialDelay = 600ms;
constexpr Duration kReportTimeout = 3s;
constexpr Duration kDecisionRepeatInterval = 1s;
// A round visits every boot, so a very large storm has fewer rounds.
constexpr Duration kRoundIntervalPerBoot = 20us;

// A start that follows no failure, or comes too late for P3, has the same time from its own start.
std::int64_t compute_deadline_ms(const ClusterState& state, const Vm& vm) {
  std::int64_t origin_ms = vm.running_since_ms;
  for (const HostFailurePointer& failure : state.get_data().incidents.get_failures()) {
    if (failure->fault_time_ms() + kBootAdmissionDeadlineMs <= vm.running_since_ms) {
      continue;
    }
    const auto row = std::ranges::lower_bound(failure->vms(), vm.id.get_value(), {},
                                              &cluster_pb::AffectedVm::id);
    if (row != failure->vms().end() && VmId(row->id()) == vm.id) {
      origin_ms = std::min(origin_ms, failure->fault_time_ms());
    }
  }
  return origin_ms + kBootAdmissionDeadlineMs;
}

}  // namespace

BootMonitor::BootMonitor(Term term, MonotonicTime now)
    : term_(term), round_time_(now + kInitialDelay) {}

void BootMonitor::handle_report(HostId host, const boot_pb::Report& report, MonotonicTime now) {
  HostBoots& boots = hosts_[host];
  boots.report_time = now;
  boots.loads.resize(report.loads_size());
  std::ranges::transform(report.loads(), boots.loads.begin(), decode_boot_load);
  const bool is_in_storm = std::ranges::any_of(boots.loads, &BootLoad::is_throttled);
  for (const boot_pb::Estimate& message : report.estimates()) {
    const StorageEstimate estimate = decode_estimate(message);
    if (is_in_storm && deadlines_.empty()) {
      initial_estimates_[message.storage_key()] = estimate;
    } else {
      initial_estimates_.try_emplace(message.storage_key(), estimate.base_latency_s);
    }
  }
}

std::map<HostId, boot_pb::Decision> BootMonitor::take_decisions(const ClusterState& state,
                                                                std::int64_t cluster_time_ms,
                                                                MonotonicTime now) {
  if (now < get_next_wakeup()) {
    return {};
  }
  std::erase_if(hosts_, [&](const auto& entry) {
    return entry.second.loads.empty() || now >= entry.second.report_time + kReportTimeout;
  });
  const std::vector<VmId> throttled_vms = choose_throttled_vms(state, cluster_time_ms);
  round_time_ = now + std::max(kBootRoundInterval, std::ssize(deadlines_) * kRoundIntervalPerBoot);
  std::map<HostId, boot_pb::Decision> decisions;
  for (auto& [host, boots] : hosts_) {
    boot_pb::Decision decision;
    for (const BootLoad& load : boots.loads) {
      if (std::ranges::binary_search(throttled_vms, load.vm)) {
        QFENCE_PROBE("boot_throttled");
        decision.add_throttled_vms(load.vm.get_value());
      } else if (deadlines_.contains(load.vm)) {
        decision.add_admitted_vms(load.vm.get_value());
      }
    }
    const bool is_obeyed = std::ranges::all_of(boots.loads, [&](const BootLoad& load) {
      return load.is_throttled == std::ranges::binary_search(throttled_vms, load.vm);
    });
    if (is_obeyed && now < boots.send_time + kDecisionRepeatInterval &&
        std::ranges::equal(decision.throttled_vms(), boots.sent_decision.throttled_vms())) {
      continue;
    }
    decision.set_term(term_.get_value());
    for (const auto& [key, scheduler] : schedulers_) {
      *decision.add_estimates() = encode_estimate(key, scheduler.get_estimate());
    }
    boots.send_time = now;
    decisions[host] = boots.sent_decision = std::move(decision);
  }
  return decisions;
}

MonotonicTime BootMonitor::get_next_wakeup() const {
  return hosts_.empty() ? MonotonicTime::max() : round_time_;
}

// The result is ascending.
std::vector<VmId> BootMonitor::choose_throttled_vms(const ClusterState& state,
                                                    std::int64_t cluster_time_ms) {
  std::map<StorageKey, std::vector<Boot>> groups = group_boots(state, cluster_time_ms);
  std::erase_if(schedulers_, [&](const auto& entry) { return !groups.contains(entry.first); });
  const cluster_pb::Settings& settings = state.get_settings();
  std::vector<VmId> throttled_vms;
  for (auto& [key, boots] : groups) {
    BootScheduler& scheduler = schedulers_.try_emplace(key, initial_estimates_[key]).first->second;
    std::ranges::copy(
        scheduler.choose_throttled_vms(std::move(boots), settings.max_boots_per_datastore(),
                                       settings.boot_admission()),
        std::back_inserter(throttled_vms));
    initial_estimates_[key] = {scheduler.get_estimate().base_latency_s};
  }
  std::ranges::sort(throttled_vms);
  return throttled_vms;
}

// Also replaces deadlines_ by those of the returned boots.
std::map<BootMonitor::StorageKey, std::vector<Boot>> BootMonitor::group_boots(
    const ClusterState& state, std::int64_t cluster_time_ms) {
  std::map<StorageKey, std::vector<Boot>> groups;
  std::map<VmId, Deadline> previous_deadlines = std::exchange(deadlines_, {});
  for (const auto& [host, boots] : hosts_) {
    for (const BootLoad& load : boots.loads) {
      const Vm* vm = state.find_vm(load.vm);
      if (vm == nullptr || vm->host != host || vm->get_reported_state() != VmState::kRunning) {
        continue;
      }
      Deadline& deadline = deadlines_[load.vm] = previous_deadlines[load.vm];
      if (deadline.epoch != vm->epoch) {
        deadline = {vm->epoch, compute_deadline_ms(state, *vm)};
      }
      groups[get_storage_key(state, *vm)].push_back(
          {load, state.get_rule_set().get_effective_priority(*vm),
           from_milliseconds(deadline.time_ms - cluster_time_ms)});
    }
  }
  return groups;
}

}  // namespace qfence

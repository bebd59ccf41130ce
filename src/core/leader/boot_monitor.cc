#include "core/leader/boot_monitor.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/instrumentation.h"
#include "core/placement/boot_storage.h"

namespace qfence {
namespace {

// A new leader first hears every host, since it would admit too many of a part of the boots.
constexpr Duration kInitialDelay = 600ms;
constexpr Duration kReportTimeout = 3s;
constexpr Duration kDecisionRepeatInterval = 1s;
// A round visits every boot, so a very large storm has fewer rounds.
constexpr Duration kRoundIntervalPerBoot = 20us;

}  // namespace

BootMonitor::BootMonitor(Term term, MonotonicTime now)
    : term_(term), election_time_(now), round_time_(now + kInitialDelay) {}

void BootMonitor::handle_report(HostId host, const boot_pb::Report& report, MonotonicTime now) {
  HostBoots& boots = hosts_[host];
  boots.report_time = now;
  boots.loads.resize(report.loads_size());
  std::ranges::transform(report.loads(), boots.loads.begin(), decode_boot_load);
  const bool is_in_inherited_storm = std::ranges::any_of(
      boots.loads, [&](const BootLoad& load) { return load.age > now - election_time_; });
  for (const boot_pb::Estimate& message : report.estimates()) {
    const StormEstimate estimate = decode_estimate(message);
    StormEstimate& initial = initial_estimates_[message.storage_key()];
    if (is_in_inherited_storm) {
      initial = estimate;
    } else if (initial.storage.base_latency_s == 0) {
      initial.storage.base_latency_s = estimate.storage.base_latency_s;
    }
  }
}

std::map<HostId, boot_pb::Decision> BootMonitor::take_decisions(const ClusterState& state,
                                                                MonotonicTime now) {
  if (now < get_next_wakeup()) {
    return {};
  }
  std::erase_if(hosts_, [&](const auto& entry) {
    return entry.second.loads.empty() || now >= entry.second.report_time + kReportTimeout;
  });
  const std::vector<VmId> throttled_vms = choose_throttled_vms(state, now);
  round_time_ =
      now + std::max(kBootRoundInterval, std::ssize(scheduled_vms_) * kRoundIntervalPerBoot);
  std::map<HostId, boot_pb::Decision> decisions;
  for (auto& [host, boots] : hosts_) {
    boot_pb::Decision decision;
    for (const BootLoad& load : boots.loads) {
      if (std::ranges::binary_search(throttled_vms, load.vm)) {
        QFENCE_PROBE("boot_throttled");
        decision.add_throttled_vms(load.vm.get_value());
      } else if (scheduled_vms_.contains(load.vm)) {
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
      *decision.add_estimates() = encode_estimate(key, scheduler.get_estimate(now));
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
std::vector<VmId> BootMonitor::choose_throttled_vms(const ClusterState& state, MonotonicTime now) {
  std::map<StorageKey, std::vector<Boot>> groups = group_boots(state);
  std::erase_if(schedulers_, [&](const auto& entry) { return !groups.contains(entry.first); });
  const cluster_pb::Settings& settings = state.get_settings();
  std::vector<VmId> throttled_vms;
  for (auto& [key, boots] : groups) {
    BootScheduler& scheduler =
        schedulers_.try_emplace(key, initial_estimates_[key], now).first->second;
    std::ranges::copy(
        scheduler.choose_throttled_vms(std::move(boots), now, settings.max_boots_per_datastore(),
                                       settings.boot_admission()),
        std::back_inserter(throttled_vms));
    initial_estimates_[key] = {{scheduler.get_estimate(now).storage.base_latency_s}};
  }
  std::ranges::sort(throttled_vms);
  return throttled_vms;
}

// Also replaces scheduled_vms_ by the returned boots.
std::map<BootMonitor::StorageKey, std::vector<Boot>> BootMonitor::group_boots(
    const ClusterState& state) {
  std::map<StorageKey, std::vector<Boot>> groups;
  scheduled_vms_.clear();
  for (const auto& [host, boots] : hosts_) {
    for (const BootLoad& load : boots.loads) {
      const Vm* vm = state.find_vm(load.vm);
      if (vm != nullptr && vm->host == host && vm->get_reported_state() == VmState::kRunning) {
        scheduled_vms_.insert(load.vm);
        groups[get_storage_key(state, *vm)].push_back(
            {load, state.get_rule_set().get_effective_priority(*vm)});
      }
    }
  }
  return groups;
}

}  // namespace qfence

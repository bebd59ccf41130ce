#include "core/leader/launch_monitor.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace qfence {
namespace {

// A round visits every host and every start, so a large recovery has fewer rounds.
constexpr Duration kMinRoundInterval = 200ms;
constexpr Duration kRoundIntervalPerStart = 50us;
constexpr Duration kRequestTimeout = 2s;

std::vector<VmId> decode_vm_ids(const google::protobuf::RepeatedField<std::uint64_t>& values) {
  std::vector<VmId> ids(values.size());
  std::ranges::transform(values, ids.begin(), [](std::uint64_t value) { return VmId(value); });
  return ids;
}

}  // namespace

node_pb::LaunchStatus encode_launch_status(const LaunchStatus& status) {
  node_pb::LaunchStatus message;
  message.set_launch_interval_ms(to_milliseconds(std::min<Duration>(status.launch_interval, 1h)));
  message.set_is_measured(status.is_measured);
  message.set_active_count(status.active_count);
  message.set_remaining_time_ms(to_milliseconds(std::min<Duration>(status.remaining_time, 1h)));
  for (const VmId id : status.waiting_vms) {
    message.add_waiting_vms(id.get_value());
  }
  for (const VmId id : status.stalled_vms) {
    message.add_stalled_vms(id.get_value());
  }
  return message;
}

LaunchStatus decode_launch_status(const node_pb::LaunchStatus& message) {
  return {from_milliseconds(message.launch_interval_ms()),
          message.is_measured(),
          message.active_count(),
          from_milliseconds(message.remaining_time_ms()),
          decode_vm_ids(message.waiting_vms()),
          decode_vm_ids(message.stalled_vms())};
}

void LaunchMonitor::handle_status(HostId host, LaunchStatus status) {
  has_waiting_starts_ |= !status.waiting_vms.empty();
  has_stalled_launches_ |= !status.stalled_vms.empty();
  statuses_[host] = std::move(status);
}

std::vector<cluster_pb::Command> LaunchMonitor::reserve_destinations(const ClusterState& state) {
  const HostHealth health;
  PlanContext context{state, health};
  std::erase_if(sent_, [&](const auto& entry) {
    const Withdrawal& withdrawal = entry.second.withdrawal;
    const Vm* vm = state.find_vm(entry.first);
    const Host* destination = state.find_host(withdrawal.destination);
    if (vm != nullptr && destination != nullptr && vm->state == VmState::kWaiting &&
        vm->epoch == withdrawal.epoch && vm->target_host == withdrawal.source &&
        may_start_anywhere(*vm)) {
      context.add_action(cluster_pb::PlanAction::RESERVE, *vm, destination);
    }
    return !is_withdrawal_pending(state, entry.first, withdrawal);
  });
  return std::move(context.result.commands);
}

void LaunchMonitor::request_withdrawals(const ClusterState& state, const HostHealth& health,
                                        const LeaderTimes& times) {
  if (const Round* round = round_.find_value()) {
    for (const auto& [id, withdrawal] : round->waiting_starts) {
      if (is_withdrawal_pending(state, id, withdrawal)) {
        QFENCE_PROBE("withdrawal_requested");
        sent_[id] = {withdrawal, times.now + kRequestTimeout};
        add_request(id, withdrawal, false);
      }
    }
    for (const auto& [id, withdrawal] : round->stalled_launches) {
      if (is_withdrawal_pending(state, id, withdrawal)) {
        add_request(id, withdrawal, true);
      }
    }
    round_ = {};
  }
  if (!round_.task && times.now >= round_time_ && (has_waiting_starts_ || has_stalled_launches_) &&
      state.has_feature_version(3)) {
    start_round(state, health, times);
  }
}

void LaunchMonitor::start_round(const ClusterState& state, const HostHealth& health,
                                const LeaderTimes& times) {
  const auto start_count = static_cast<std::int64_t>(state.count_vms(VmState::kStarting));
  round_time_ = times.now + std::max(kMinRoundInterval, start_count * kRoundIntervalPerStart);
  Withdrawals pending;
  for (const auto& [id, sent] : sent_) {
    if (times.now < sent.expiry && is_withdrawal_pending(state, id, sent.withdrawal)) {
      pending[id] = sent.withdrawal;
    }
  }
  round_ = tasks_.start_task(
      TaskKind::kWithdrawal,
      [state, health, time_ms = times.cluster_time_ms, statuses = statuses_,
       pending = std::move(pending), has_waiting_starts = std::exchange(has_waiting_starts_, false),
       has_stalled_launches = std::exchange(has_stalled_launches_, false)] {
        const PlanContext context{state, health, time_ms};
        return Round{
            has_waiting_starts ? choose_withdrawals(context, statuses, pending) : Withdrawals(),
            has_stalled_launches ? choose_ended_launches(context, statuses) : Withdrawals()};
      });
}

void LaunchMonitor::add_request(VmId vm, const Withdrawal& withdrawal, bool ends_launch) {
  node_pb::WithdrawalRequest& request = requests_[withdrawal.source];
  request.set_term(term_.get_value());
  node_pb::WithdrawalRequest::Start& start = *request.add_starts();
  start.set_vm(vm.get_value());
  start.set_epoch(withdrawal.epoch.get_value());
  start.set_ends_stalled_launch(ends_launch);
}

LaunchIntervals LaunchMonitor::get_launch_intervals() const {
  LaunchIntervals intervals;
  for (const auto& [host, status] : statuses_) {
    if (status.launch_interval > 0s) {
      intervals.emplace_back(host, status.launch_interval);
    }
  }
  return intervals;
}

}  // namespace qfence

#include "core/placement/start_withdrawal.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <set>

#include "base/median.h"
#include "core/placement/rack_recovery.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/rules/constraints.h"

namespace qfence {
namespace {

// A withdrawal costs a commit and a round trip.
constexpr double kMinGainSeconds = 0.5;
// The estimates err by up to a third. While a destination has waiting starts, a later round can
// decide on better ones at no cost.
constexpr double kMinRelativeGain = 0.1;
constexpr double kMinRelativeGainOfBusyHost = 0.6;
constexpr double kMinGainOfRepetitionSeconds = 4;
// For a VM that leaves the host which it last ran on, or which a soft rule prefers.
constexpr double kMinGainOverPreferenceSeconds = 15;
// From this ratio of launch intervals on, a high priority also moves to a host that finishes later.
constexpr double kSlowHostRatio = 2;
constexpr std::size_t kMaxWithdrawalsPerStart = 3;
// A stalled launch is ended if its start has taken this many times as long as a similar one, and
// another host can launch it within the drain time.
constexpr std::int64_t kStallRatio = 3;
constexpr std::int64_t kMaxPeerStartMs = 8000;  // The start may have waited for most of its time.
constexpr double kMaxRepetitionSeconds = 10;
// Of one call. A step compares sizes, and a check evaluates rules.
constexpr std::int64_t kStepBudget = 400'000;
constexpr std::int64_t kStepsPerCheck = 50;

// The starts that are assigned to one host. Times are in seconds from now.
struct StartQueue {
  const Host* host = nullptr;
  double interval = 0;
  bool is_destination = false;
  Resources free;
  double active_work = 0;                 // What remains of the active launches, in launches.
  std::vector<std::uint32_t> priorities;  // Of the starts that have not begun.

  // When all starts of at least `priority` are complete.
  double get_end_time(std::uint32_t priority = 0) const {
    const auto count = priority == 0 ? std::ssize(priorities)
                                     : std::ranges::count_if(priorities, [&](std::uint32_t other) {
                                         return other >= priority;
                                       });
    return interval * (active_work + static_cast<double>(count));
  }
  void remove_start(const Vm& vm) {
    if (const auto entry = std::ranges::find(priorities, vm.spec->priority());
        entry != priorities.end()) {
      priorities.erase(entry);
    }
  }
  std::pair<double, HostId> get_rank() const { return {get_end_time() + interval, host->id}; }
};

bool has_spread_rule(const RuleSet& rule_set, VmId vm) {
  return std::ranges::any_of(rule_set.get_rule_indexes(vm), [&](std::uint32_t index) {
    return is_spread_rule(rule_set.rules[index].definition);
  });
}

// The VM if its start on `host` may move, or nullptr. An affinity group would have to move as one.
const Vm* find_movable_start(const PlanContext& context, HostId host, VmId id) {
  const Vm* vm = context.state.find_vm(id);
  const bool is_movable = vm != nullptr && vm->host == host && vm->state == VmState::kStarting &&
                          may_start_anywhere(*vm) &&
                          context.is_reachable(*context.state.find_host(host)) &&
                          context.state.get_rule_set().get_affinity_group(id).empty();
  return is_movable ? vm : nullptr;
}

// The recovered VMs that run. They show that a stall is not caused by a datastore or a VM's size.
class CompletedStarts {
 public:
  explicit CompletedStarts(const PlanContext& context) : context_(context) {
    for (const Vm& vm : context.state.get_vms()) {
      if (vm.state == VmState::kRunning && vm.cause == VmCause::kHostFenced) {
        std::int64_t& time_ms = start_times_ms_[get_kind(vm)]
                                    .try_emplace(vm.spec->memory_mib(), INT64_MAX)
                                    .first->second;
        time_ms =
            std::min(time_ms, vm.state_since_ms - std::max(vm.queued_since_ms, vm.io_drain_end_ms));
      }
    }
  }

  // A peer is of the same failure, has the same datastores, and at least half as much memory.
  bool has_far_quicker_peer(const Vm& vm) const {
    const auto peers = start_times_ms_.find(get_kind(vm));
    const std::int64_t max_time_ms =
        std::min(kMaxPeerStartMs, (context_.now_ms - vm.state_since_ms) / kStallRatio);
    return peers != start_times_ms_.end() &&
           std::any_of(peers->second.lower_bound(vm.spec->memory_mib() / 2), peers->second.end(),
                       [&](const auto& peer) { return peer.second <= max_time_ms; });
  }

 private:
  using Kind = std::pair<std::int64_t, std::vector<DatastoreId>>;

  Kind get_kind(const Vm& vm) const {
    const auto& datastores = get_required_datastores(context_.state, vm);
    return {vm.queued_since_ms, {datastores.begin(), datastores.end()}};
  }

  const PlanContext& context_;
  std::map<Kind, std::map<std::uint64_t, std::int64_t>>
      start_times_ms_;  // The shortest, by memory_mib.
};

class WithdrawalChooser {
 public:
  WithdrawalChooser(const PlanContext& context, const LaunchStatuses& statuses,
                    const Withdrawals& pending)
      : context_(context), state_(context.state), statuses_(statuses), pending_(pending) {
    add_queues();
    for (const auto& [id, withdrawal] : pending) {
      move_start(*state_.find_vm(id), withdrawal);
    }
  }

  // A higher priority chooses first, so it never stays on a slow host while a lower one leaves.
  Withdrawals choose_waiting_starts() {
    std::vector<std::tuple<std::uint32_t, double, const Vm*>> candidates;
    for (const auto& [host, status] : statuses_) {
      double end_time = 0;
      for (const VmId id : status.waiting_vms) {
        end_time += to_seconds(status.launch_interval);
        if (const Vm* vm = find_movable_start(context_, host, id);
            vm != nullptr && !pending_.contains(id)) {
          candidates.emplace_back(vm->spec->priority(), end_time, vm);
        }
      }
    }
    std::ranges::stable_sort(candidates, std::greater(), [](const auto& candidate) {
      return std::pair(std::get<0>(candidate), std::get<1>(candidate));
    });
    for (const auto& [priority, end_time, vm] : candidates) {
      const StartQueue& source = queues_.at(vm->host);
      if (source.get_end_time() > kMinGainSeconds) {
        const double min_gain =
            list_tried_hosts(*vm).size() > 1 ? kMinGainOfRepetitionSeconds : kMinGainSeconds;
        move_to_first_host(*vm, [&](const StartQueue& destination, bool is_preferred) {
          return gains_time(vm->spec->priority(), source, destination,
                            is_preferred ? min_gain : kMinGainOverPreferenceSeconds);
        });
      }
    }
    return std::move(chosen_);
  }

  // The next launch has the cause kStartTimedOut, and so the full kLaunchTimeout: the stall may be
  // the VM's own.
  Withdrawals choose_stalled_launches() {
    const CompletedStarts completed_starts(context_);
    for (const auto& [host, status] : statuses_) {
      for (const VmId id : status.stalled_vms) {
        if (const Vm* vm = find_movable_start(context_, host, id);
            vm != nullptr && vm->cause == VmCause::kHostFenced &&
            completed_starts.has_far_quicker_peer(*vm)) {
          move_to_first_host(*vm, [](const StartQueue& destination, bool /*is_preferred*/) {
            return destination.get_end_time() + destination.interval < kMaxRepetitionSeconds;
          });
        }
      }
    }
    return std::move(chosen_);
  }

 private:
  // Until a host has completed a launch, its interval is only a prediction or a lower bound. If it
  // is busy, it then gets no further start. If it is idle, it counts as no faster than the median.
  void add_queues() {
    std::vector<Duration> current_intervals;
    for (const auto& [id, status] : statuses_) {
      if ((status.is_measured || status.active_count > 0) && status.stalled_vms.empty()) {
        current_intervals.push_back(status.launch_interval);
      }
      if (const Host* host = state_.find_host(id)) {
        queues_[id] = {.host = host, .free = host->get_free_resources()};
      }
    }
    for (const VmState vm_state : {VmState::kStarting, VmState::kWaiting}) {
      for (const VmId id : state_.list_vm_ids(vm_state)) {
        const Vm& vm = *state_.find_vm(id);
        if (const auto queue = queues_.find(vm.get_assigned_host()); queue != queues_.end()) {
          queue->second.priorities.push_back(vm.spec->priority());
        }
      }
    }
    const Duration median = current_intervals.empty() ? 0s : compute_median(current_intervals);
    for (auto& [id, queue] : queues_) {
      const LaunchStatus& status = statuses_.at(id);
      const bool is_idle = queue.priorities.empty();
      queue.interval =
          to_seconds(is_idle && !status.is_measured ? std::max(status.launch_interval, median)
                                                    : status.launch_interval);
      queue.is_destination = (is_idle || status.is_measured) && context_.is_usable(*queue.host) &&
                             !queue.host->is_quarantined(context_.now_ms);
      separate_active_launches(status, queue);
      if (queue.is_destination) {
        destinations_.insert(queue.get_rank());
      }
    }
  }

  // A waiting start cannot precede an active launch, whatever its priority.
  void separate_active_launches(const LaunchStatus& status, StartQueue& queue) const {
    std::size_t count = 0;
    for (const VmId id : *queue.host->vm_ids) {
      if (count == status.active_count) {
        break;
      }
      if (const Vm& vm = *state_.find_vm(id);
          vm.state == VmState::kStarting && vm.host == queue.host->id &&
          std::ranges::count(status.waiting_vms, id) == 0 && !pending_.contains(id)) {
        queue.remove_start(vm);
        ++count;
      }
    }
    queue.active_work = status.launch_interval > 0s
                            ? to_seconds(status.remaining_time) / to_seconds(status.launch_interval)
                            : 0;
  }

  static bool gains_time(std::uint32_t priority, const StartQueue& source,
                         const StartQueue& destination, double min_gain) {
    const double min_relative_gain =
        destination.priorities.empty() ? kMinRelativeGain : kMinRelativeGainOfBusyHost;
    const auto is_sooner = [&](std::uint32_t min_priority) {
      const double end_time = destination.get_end_time(min_priority) + destination.interval;
      return end_time * (1 + min_relative_gain) + min_gain < source.get_end_time(min_priority);
    };
    return (is_sooner(0) || source.interval > kSlowHostRatio * destination.interval) &&
           is_sooner(priority);
  }

  // Tries the hosts in the order in which they would finish, up to the first one that has no gain.
  void move_to_first_host(const Vm& vm, const auto& has_gain) {
    const std::vector<HostId> tried_hosts = list_tried_hosts(vm);
    std::optional<RuleFilter> filter;
    for (const auto& [end_time, id] : destinations_) {
      const StartQueue& queue = queues_.at(id);
      if (--step_budget_ <= 0 || tried_hosts.size() > kMaxWithdrawalsPerStart) {
        return;
      }
      if (!vm.get_latest_size().fits_in(queue.free) || std::ranges::count(tried_hosts, id) != 0) {
        continue;
      }
      if (!has_gain(queue, true)) {
        return;
      }
      step_budget_ -= kStepsPerCheck;
      if (!filter) {
        filter.emplace(state_, vm, assumptions_);
      }
      const bool is_preferred = vm.host != vm.previous_host &&
                                !has_spread_rule(state_.get_rule_set(), vm.id) &&
                                filter->count_unmet_preferences(*queue.host) <=
                                    filter->count_unmet_preferences(*queues_.at(vm.host).host);
      if (id != vm.previous_host && has_gain(queue, is_preferred) &&
          check_destination(state_, {&vm.id, 1}, *queue.host, *filter, true)) {
        move_start(vm, chosen_[vm.id] = {vm.host, vm.epoch, id});
        return;
      }
    }
  }

  // The source's capacity stays reserved, since the source may refuse.
  void move_start(const Vm& vm, const Withdrawal& withdrawal) {
    assumptions_.arriving_vms[vm.id] = withdrawal.destination;
    update_queue(withdrawal.source, [&](StartQueue& queue) { queue.remove_start(vm); });
    update_queue(withdrawal.destination, [&](StartQueue& queue) {
      queue.priorities.push_back(vm.spec->priority());
      queue.free -= vm.get_latest_size();
    });
  }

  void update_queue(HostId id, const auto& update) {
    if (const auto entry = queues_.find(id); entry != queues_.end()) {
      StartQueue& queue = entry->second;
      destinations_.erase(queue.get_rank());
      update(queue);
      if (queue.is_destination) {
        destinations_.insert(queue.get_rank());
      }
    }
  }

  const PlanContext& context_;
  const ClusterState& state_;
  const LaunchStatuses& statuses_;
  const Withdrawals& pending_;
  std::map<HostId, StartQueue> queues_;
  std::set<std::pair<double, HostId>> destinations_;  // By StartQueue::get_rank().
  PlacementAssumptions assumptions_;
  Withdrawals chosen_;
  std::int64_t step_budget_ = kStepBudget;
};

}  // namespace

bool may_start_anywhere(const Vm& vm) {
  constexpr std::array kCauses{
      VmCause::kHostFenced,         VmCause::kHostDrained,           VmCause::kHostLeaving,
      VmCause::kStorageLost,        VmCause::kServiceLinkLost,       VmCause::kPreempted,
      VmCause::kStorageUnavailable, VmCause::kHypervisorUnavailable, VmCause::kStartTimedOut};
  return vm.origin == InstanceOrigin::kLaunch && std::ranges::count(kCauses, vm.cause) != 0;
}

std::vector<HostId> list_tried_hosts(const Vm& vm) {
  std::vector<HostId> hosts;
  for (const VmTransition& transition : vm.history | std::views::reverse) {
    if (transition.state == VmState::kStarting) {
      hosts.push_back(transition.host);
    } else if (transition.state != VmState::kWaiting && transition.state != VmState::kQueued) {
      break;
    }
  }
  return hosts;
}

bool is_withdrawal_pending(const ClusterState& state, VmId vm, const Withdrawal& withdrawal) {
  const Vm* record = state.find_vm(vm);
  return record != nullptr && record->state == VmState::kStarting &&
         record->host == withdrawal.source && record->epoch == withdrawal.epoch;
}

Withdrawals choose_withdrawals(const PlanContext& context, const LaunchStatuses& statuses,
                               const Withdrawals& pending) {
  Withdrawals chosen = WithdrawalChooser(context, statuses, pending).choose_waiting_starts();
  if (chosen.empty()) {
    return chosen;
  }
  HostAssignments destinations;
  for (const Withdrawals* withdrawals : {&pending, &std::as_const(chosen)}) {
    for (const auto& [id, withdrawal] : *withdrawals) {
      destinations[id] = withdrawal.destination;
    }
  }
  return may_move_starts(context.state, context.health, destinations) ? chosen : Withdrawals();
}

Withdrawals choose_ended_launches(const PlanContext& context, const LaunchStatuses& statuses) {
  const Withdrawals pending;
  return WithdrawalChooser(context, statuses, pending).choose_stalled_launches();
}

}  // namespace qfence

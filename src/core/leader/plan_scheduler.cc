#include "core/leader/plan_scheduler.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "core/log/work_estimate.h"
#include "core/placement/rebalancer.h"

namespace qfence {
namespace {

// Bounds the leader's share of time in the planner under a stream of requests.
constexpr Duration kPlanIntervalPerItem = 25us;
constexpr Duration kMoveCheckRetryInterval = 1s;
constexpr std::size_t kOversizedVmsPerItem = 16;
// Of a plan without a search, in the unit of kMaxStepWorkBytes.
constexpr std::size_t kPlanWorkBytesPerHost = 1024;
constexpr std::size_t kPlanWorkBytesPerVm = 96;
constexpr std::size_t kPlanWorkBytesPerStart = 256;

}  // namespace

void PlanScheduler::handle_fence() {
  is_urgent_ = has_unplanned_fence_ = true;
  // A small cluster plans again even if the result is ready, whose starts would otherwise precede
  // those of this fence's higher priorities. In a large one, the plan of an earlier fence
  // continues, or a series of fences would postpone every start.
  if (result_.task && (fits_in_step() || (result_.find_value() == nullptr &&
                                          result_.task->kind != TaskKind::kRecoveryPlan))) {
    QFENCE_PROBE("plan_abandoned_for_fence");
    result_ = {};
  }
}

void PlanScheduler::append_checked_move(const LeaderTimes& times) {
  if (auto verdict = requests_.take_move_verdict()) {
    move_verdict_ = std::move(verdict);
  }
  if (move_verdict_ && !result_.task) {
    start_plan(times);
  }
}

void PlanScheduler::append_due_commands(const LeaderTimes& times) {
  if (PendingPlan* pending = result_.find_value()) {
    append_pending_commands(*pending, times);
  } else if (!result_.task &&
             (is_urgent_ || (times.now >= plan_time_ && !requests_.is_preparing()))) {
    start_plan(times);
  }
}

MonotonicTime PlanScheduler::get_next_wakeup() const {
  if (result_.task) {
    return result_.find_value() != nullptr ? MonotonicTime() : MonotonicTime::max();
  }
  if (is_urgent_ || move_verdict_) {
    return MonotonicTime();
  }
  return requests_.is_preparing() ? MonotonicTime::max() : plan_time_;
}

bool PlanScheduler::fits_in_step() const {
  const ClusterState& state = log_.get_state();
  const std::size_t start_count =
      state.count_vms(VmState::kQueued) + state.count_vms(VmState::kWaiting);
  return tasks_.fits_in_step(kPlanWorkBytesPerHost * state.get_hosts().size() +
                             kPlanWorkBytesPerVm * state.get_vms().size() +
                             kPlanWorkBytesPerStart * start_count);
}

void PlanScheduler::start_plan(const LeaderTimes& times) {
  if (const auto verdict = std::exchange(move_verdict_, {})) {
    record_move_verdict(verdict->first, verdict->second, times.cluster_time_ms, hints_);
    is_exclusive_ = true;  // The verdict holds only until the next request.
  }
  is_urgent_ = false;
  plan_time_ = MonotonicTime::max();
  if (health_.awaits_service_link_reports()) {
    return;  // Until the next lease report.
  }
  const TaskKind kind =
      std::exchange(has_unplanned_fence_, false) ? TaskKind::kRecoveryPlan : TaskKind::kPlan;
  start_time_ = times.now;
  has_changed_vms_ = false;
  const ClusterState& state = log_.get_state();
  // No prediction can know a leader that was elected after the failure, so it gets a full share.
  const bool is_elected_after_failure =
      std::ranges::any_of(state.get_hosts(), [&](const Host& host) {
        return host.state == HostState::kFenced &&
               host.state_since_ms + state.get_settings().lease_ms() / 2 >= times.cluster_time_ms &&
               host.id != self_ && !raft_.get_last_follower_contact(host.id);
      });
  hints_.leader = is_elected_after_failure ? HostId() : self_;
  hints_.launch_intervals = state.count_vms(VmState::kQueued) > 0
                                ? launch_monitor_.get_launch_intervals()
                                : LaunchIntervals();
  hints_.unconfirmed_hosts = health_.get_unconfirmed_hosts();
  hints_.avoids_search = true;
  if (fits_in_step()) {
    if (Plan plan = compute_plan(state, health_.get_health(), times.cluster_time_ms, hints_);
        !plan.needs_search) {
      append_commands(std::move(plan.commands), times);
      is_exclusive_ = false;
      return finish_plan(plan, times);
    }
  }
  hints_.avoids_search = false;
  result_ = tasks_.start_task(kind, [state, health = health_.get_health(),
                                     time_ms = times.cluster_time_ms, hints = hints_] {
    return PendingPlan(state, health, compute_plan(state, health, time_ms, hints));
  });
}

void PlanScheduler::append_pending_commands(PendingPlan& pending, const LeaderTimes& times) {
  // Validating a command costs as much as applying it.
  const std::size_t max_count =
      std::max<std::size_t>(1, tasks_.get_max_step_work_bytes() / (2 * kVmTransitionWorkBytes));
  append_commands(pending.take_commands(
                      {log_.get_state(), health_.get_health(), times.cluster_time_ms}, max_count),
                  times);
  if (!pending.is_complete()) {
    tasks_.destroy_in_background(pending.set_base_state(log_.get_state()));
    return;
  }
  is_exclusive_ = pending.has_lost_action();
  if (is_exclusive_) {
    QFENCE_PROBE("exclusive_plan_scheduled");
    is_urgent_ = true;
  }
  finish_plan(pending.get_plan(), times);
  tasks_.destroy_in_background(std::exchange(result_, {}));
}

void PlanScheduler::append_commands(std::vector<cluster_pb::Command> commands,
                                    const LeaderTimes& times) {
  has_changed_vms_ |=
      !commands.empty() && !log_.append_commands(std::move(commands), times).changed_vms.empty();
}

void PlanScheduler::finish_plan(Plan& plan, const LeaderTimes& times) {
  const ClusterState& state = log_.get_state();
  std::swap(hints_, plan.hints);
  const std::size_t queued_count = state.count_vms(VmState::kQueued);
  const std::size_t oversized_count = std::min(plan.oversized_vm_count, queued_count);
  const auto item_count =
      static_cast<std::int64_t>(state.get_hosts().size() + queued_count - oversized_count +
                                oversized_count / kOversizedVmsPerItem);
  earliest_plan_time_ = start_time_ + item_count * kPlanIntervalPerItem;
  if (has_changed_vms_) {
    schedule_plan();
  } else if (plan.replan_time_ms) {
    plan_time_ = std::min(
        plan_time_, times.now + from_milliseconds(*plan.replan_time_ms - times.cluster_time_ms));
  }
  plan_time_ = std::max(plan_time_, earliest_plan_time_);
  if (plan.unchecked_move) {
    requests_.check_move_if_idle(state, health_.get_health(), *plan.unchecked_move);
    plan_time_ = std::min(plan_time_, times.now + kMoveCheckRetryInterval);
  }
}

}  // namespace qfence

#include "daemon/api/analyzer.h"

#include "core/state/guests/guest_status.h"

namespace qfence {
namespace {

constexpr double kSpareCpuFraction = 0.02;
constexpr Duration kSpareCpuBurst = 100ms;
// One long analysis must not suspend the headroom's refresh for minutes.
constexpr Duration kMaxChargedCpuTime = 500ms;
constexpr Duration kRecoveryYieldTime = 1500ms;
constexpr Duration kMaxRecoveryLaunchTime = 30s;
constexpr int kForecastPauseFactor = 30;  // The pause after a forecast, in multiples of its cost.
// A scan for problems takes up to 10 us of the API thread for each VM.
constexpr std::size_t kMaxAlwaysScannedVmCount = 10'000;
constexpr Duration kProblemScanIntervalPerVm = 100us;

}  // namespace

Analyzer::Analyzer(Scheduler& scheduler, const ApiLimits& limits)
    : scheduler_(scheduler),
      max_pending_count_(limits.max_pending_analyses),
      cpu_seconds_(kSpareCpuFraction, to_seconds(kSpareCpuBurst)) {}

Status Analyzer::check_capacity() const {
  if (pending_count_ >= max_pending_count_) {
    return make_error(ErrorCode::kOverloaded,
                      "{} plans, dry runs or headroom checks are pending on this host; retry later",
                      max_pending_count_);
  }
  return {};
}

bool Analyzer::has_spare_time() {
  const MonotonicTime now = scheduler_.get_time();
  return now >= yield_end_time_ && cpu_seconds_.has_balance(now);
}

void Analyzer::handle_host_failure(LogIndex revision) {
  failure_revision_ = revision;
  yield_end_time_ = scheduler_.get_time() + kRecoveryYieldTime;
  launch_end_time_ = scheduler_.get_time() + kMaxRecoveryLaunchTime;
}

bool Analyzer::is_recovery_launching(const ClusterState& state) const {
  return scheduler_.get_time() < launch_end_time_ && state.count_vms(VmState::kStarting) > 0;
}

void Analyzer::run_analysis(std::function<Task()> analyze) {
  ++pending_count_;
  scheduler_.post_background_task([this, analyze = std::move(analyze)] {
    const Duration start = scheduler_.get_cpu_time();
    Task complete = analyze();
    const Duration cost = std::min(scheduler_.get_cpu_time() - start, kMaxChargedCpuTime);
    scheduler_.post_task(
        [this, cost, complete = std::move(complete)] {
          --pending_count_;
          if (cpu_seconds_.has_balance(scheduler_.get_time())) {
            cpu_seconds_.charge_cost(to_seconds(cost));
          }
          complete();
        },
        {});
  });
}

bool Analyzer::is_refresh_due(const ClusterState& state) {
  if (has_valid_headroom()) {
    return headroom_->revision < state.get_revision() && has_spare_time();
  }
  return scheduler_.get_time() >= yield_end_time_ ||
         (state.count_vms(VmState::kStarting) == 0 &&
          std::ranges::count(state.get_hosts(), HostState::kRevoked, &Host::state) == 0);
}

void Analyzer::refresh_headroom(const StatePointer& state, const HostHealth& health, Task done) {
  inputs_ = get_headroom_inputs(health);
  const bool is_running = !refresh_waiters_.empty();
  if (!is_running && !is_refresh_due(*state)) {
    done();
    return;
  }
  refresh_waiters_.push_back(std::move(done));
  if (is_running) {
    return;
  }
  run_analysis([this, state, inputs = inputs_, now = scheduler_.get_time()] {
    auto headroom = std::make_shared<const CachedHeadroom>(
        CachedHeadroom{compute_headroom(*state, inputs), state->get_revision(), now, inputs});
    return [this, headroom = std::move(headroom)] {
      headroom_ = headroom;
      for (const Task& waiter : std::exchange(refresh_waiters_, {})) {
        waiter();
      }
    };
  });
}

std::vector<const Vm*> Analyzer::list_vms_with_problem(const ClusterState& state) {
  const MonotonicTime now = scheduler_.get_time();
  std::vector<const Vm*> vms;
  if (state.get_vms().size() <= kMaxAlwaysScannedVmCount ||
      (problem_revision_ != state.get_revision() && now >= next_problem_scan_time_)) {
    vms = qfence::list_vms_with_problem(state);
    problem_vms_.resize(vms.size());
    std::ranges::transform(vms, problem_vms_.begin(), &Vm::id);
    problem_revision_ = state.get_revision();
    next_problem_scan_time_ = now + std::ssize(state.get_vms()) * kProblemScanIntervalPerVm;
    return vms;
  }
  for (const VmId id : problem_vms_) {
    if (const Vm* vm = state.find_vm(id); vm != nullptr && !describe_problem(state, *vm).empty()) {
      vms.push_back(vm);
    }
  }
  return vms;
}

void Analyzer::refresh_forecast(const StatePointer& state, Task done) {
  const bool is_running = !forecast_waiters_.empty();
  const bool is_due = (!forecast_ || forecast_->revision < state->get_revision()) &&
                      scheduler_.get_time() >= std::max(next_forecast_time_, yield_end_time_) &&
                      !is_recovery_launching(*state);
  if (!is_running && !is_due) {
    done();
    return;
  }
  forecast_waiters_.push_back(std::move(done));
  if (is_running) {
    return;
  }
  scheduler_.post_background_task([this, state] {
    const Duration start = scheduler_.get_cpu_time();
    FleetForecast forecast = forecast_fleet(*state);
    scheduler_.post_task(
        [this, cost = scheduler_.get_cpu_time() - start, forecast = std::move(forecast)] {
          forecast_ = forecast;
          next_forecast_time_ = scheduler_.get_time() + kForecastPauseFactor * cost;
          for (const Task& waiter : std::exchange(forecast_waiters_, {})) {
            waiter();
          }
        },
        {});
  });
}

}  // namespace qfence

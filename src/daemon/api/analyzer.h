#pragma once

#include <memory>
#include <vector>

#include "core/placement/what_if.h"
#include "daemon/api/fleet_forecast.h"
#include "daemon/api/http/token_bucket.h"
#include "daemon/api/limits.h"
#include "daemon/api/scheduler.h"

namespace qfence {

using StatePointer = std::shared_ptr<const ClusterState>;

struct CachedHeadroom {
  Headroom headroom;
  LogIndex revision;
  MonotonicTime time;  // When its state was current.
  HostHealth inputs;
};
using HeadroomPointer = std::shared_ptr<const CachedHeadroom>;

// Runs planner calls on the background thread, and caches the headroom and the forecast. Nothing
// is computed unless a request asks for it. Use on the API thread only.
class Analyzer {
 public:
  Analyzer(Scheduler& scheduler, const ApiLimits& limits);

  // Fails with kOverloaded if too many analyses are pending.
  Status check_capacity() const;
  // Whether analyses that a request can do without are within their share of CPU time.
  bool has_spare_time();
  // A host was revoked or fenced at `revision`. There is no spare time while its VMs start.
  void handle_host_failure(LogIndex revision);
  // Whether VMs are starting shortly after a host failure. Launches then need the CPU time.
  bool is_recovery_launching(const ClusterState& state) const;
  // Runs `analyze` on the background thread, then the task that it returns on the API thread.
  void run_analysis(std::function<Task()> analyze);

  // Null until the first refresh has ended.
  const HeadroomPointer& get_headroom() const { return headroom_; }
  // Whether there is a headroom that reflects the latest host failure and the hosts' health.
  bool has_valid_headroom() const {
    return headroom_ && headroom_->revision >= failure_revision_ && headroom_->inputs == inputs_;
  }
  // Recomputes an invalid headroom once the recovery has ended, and one of an older revision if
  // there is spare time. Calls `done` once no refresh is in progress.
  void refresh_headroom(const StatePointer& state, const HostHealth& health, Task done);

  // Null until the first refresh has ended.
  const FleetForecast* get_forecast() const { return forecast_ ? &*forecast_ : nullptr; }
  // Recomputes an outdated forecast, outside a recovery and within its own share of CPU time, so
  // that it delays few refreshes of the headroom. Calls `done` once no refresh is in progress.
  void refresh_forecast(const StatePointer& state, Task done);

  // Each listed VM has a problem in `state`. In a large cluster, a new one may be missing for
  // seconds.
  std::vector<const Vm*> list_vms_with_problem(const ClusterState& state);

 private:
  bool is_refresh_due(const ClusterState& state);

  Scheduler& scheduler_;
  std::size_t max_pending_count_;
  std::size_t pending_count_ = 0;
  TokenBucket cpu_seconds_;
  LogIndex failure_revision_;
  MonotonicTime yield_end_time_;
  MonotonicTime launch_end_time_;
  HostHealth inputs_;  // Of the latest refresh_headroom().
  HeadroomPointer headroom_;
  std::vector<Task> refresh_waiters_;  // Non-empty exactly while a refresh is in progress.
  std::optional<FleetForecast> forecast_;
  MonotonicTime next_forecast_time_;
  std::vector<Task> forecast_waiters_;  // Like refresh_waiters_.
  std::vector<VmId> problem_vms_;
  LogIndex problem_revision_;
  MonotonicTime next_problem_scan_time_;
};

}  // namespace qfence

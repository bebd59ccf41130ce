#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "base/launch_status.h"

namespace qfence {

// The largest number of concurrent launches. Each takes up to one CPU-second, and waits for I/O.
constexpr std::size_t get_launch_limit(std::size_t core_count) {
  return std::max<std::size_t>(8, core_count);
}

// Measures how fast this host launches, and decides how many launches it runs at once. A launch
// that has begun cannot be withdrawn, so each burst of launches begins with only as many as the
// idle processors justify. The window widens while launches are quick or processors are idle.
class LaunchPacer {
 public:
  enum class Outcome {
    kSucceeded,
    kFailed,
    kFailedAgain,  // The VM has also failed on another host, so this shows nothing about this one.
  };

  void handle_cpu_sample(const CpuSample& sample, MonotonicTime now);
  // Has no effect on a launch that has already begun.
  void begin_launch(VmId vm, MonotonicTime now);
  // The launch waits for I/O, so another one can use its processor. Idempotent.
  void record_stall(VmId vm);
  void end_launch(VmId vm, Outcome outcome, MonotonicTime now);

  std::vector<VmId> list_launches() const;
  MonotonicTime get_begin_time(VmId vm) const { return launches_.at(vm).begin_time; }
  MonotonicTime get_success_time() const { return success_time_; }
  std::size_t get_window(MonotonicTime now) const;
  // A launch without progress for this long waits for I/O and uses no core, so it frees its slot.
  Duration get_slot_timeout() const;
  // Without the lists of VMs.
  LaunchStatus get_status(MonotonicTime now) const;

 private:
  struct Launch {
    MonotonicTime begin_time;
    Duration share_at_begin{};  // The value of get_share().
    bool has_stalled = false;
  };

  bool is_in_burst(MonotonicTime now) const;
  std::size_t get_initial_window() const;
  // A clock that advances by the part of the host's time which each of its launches gets.
  Duration get_share(MonotonicTime now) const;
  void advance_share(MonotonicTime now);
  Duration predict_interval(MonotonicTime now) const;

  std::map<VmId, Launch> launches_;
  std::size_t window_ = 0;
  Duration share_{};
  std::optional<MonotonicTime> change_time_;  // Of launches_.
  std::optional<Duration> measured_interval_;
  MonotonicTime measurement_time_;
  MonotonicTime success_time_ = MonotonicTime::min();  // Of the latest launch that succeeded.
  bool is_measured_ = false;                           // In the current burst.
  std::optional<CpuSample> calm_cpu_;                  // The moving average between bursts.
  MonotonicTime sample_time_;
  bool was_busy_at_sample_ = false;
  bool is_saturated_ = false;  // In the latest sample.
};

}  // namespace qfence

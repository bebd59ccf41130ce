#pragma once

#include <deque>
#include <map>

#include "core/lease/context.h"

namespace qfence {

// Measures the delay and loss of lease datagrams to and from LeaseView::probed_hosts. No lease
// depends on it.
class PathProber {
 public:
  explicit PathProber(LeaseContext& context) : context_(context), sequence_(context.get_run_id()) {}

  void handle_view();
  void handle_probe(HostId from, std::uint64_t sequence);
  void handle_reply(HostId from, std::uint64_t sequence, MonotonicTime now);
  // Returns whether a window has ended.
  bool run_timers(MonotonicTime now);
  MonotonicTime get_next_wakeup() const { return paths_.empty() ? kDistantFuture : probe_time_; }
  // Of the latest window of each path that has one.
  std::vector<PathSample> list_samples() const;

 private:
  struct Path {
    std::deque<std::pair<std::uint64_t, MonotonicTime>> pending_probes;  // With their send times.
    // In the current and in the previous period.
    std::array<Duration, 2> min_round_trips{Duration::max(), Duration::max()};
    MonotonicTime period_start = kDistantPast;
    PathSample window;
    PathSample sample;

    Duration get_timeout() const;
  };

  LeaseContext& context_;
  std::map<HostId, Path> paths_;
  std::uint64_t sequence_;
  MonotonicTime probe_time_ = kDistantPast;
  MonotonicTime window_end_ = kDistantPast;
};

}  // namespace qfence

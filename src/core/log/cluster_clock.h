#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.h"
#include "base/time.h"

namespace qfence {

// The cluster time on a leader, and elsewhere a lower bound of the clock of the latest known
// leader.
//
// Invariant: since any entry of a leader's log was appended, its clock has advanced by no more than
// the real time, within the drift of one host's clock. So a wait in cluster time is never too
// short.
class ClusterClock {
 public:
  // The clock of the leader of `term` has reached cluster_time_ms.
  void observe_time(Term term, std::int64_t cluster_time_ms, MonotonicTime now) {
    const Duration time =
        from_milliseconds(std::clamp<std::int64_t>(cluster_time_ms, 0, kMaxTimeMs));
    if (term > term_ || (term == term_ && !is_leader_ && time > get_time(now))) {
      set_time(term, time, now, false);
    }
  }

  // This host leads in `term`. previous_term and log_time_ms are the latest ones of the log that it
  // inherits. Only the leader of previous_term is known to have had all of those entries.
  void start_term(Term term, Term previous_term, std::int64_t log_time_ms, MonotonicTime now) {
    const Duration observed_time = term_ == previous_term ? get_time(now) : Duration();
    set_time(term, std::max<Duration>(observed_time, from_milliseconds(log_time_ms)), now, true);
  }

  Term get_term() const { return term_; }
  std::int64_t get_time_ms(MonotonicTime now) const { return to_milliseconds(get_time(now)); }

 private:
  static constexpr std::int64_t kMaxTimeMs = std::int64_t{1} << 42;  // 139 years.
  static constexpr int kDriftDivisor = 500;                          // Two clocks, 0.1% each.

  Duration get_time(MonotonicTime now) const {
    const Duration elapsed = now - reading_time_;
    return term_.is_set() ? reading_ + elapsed - (is_leader_ ? Duration() : elapsed / kDriftDivisor)
                          : Duration();
  }

  void set_time(Term term, Duration time, MonotonicTime now, bool is_leader) {
    term_ = term;
    reading_ = time;
    reading_time_ = now;
    is_leader_ = is_leader;
  }

  Term term_;
  Duration reading_{};
  MonotonicTime reading_time_;
  bool is_leader_ = false;  // Of term_.
};

}  // namespace qfence

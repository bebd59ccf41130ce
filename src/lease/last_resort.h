#pragma once

#include "lease/context.h"
#include "lease/holder.h"
#include "lease/voter_contact.h"

namespace qfence {

// With aggregated rounds, schedules one direct renewal with all voters just before the lease would
// be lost. It needs no collector, so it succeeds whichever minority has failed.
//
// If all hosts sent it, the traffic would be quadratic. Each host therefore has its own send time.
// The first sender collects for the others, which postpone theirs to the last retry interval.
class LastResortTimer {
 public:
  LastResortTimer(const LeaseContext& context, const LeaseHolder& holder,
                  const VoterContact& contact)
      : context_(context), holder_(holder), contact_(contact) {}

  // `collector` sent a round or a last-resort renewal.
  void record_live_collector(HostId collector, MonotonicTime now);
  void record_direct_answer(HostId voter, MonotonicTime send_time, MonotonicTime now);
  // The last recorded collector. Empty unless it is recent, and the slack is inside the window.
  std::optional<HostId> find_live_collector(MonotonicTime now) const;
  // True if the last-resort renewal must be sent now.
  bool take_due_flag(MonotonicTime now);
  // One to four retry intervals before the watchdog would stop the VMs, or kDistantFuture.
  MonotonicTime get_due_time() const;

 private:
  Duration get_window() const { return 4 * context_.timers.retry_interval; }
  Duration estimate_round_trip() const;
  bool has_recent_collector() const {
    return collector_heard_time_ > holder_.get_stop_time() - 2 * get_window();
  }

  const LeaseContext& context_;
  const LeaseHolder& holder_;
  const VoterContact& contact_;
  HostId live_collector_;
  MonotonicTime collector_heard_time_ = kDistantPast;
  MonotonicTime answered_send_time_ = kDistantPast;  // Of the newest directly answered renewal.
  Duration direct_round_trip_{};                     // Of its first answer.
  MonotonicTime send_time_ = kDistantPast;
};

}  // namespace qfence

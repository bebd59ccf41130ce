#pragma once

#include "core/lease/context.h"
#include "core/lease/holder.h"
#include "core/lease/voter_contact.h"

namespace qfence {

// With aggregated rounds, schedules one direct renewal with all voters just before the lease would
// be lost. It needs no collector, so it succeeds whichever minority has failed.
//
// If all hosts sent it, the traffic would be quadratic. A few random hosts therefore send it early,
// once a voter answers them. The first one collects for the others, which then need not send it.
class BroadcastFallbackTimer {
 public:
  BroadcastFallbackTimer(const LeaseContext& context, const LeaseHolder& holder,
                         const VoterContact& contact)
      : context_(context), holder_(holder), contact_(contact) {}

  // `collector` sent a round or a broadcast fallback renewal.
  void record_live_collector(HostId collector, MonotonicTime now);
  void record_aggregated_grant(HostId collector, MonotonicTime now);
  void record_direct_answer(HostId voter, MonotonicTime send_time, MonotonicTime now);

  // True in the last five retry intervals before the watchdog stops the VMs, on a fast network.
  bool is_active(MonotonicTime now) const;
  // The last recorded collector, if it is recent and is_active.
  std::optional<HostId> find_live_collector(MonotonicTime now) const;
  // True if the broadcast fallback renewal must be sent now.
  bool take_due_flag(MonotonicTime now);
  MonotonicTime get_due_time() const {
    return std::min(get_long_lease_due_time(), get_short_lease_due_time());
  }

 private:
  // One to four retry intervals before the watchdog stops the VMs, or kDistantFuture.
  MonotonicTime get_long_lease_due_time() const;
  MonotonicTime get_short_lease_due_time() const;
  MonotonicTime get_time_before_stop(int retry_interval_count) const;
  bool is_recent(MonotonicTime time) const { return time > get_time_before_stop(8); }
  bool is_enabled() const;
  MonotonicTime get_early_due_time() const;

  const LeaseContext& context_;
  const LeaseHolder& holder_;
  const VoterContact& contact_;
  HostId live_collector_;
  MonotonicTime collector_contact_time_ = kDistantPast;
  MonotonicTime aggregated_grant_time_ = kDistantPast;
  MonotonicTime answered_send_time_ = kDistantPast;  // Of the newest directly answered renewal.
  Duration direct_round_trip_{};                     // Of its first answer.
  MonotonicTime send_time_ = kDistantPast;
  MonotonicTime short_lease_send_time_ = kDistantPast;
};

}  // namespace qfence

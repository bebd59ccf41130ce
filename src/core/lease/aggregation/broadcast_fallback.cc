#include "core/lease/aggregation/broadcast_fallback.h"

#include "core/lease/sampling.h"

namespace qfence {
namespace {

// The remaining lease, in retry intervals, at the earliest and the latest due time. The longest
// tolerated blackout leaves more than kEarliestRetriesLeft + 1.
constexpr int kEarliestRetriesLeft = 4;
constexpr int kLatestRetriesLeft = 1;
// The expected number of hosts in the cluster whose due time may be early.
constexpr int kEarlySenderCount = 32;

}  // namespace

// This host's own rounds, aggregated grants and answers also arrive during a blackout, so they are
// ignored.
void BroadcastFallbackTimer::record_live_collector(HostId collector, MonotonicTime now) {
  if (collector != context_.options.self) {
    live_collector_ = collector;
    collector_contact_time_ = now;
  }
}

void BroadcastFallbackTimer::record_aggregated_grant(HostId collector, MonotonicTime now) {
  if (collector != context_.options.self) {
    aggregated_grant_time_ = now;
  }
}

void BroadcastFallbackTimer::record_direct_answer(HostId voter, MonotonicTime send_time,
                                                  MonotonicTime now) {
  if (voter != context_.options.self && send_time > answered_send_time_) {
    answered_send_time_ = send_time;
    direct_round_trip_ = now - send_time;
  }
}

MonotonicTime BroadcastFallbackTimer::get_time_before_stop(int retry_interval_count) const {
  return holder_.get_stop_time() - retry_interval_count * context_.timers.retry_interval;
}

bool BroadcastFallbackTimer::is_active(MonotonicTime now) const {
  return is_enabled() && now >= get_time_before_stop(kEarliestRetriesLeft + 1) &&
         holder_.get_remaining_lease(now);
}

std::optional<HostId> BroadcastFallbackTimer::find_live_collector(MonotonicTime now) const {
  return is_active(now) && is_recent(collector_contact_time_) ? std::optional(live_collector_)
                                                              : std::nullopt;
}

bool BroadcastFallbackTimer::take_due_flag(MonotonicTime now) {
  if (now >= get_short_lease_due_time()) {
    short_lease_send_time_ = now;
    return true;
  }
  if (now < get_long_lease_due_time()) {
    return false;
  }
  send_time_ = now;
  return is_active(now);  // This thread may have stalled until after the stop time.
}

// On a congested network the answers would be late, and the renewal would only add load.
bool BroadcastFallbackTimer::is_enabled() const {
  const Duration round_trip = answered_send_time_ > contact_.get_progress_time()
                                  ? direct_round_trip_
                                  : contact_.get_round_trip();
  return context_.uses_aggregated_rounds() &&
         round_trip <= kEarliestRetriesLeft * context_.timers.retry_interval;
}

// Differs in each run of each daemon, so no set of failed hosts is worse than another.
MonotonicTime BroadcastFallbackTimer::get_early_due_time() const {
  const std::uint32_t index =
      get_sample_index(static_cast<std::uint32_t>(context_.options.random_seed),
                       std::max<std::size_t>(context_.all_voters.size(), kEarlySenderCount));
  const Duration spacing = (kEarliestRetriesLeft - kLatestRetriesLeft) *
                           context_.timers.retry_interval / kEarlySenderCount;
  return std::min(get_time_before_stop(kEarliestRetriesLeft) + index * spacing,
                  get_time_before_stop(kLatestRetriesLeft));
}

// With 1.5 s of one-way delay, neither a round nor the slot write ends before the short lease's
// freeze, but this renewal does. The rate limit keeps a lasting delay from causing quadratic load.
MonotonicTime BroadcastFallbackTimer::get_short_lease_due_time() const {
  const ShortLeaseStatus& short_lease = context_.view->watchdog.short_lease;
  const std::optional<MonotonicTime> send_time = holder_.get_send_time();
  if (!context_.uses_aggregated_rounds() || !short_lease.is_in_force || !send_time ||
      *send_time < short_lease_send_time_ + short_lease.length / 2) {
    return kDistantFuture;
  }
  return *send_time + std::min<Duration>(short_lease.length / 4, 2s);
}

MonotonicTime BroadcastFallbackTimer::get_long_lease_due_time() const {
  // A collector that works, and is still alive after the longest tolerated fault, finds any
  // majority.
  const bool has_working_collector =
      is_recent(aggregated_grant_time_) &&
      collector_contact_time_ >= get_time_before_stop(kEarliestRetriesLeft + 1);
  if (!is_enabled() || has_working_collector ||
      send_time_ >= get_time_before_stop(kEarliestRetriesLeft)) {
    return kDistantFuture;
  }
  const bool may_collect = is_recent(answered_send_time_) && !is_recent(collector_contact_time_);
  return may_collect ? get_early_due_time() : get_time_before_stop(kLatestRetriesLeft);
}

}  // namespace qfence

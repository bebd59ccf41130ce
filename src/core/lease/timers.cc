#include "core/lease/timers.h"

#include <algorithm>

namespace qfence {

LeaseTimers derive_lease_timers(Duration lease, std::optional<Duration> failover_delay) {
  const Duration renewal_interval = std::min<Duration>(lease / 16, 1s);
  LeaseTimers timers{
      .lease = lease,
      .stop_budget = std::min<Duration>(lease / 8, 5s),
      .renewal_interval = renewal_interval,
      .retry_interval = renewal_interval / 4,
      .round_interval = std::min<Duration>(lease / 32, 625ms),
      .silence_timeout = lease / 4,
      .unreachable_timeout = lease / 4,
      .contact_timeout = std::min<Duration>(lease / 5, 2s),
  };
  if (failover_delay) {
    constexpr Duration kShortLeaseInterval = 500ms;
    timers.renewal_interval = std::min(timers.renewal_interval, kShortLeaseInterval);
    timers.round_interval = std::min(timers.round_interval, kShortLeaseInterval);
    // The plan that follows an early fence must know of every silent host.
    timers.unreachable_timeout =
        std::min(timers.unreachable_timeout, std::max<Duration>(*failover_delay / 2, 2s));
  }
  return timers;
}

Duration derive_tolerated_blackout(const LeaseTimers& timers, Duration usable_lease) {
  return std::max<Duration>(usable_lease - timers.renewal_interval - timers.retry_interval, 0s);
}

Duration derive_min_lease(Duration reset_latency, Duration extra_stop_budget,
                          Duration min_stop_budget) {
  constexpr Duration kRoundTripMargin = 100ms;
  Duration lease = kMinimumLease;
  for (; lease <= kMaximumLease; lease += 100ms) {
    const LeaseTimers timers = derive_lease_timers(lease);
    const Duration stop_budget = std::max(timers.stop_budget, min_stop_budget) + extra_stop_budget;
    if (timers.get_usable_lease() >= std::max(stop_budget, reset_latency) + kRoundTripMargin) {
      break;
    }
  }
  return lease;
}

Status validate_lease_ms(std::int64_t lease_ms) {
  if (lease_ms < to_milliseconds(kMinimumLease) || lease_ms > to_milliseconds(kMaximumLease)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "lease_ms={} must be between {} and {}: a shorter lease leaves no time to "
                      "stop the VMs, and a longer one no time to recover them within 2 minutes",
                      lease_ms, to_milliseconds(kMinimumLease), to_milliseconds(kMaximumLease));
  }
  return {};
}

}  // namespace qfence

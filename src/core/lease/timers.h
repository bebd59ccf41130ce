#pragma once

#include <cstdint>
#include <optional>

#include "base/result.h"
#include "base/time.h"

namespace qfence {

constexpr Duration kDefaultLease = 45s;
constexpr Duration kMinimumLease = 2s;
// A longer lease leaves no time to recover a VM within two minutes.
constexpr Duration kMaximumLease = 100s;
// Covers 0.1% drift of two clocks over kMaximumLease, and writes in flight.
constexpr Duration kFenceMargin = 500ms;
// A host announces its minimum remaining lease of the current and the previous window of this
// length.
constexpr Duration kRemainingLeaseWindow = 60s;

struct LeaseTimers {
  Duration lease{};
  Duration stop_budget{};          // The watchdog stops the VMs this long before the deadline.
  Duration renewal_interval{};     // Between renewals while they are granted promptly.
  Duration retry_interval{};       // Between renewals when the lease is about to run out.
  Duration round_interval{};       // Between aggregated renewals.
  Duration silence_timeout{};      // A gap of this length ends a period of contact.
  Duration unreachable_timeout{};  // A host that was not heard for this long gets no VM.
  Duration contact_timeout{};      // A voter that did not answer for this long is not reached.

  Duration get_usable_lease() const { return lease - stop_budget; }
  // No delay that a lease survives hides a majority for this long.
  Duration get_send_only_timeout() const { return get_usable_lease() / 2; }
  // A healthy voter grants at least one of a host's renewals in any period of this length.
  Duration get_grant_period() const { return 2 * renewal_interval + retry_interval; }
};

// Precondition: validate_lease_ms accepts `lease`. `failover_delay` is the cluster's shortest one.
LeaseTimers derive_lease_timers(Duration lease, std::optional<Duration> failover_delay = {});

// `usable_lease` is the lease less the stop budget and three round trips.
Duration derive_tolerated_blackout(const LeaseTimers& timers, Duration usable_lease);

// The shortest lease that a watchdog with these values of WatchdogCoreConfig accepts as its first.
// It exceeds kMaximumLease if there is none.
Duration derive_min_lease(Duration reset_latency, Duration extra_stop_budget,
                          Duration min_stop_budget);

// Fails with kInvalidArgument outside [kMinimumLease, kMaximumLease].
Status validate_lease_ms(std::int64_t lease_ms);

}  // namespace qfence

#pragma once

#include <algorithm>
#include <optional>

#include "base/host_runtime.h"

namespace qfence {

// The stop budget of a watchdog device with the default timeout.
constexpr Duration kDefaultShortStopBudget = 6s;

struct ShortLeaseTimers {
  Duration length{};
  Duration stop_budget{};
  Duration reset_latency{};  // Of WatchdogCoreConfig.

  // Both ages count from the send time of the newest granted renewal.
  Duration get_freeze_age() const { return length - stop_budget; }
  // With a slow device, a grant that arrives at half of the freeze age permits no keepalive. Only
  // a win then prevents the freeze, so it begins at the last keepalive.
  Duration get_late_age() const { return std::min(get_freeze_age() / 2, length - reset_latency); }
  bool operator==(const ShortLeaseTimers&) const = default;
};

ShortLeaseTimers derive_short_lease_timers(Duration failover_delay, Duration stop_budget,
                                           Duration reset_latency,
                                           bool has_multi_step_slot = false);

// How the deadline follows the renewals.
struct DeadlineMode {
  // Empty: the deadline is that of the long lease.
  std::optional<ShortLeaseTimers> timers;
  // With `timers`. If true, only a renewal advances the deadline. Otherwise the watchdog also does,
  // up to the end of the long lease.
  bool is_short_lease_in_force = false;
};

// The one deadline of an incarnation, which the lease log records and the timer enforces.
//
// Invariant: it never decreases, and never exceeds the deadline of the long lease. So every proof
// that relies on the long lease, or on the deadline at an abandonment, holds in every mode.
class LeaseDeadline {
 public:
  explicit LeaseDeadline(Duration reset_latency) : reset_latency_(reset_latency) {}

  // Whether VMs could run under `deadline` now, and the device would get another keepalive.
  bool permits_keepalive(MonotonicTime deadline, Duration stop_budget, MonotonicTime now) const;
  // Keeps the latest deadline and send time.
  void record_renewal(const LeaseExtension& extension);
  // Returns whether the deadline has advanced. long_stop_budget applies to the long lease.
  bool advance_deadline(const DeadlineMode& mode, Duration long_stop_budget, MonotonicTime now);

  std::optional<MonotonicTime> get_deadline() const { return deadline_; }
  std::optional<MonotonicTime> get_long_deadline() const { return long_deadline_; }
  std::optional<MonotonicTime> get_send_time() const { return send_time_; }
  // lease_ms, as the newest renewal with a send time implies it. No safety rule depends on it.
  std::optional<Duration> get_long_length() const { return long_length_; }
  // When advance_deadline() is due without a renewal. The time may have passed.
  std::optional<MonotonicTime> get_advance_time(const DeadlineMode& mode) const;

 private:
  MonotonicTime choose_deadline(const DeadlineMode& mode, MonotonicTime now) const;

  Duration reset_latency_;
  std::optional<MonotonicTime> deadline_;
  std::optional<MonotonicTime> long_deadline_;
  std::optional<MonotonicTime> send_time_;
  std::optional<Duration> long_length_;
};

}  // namespace qfence

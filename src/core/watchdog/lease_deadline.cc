#include "core/watchdog/lease_deadline.h"

#include <algorithm>

namespace qfence {
namespace {

// Between the watchdog's own advances. Each one is a row of the lease log.
constexpr Duration kAdvanceInterval = 500ms;

}  // namespace

ShortLeaseTimers derive_short_lease_timers(Duration failover_delay, Duration stop_budget,
                                           Duration reset_latency, bool has_multi_step_slot) {
  // The last renewal before a silence, and the first one after it, take this long together.
  constexpr Duration kRenewalMargin = 1500ms;
  // Of the freeze, and of the last keepalive.
  constexpr Duration kMinAge = 2s;
  // Under 1.5 s of one-way delay, such a slot is won too late to prevent the freeze. So a grant
  // with that round trip must permit a keepalive.
  const Duration min_keepalive_age =
      has_multi_step_slot ? std::clamp<Duration>(failover_delay / 3, kMinAge, 3250ms) : kMinAge;
  const Duration length = std::max({failover_delay + kRenewalMargin,
                                    stop_budget + std::max(failover_delay / 2, kMinAge),
                                    reset_latency + min_keepalive_age});
  // The log stores the length in milliseconds.
  return {std::chrono::ceil<std::chrono::milliseconds>(length), stop_budget, reset_latency};
}

bool LeaseDeadline::permits_keepalive(MonotonicTime deadline, Duration stop_budget,
                                      MonotonicTime now) const {
  return now < deadline - std::max(stop_budget, reset_latency_);
}

void LeaseDeadline::record_renewal(const LeaseExtension& extension) {
  long_deadline_ = std::max(long_deadline_, std::optional(extension.deadline));
  if (!extension.send_time) {
    long_length_.reset();
  } else if (extension.send_time >= send_time_) {
    send_time_ = extension.send_time;
    long_length_ = extension.deadline - *extension.send_time;
  }
}

bool LeaseDeadline::advance_deadline(const DeadlineMode& mode, Duration long_stop_budget,
                                     MonotonicTime now) {
  if (!long_deadline_) {
    return false;
  }
  const MonotonicTime deadline = std::min(choose_deadline(mode, now), *long_deadline_);
  // An advance that permits no keepalive would leave the VMs running into the reset.
  if (deadline <= deadline_ ||
      !permits_keepalive(deadline, mode.timers ? mode.timers->stop_budget : long_stop_budget,
                         now)) {
    return false;
  }
  deadline_ = deadline;
  return true;
}

// While renewals are timely, the long lease has the deadline of the short one. So the short lease
// can begin at any time without moving it earlier.
MonotonicTime LeaseDeadline::choose_deadline(const DeadlineMode& mode, MonotonicTime now) const {
  if (!mode.timers) {
    return *long_deadline_;
  }
  const std::optional<MonotonicTime> advance_time = get_advance_time(mode);
  return (advance_time && now >= *advance_time ? now : *send_time_) + mode.timers->length;
}

std::optional<MonotonicTime> LeaseDeadline::get_advance_time(const DeadlineMode& mode) const {
  if (!mode.timers || mode.is_short_lease_in_force || deadline_ == long_deadline_) {
    return std::nullopt;
  }
  const MonotonicTime late_time = *send_time_ + mode.timers->get_late_age();
  return deadline_ ? std::max(late_time, *deadline_ - mode.timers->length + kAdvanceInterval)
                   : late_time;
}

}  // namespace qfence

#include "core/lease/holder.h"

#include "base/check.h"
#include "base/instrumentation.h"

namespace qfence {
namespace {

// With this minimum, no lease of a longer length starts after a shorter one is committed.
Duration get_own_lease(const LeaseView& view) {
  return std::min(view.committed.lease, view.latest.lease);
}

}  // namespace

void LeaseHolder::handle_view(const LeaseView& previous, MonotonicTime now) {
  const LeaseView& view = *context_.view;
  // A revoked holder must not count old grants toward a configuration committed after its
  // revocation, because the fence proof does not cover that configuration's majorities.
  const bool is_revoked =
      view.watchdog.incarnation <= view.get_host(context_.options.self).refused_through;
  const Incarnation incarnation = is_revoked ? Incarnation{} : view.watchdog.incarnation;
  if (incarnation != incarnation_) {
    incarnation_ = incarnation;
    incarnation_start_ = now;
    deadlines_ = {};
    send_times_ = {};
    extension_ = {.incarnation = incarnation};
    deadline_.reset();
    extension_length_.reset();
  } else if (get_own_lease(view) < get_own_lease(previous)) {
    // A lagging voter may have granted the old length long after the change. After a restart it
    // assumes only the new length, so that grant must not complete a later majority.
    QFENCE_PROBE("lease_length_decreased");
    deadlines_ = {};
  }
}

lease_pb::Renewal LeaseHolder::start_renewal(bool requests_lease, MonotonicTime now) {
  while (!renewals_.empty() && now - renewals_.front().send_time > context_.timers.lease) {
    renewals_.pop_front();
    ++first_sequence_;
  }
  sample_remaining_lease(now);

  lease_pb::Renewal renewal;
  renewal.set_run_id(context_.get_run_id());
  renewal.set_sequence(first_sequence_ + renewals_.size());
  const Incarnation incarnation = requests_lease && can_take_lease() ? incarnation_ : Incarnation();
  renewal.set_incarnation(incarnation.get_value());
  if (const auto& abandoned = context_.view->watchdog.abandoned_lease) {
    renewal.set_abandoned_incarnation(abandoned->incarnation.get_value());
    // Never negative: a disarmed host may have stopped its VMs long after the final deadline.
    renewal.set_abandoned_remaining_ms(
        encode_milliseconds(std::max(abandoned->final_deadline, now) - now));
  }
  renewals_.push_back({now, incarnation});
  return renewal;
}

std::optional<SentRenewal> LeaseHolder::find_renewal(std::uint64_t run_id,
                                                     std::uint64_t sequence) const {
  if (run_id != context_.get_run_id()) {
    QFENCE_PROBE("lease_grant_for_previous_run");
    return std::nullopt;
  }
  if (sequence < first_sequence_ || sequence - first_sequence_ >= renewals_.size()) {
    return std::nullopt;
  }
  return renewals_[sequence - first_sequence_];
}

void LeaseHolder::record_grant(HostId voter, const SentRenewal& renewal,
                               const lease_pb::GrantParameters& parameters) {
  if (!incarnation_.is_set() || renewal.incarnation != incarnation_ || parameters.lease_ms() == 0) {
    return;
  }
  const Duration lease =
      std::min(from_milliseconds(parameters.lease_ms()), get_own_lease(*context_.view));
  const GrantedTimes::Parameters accepted{lease, parameters.generation(), Term(parameters.term())};
  deadlines_.record_grant(voter, renewal.send_time + lease, accepted);
  send_times_.record_grant(voter, renewal.send_time, accepted);
}

std::optional<LeaseExtension> LeaseHolder::take_extension(MonotonicTime now) {
  const auto majority_deadline = deadlines_.take_majority_time(context_);
  const auto majority_send_time = send_times_.take_majority_time(context_);
  if (majority_deadline) {
    extend_deadline(majority_deadline->first, majority_deadline->second, now);
  }
  if (majority_send_time) {
    extension_.send_time = majority_send_time->first;
  }
  return deadline_ && (majority_deadline || majority_send_time) ? std::optional(extension_)
                                                                : std::nullopt;
}

void LeaseHolder::extend_deadline(MonotonicTime deadline, Duration lease, MonotonicTime now) {
  QFENCE_CHECK(incarnation_.is_set() && deadline <= now + lease,
               "incarnation={}: the deadline is {} ms ahead, but lease_ms={}", incarnation_,
               to_milliseconds(deadline - now), to_milliseconds(lease));
  sample_remaining_lease(now);
  extension_.deadline = deadline;
  extension_.stop_budget = derive_lease_timers(lease).stop_budget;
  deadline_ = std::max(deadline_.value_or(deadline), deadline);
  if (get_remaining_lease(now)) {
    extension_length_ = deadline - now;
    extension_round_trip_ = lease - *extension_length_;
  }
}

void LeaseHolder::sample_remaining_lease(MonotonicTime now) {
  if (now - sample_window_start_ >= kRemainingLeaseWindow) {
    sample_window_start_ = now;
    min_remaining_lease_ = {Duration::max(), min_remaining_lease_[0]};
  }
  if (deadline_) {
    min_remaining_lease_[0] =
        std::min(min_remaining_lease_[0], get_remaining_lease(now).value_or(0s));
  }
}

MonotonicTime LeaseHolder::get_stop_time() const {
  if (!deadline_) {
    return kDistantPast;
  }
  // Before its first lease, the watchdog does not know the budget for this lease length.
  const WatchdogStatus& watchdog = context_.view->watchdog;
  const Duration watchdog_budget =
      watchdog.phase == WatchdogPhase::kBound ? 0s : watchdog.stop_budget;
  return *deadline_ - std::max(extension_.stop_budget, watchdog_budget);
}

std::optional<Duration> LeaseHolder::get_remaining_lease(MonotonicTime now) const {
  const Duration remaining_lease = get_stop_time() - now;
  return remaining_lease > 0s ? std::optional(remaining_lease) : std::nullopt;
}

std::optional<Duration> LeaseHolder::get_min_remaining_lease() const {
  const Duration remaining_lease = std::ranges::min(min_remaining_lease_);
  return remaining_lease == Duration::max() ? std::nullopt : std::optional(remaining_lease);
}

std::optional<Duration> LeaseHolder::get_tolerated_blackout() const {
  if (!extension_length_) {
    return std::nullopt;
  }
  const Duration stop_budget = *deadline_ - get_stop_time();
  // A blackout also loses the renewals that are in transit when it begins, and a restarted
  // daemon needs a handshake before it renews. Each costs one more round trip.
  return derive_tolerated_blackout(context_.timers,
                                   *extension_length_ - 2 * extension_round_trip_ - stop_budget);
}

bool LeaseHolder::is_acquiring(MonotonicTime now) const {
  return incarnation_.is_set() && !deadline_ &&
         now - incarnation_start_ < context_.view->longest_lease;
}

// min_lease includes a margin, so a watchdog that has a lease may be able to keep a shorter one.
bool LeaseHolder::can_take_lease() const {
  const WatchdogStatus& watchdog = context_.view->watchdog;
  return !watchdog.is_unresponsive &&
         (watchdog.phase == WatchdogPhase::kLeased || context_.timers.lease >= watchdog.min_lease);
}

bool LeaseHolder::holds_lease(MonotonicTime now) const {
  if (!can_take_lease()) {
    return false;
  }
  return get_remaining_lease(now) ||
         (is_acquiring(now) && context_.view->watchdog.phase == WatchdogPhase::kLeased);
}

}  // namespace qfence

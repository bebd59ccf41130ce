#include "core/lease/renewal_sender.h"

#include "base/instrumentation.h"
#include "core/lease/sampling.h"

namespace qfence {
namespace {

// The voters that receive a retry of a host that hears no peer.
constexpr std::size_t kIsolatedRetryVoterCount = 6;

}  // namespace

void RenewalSender::handle_view(const LeaseView& previous, MonotonicTime now) {
  const LeaseView& view = *context_.view;
  if (view.watchdog.incarnation != previous.watchdog.incarnation ||
      view.watchdog.is_unresponsive != previous.watchdog.is_unresponsive ||
      view.watchdog.abandoned_lease != previous.watchdog.abandoned_lease ||
      view.committed.lease != previous.committed.lease || view.may_grant != previous.may_grant ||
      view.min_failover_delay != previous.min_failover_delay) {
    due_time_ = now;
  }
}

void RenewalSender::record_peer_datagram(HostId from, const lease_pb::Datagram& datagram,
                                         MonotonicTime now) {
  service_links_.record_datagram(from, datagram, now);
  has_peer_contact_ = true;
  if (std::exchange(is_broadcast_deferred_, false)) {
    request_renewal(now);
  }
}

void RenewalSender::record_extension(MonotonicTime now) {
  if (due_time_ > now) {
    due_time_ = choose_due_time(now);
  }
}

Duration RenewalSender::get_regular_interval() const {
  return context_.uses_aggregated_rounds() ? context_.timers.round_interval
                                           : context_.timers.renewal_interval;
}

// remaining lease / 8, between retry_interval and the regular interval: a congested network gets
// little extra load, and a renewal follows the end of the longest tolerated blackout within
// retry_interval. On the short lease, every overdue renewal is that urgent.
Duration RenewalSender::choose_interval(MonotonicTime now) const {
  if (holder_.is_acquiring(now)) {
    return 2 * context_.timers.retry_interval;
  }
  const std::optional<Duration> remaining_lease = holder_.get_remaining_lease(now);
  if (remaining_lease && context_.view->watchdog.short_lease.is_in_force &&
      now >= get_overdue_time()) {
    return context_.timers.retry_interval;
  }
  return remaining_lease ? std::clamp(*remaining_lease / 8, context_.timers.retry_interval,
                                      get_regular_interval())
                         : get_regular_interval();
}

// Regular renewals of all hosts coincide, so a receiver handles many in one wakeup.
MonotonicTime RenewalSender::choose_due_time(MonotonicTime now) const {
  const Duration interval = choose_interval(now);
  return interval == get_regular_interval()
             ? context_.schedule.get_next_slot_time(interval, send_time_)
             : send_time_ + interval;
}

MonotonicTime RenewalSender::get_overdue_time() const {
  // An aggregated renewal may also wait one interval for the collector's next round.
  return contact_.get_progress_time() +
         (context_.uses_aggregated_rounds() ? 2 : 1) * get_regular_interval() +
         context_.timers.retry_interval;
}

MonotonicTime RenewalSender::get_next_wakeup() const {
  // A few early retries keep one lost datagram from looking like the loss of the quorum.
  const Duration timeout = context_.timers.contact_timeout;
  const MonotonicTime retry_time = std::max(get_overdue_time(), send_time_ + timeout / 8);
  const MonotonicTime due_time = std::min(due_time_, aggregation_.get_broadcast_fallback_time());
  return retry_time < contact_.get_progress_time() + timeout ? std::min(due_time, retry_time)
                                                             : due_time;
}

bool RenewalSender::lacks_quorum(MonotonicTime now) const {
  return now - context_.start_time > context_.timers.silence_timeout &&
         !contact_.get_contact_start(now);
}

// Only in pause mode does a send-only host postpone its own fence, by requesting grants.
bool RenewalSender::may_be_send_only(MonotonicTime now) const {
  const MonotonicTime oldest_time = now - context_.timers.get_send_only_timeout();
  return context_.view->pauses_on_lease_loss &&
         std::max(contact_.get_progress_time(), context_.start_time) < oldest_time &&
         peers_.count_direct_contacts_since(oldest_time) < context_.view->committed.get_majority();
}

void RenewalSender::fill_health(lease_pb::HostHealth& health, MonotonicTime now) {
  if (now >= get_overdue_time() || contact_.get_round_trip() > context_.timers.renewal_interval) {
    slow_renewal_time_ = now;
  }
  health.set_holds_lease(holder_.holds_lease(now));
  health.set_is_renewal_on_time(health.holds_lease() &&
                                now - slow_renewal_time_ > context_.timers.silence_timeout);
  health.set_lacks_quorum(lacks_quorum(now));
  service_links_.fill_health(health, now);
  const WatchdogStatus& watchdog = context_.view->watchdog;
  if (watchdog.phase == WatchdogPhase::kUnbound) {
    health.set_pending_join_token(watchdog.join_token);
  } else if (const std::optional<Duration> blackout = holder_.get_tolerated_blackout()) {
    health.set_tolerated_blackout_ms(encode_milliseconds(*blackout));
  }
  health.set_awaits_first_lease(watchdog.phase == WatchdogPhase::kBound &&
                                holder_.can_take_lease() && holder_.is_acquiring(now));
  health.set_min_lease_ms(encode_milliseconds(watchdog.min_lease));
  health.set_applied_index(context_.applied_index.get_value());
  if (const std::optional<Duration> remaining_lease = holder_.get_min_remaining_lease()) {
    health.set_min_remaining_lease_ms(encode_milliseconds(*remaining_lease));
  }
}

std::vector<HostId> RenewalSender::send_due_renewal(MonotonicTime now) {
  // A recovery is announced at once: until then, voters suspect the host and it gets no VMs.
  const bool has_recovered = (!has_announced_lease_ && holder_.holds_lease(now)) ||
                             (!has_announced_quorum_ && !lacks_quorum(now)) ||
                             (has_announced_send_only_ && !may_be_send_only(now));
  const bool is_broadcast_fallback = aggregation_.take_broadcast_fallback_flag(now);
  if (now < get_next_wakeup() && !has_recovered && !is_broadcast_fallback) {
    return {};
  }
  send_time_ = now;
  due_time_ = choose_due_time(now);
  has_announced_quorum_ = !lacks_quorum(now);
  has_announced_lease_ = holder_.holds_lease(now);
  has_announced_send_only_ = may_be_send_only(now);

  lease_pb::Datagram datagram;
  *datagram.mutable_renewal() =
      holder_.start_renewal(has_announced_lease_ || !has_announced_send_only_, now);
  datagram.mutable_renewal()->set_may_be_send_only(has_announced_send_only_);
  fill_health(*datagram.mutable_renewal()->mutable_health(), now);
  if (context_.uses_aggregated_rounds()) {
    return aggregation_.send_renewal(std::move(datagram), get_urgency(is_broadcast_fallback, now),
                                     now);
  }
  std::vector<HostId> voters = select_voters(now);
  context_.send_datagram(voters, std::move(datagram));
  return voters;
}

// In a blackout, the retries between two regular renewals go to a sample of the voters, and so does
// every renewal once the lease is lost: a network that holds them delivers them all at once. The
// first datagram from any peer then triggers a renewal with all voters.
std::vector<HostId> RenewalSender::select_voters(MonotonicTime now) {
  const std::vector<HostId>& voters = context_.all_voters;
  // A failover delay adds only samples.
  const Duration broadcast_interval = derive_lease_timers(context_.timers.lease).renewal_interval;
  is_broadcast_deferred_ =
      !has_peer_contact_ && now >= get_overdue_time() &&
      (now < context_.schedule.get_next_slot_time(broadcast_interval, broadcast_time_) ||
       (has_announced_send_only_ && !has_announced_lease_)) &&
      voters.size() > 2 * kIsolatedRetryVoterCount;
  if (!is_broadcast_deferred_) {
    broadcast_time_ = now;
    has_peer_contact_ = false;
    return voters;
  }
  std::vector<HostId> sample(kIsolatedRetryVoterCount);
  std::ranges::generate(sample,
                        [&] { return voters[get_sample_index(++sample_step_, voters.size())]; });
  return sample;
}

RenewalUrgency RenewalSender::get_urgency(bool is_broadcast_fallback, MonotonicTime now) const {
  const std::optional<Duration> remaining_lease = holder_.get_remaining_lease(now);
  const bool is_acquiring = holder_.is_acquiring(now);
  return {.is_overdue = now >= get_overdue_time(),
          .is_acquiring = is_acquiring,
          .is_lease_expiring = remaining_lease && choose_interval(now) < get_regular_interval(),
          .is_isolated_without_lease =
              !contact_.get_contact_start(now) && !remaining_lease && !is_acquiring,
          .is_broadcast_fallback = is_broadcast_fallback,
          .round_trip = contact_.get_round_trip(),
          .remaining_lease = remaining_lease.value_or(Duration::max())};
}

}  // namespace qfence

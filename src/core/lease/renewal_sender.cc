#include "core/lease/renewal_sender.h"

#include "base/instrumentation.h"
#include "core/lease/service_links.h"

namespace qfence {

RenewalSender::RenewalSender(LeaseContext& context, LeaseHolder& holder,
                             const VoterContact& contact, const PeerHealth& peers)
    : context_(context),
      holder_(holder),
      contact_(contact),
      peers_(peers),
      collectors_(context, peers),
      probe_(context),
      last_resort_(context, holder, contact) {}

void RenewalSender::handle_view(const LeaseView& previous, MonotonicTime now) {
  const LeaseView& view = *context_.view;
  collectors_.handle_view();
  if (view.watchdog.incarnation != previous.watchdog.incarnation ||
      view.watchdog.is_unresponsive != previous.watchdog.is_unresponsive ||
      view.watchdog.abandoned_lease != previous.watchdog.abandoned_lease ||
      view.committed.lease != previous.committed.lease || view.may_grant != previous.may_grant) {
    due_time_ = now;
  }
}

void RenewalSender::record_extension(MonotonicTime now) {
  if (due_time_ > now) {
    due_time_ = choose_due_time(now);
  }
}

void RenewalSender::record_direct_answer(HostId voter, MonotonicTime send_time, MonotonicTime now) {
  probe_.record_answer(voter, send_time, now);
  last_resort_.record_direct_answer(voter, send_time, now);
}

void RenewalSender::record_tally(HostId collector, std::size_t voter_count, MonotonicTime now) {
  last_resort_.record_tally(collector, now);
  if (voter_count >= context_.view->committed.get_majority()) {
    collectors_.record_majority_tally(collector, now);
  }
}

void RenewalSender::record_last_resort_renewal(HostId sender, MonotonicTime now) {
  const bool had_collector = last_resort_.find_live_collector(now).has_value();
  last_resort_.record_live_collector(sender, now);
  if (!had_collector && last_resort_.find_live_collector(now)) {
    request_renewal(now);
  }
}

Duration RenewalSender::get_regular_interval() const {
  return context_.uses_aggregated_rounds() ? context_.timers.round_interval
                                           : context_.timers.renewal_interval;
}

// The rate rises only as the lease runs out, so a congested network gets little extra load, and a
// blackout that ends just in time is followed by a renewal just in time.
Duration RenewalSender::choose_interval(MonotonicTime now) const {
  if (holder_.is_acquiring(now)) {
    return 2 * context_.timers.retry_interval;
  }
  const std::optional<Duration> slack = holder_.get_slack(now);
  return slack ? std::clamp(*slack / 8, context_.timers.retry_interval, get_regular_interval())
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
  const MonotonicTime due_time = std::min(due_time_, last_resort_.get_due_time());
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
         peers_.count_voters_heard_since(oldest_time) < context_.view->committed.get_majority();
}

void RenewalSender::fill_health(lease_pb::HostHealth& health, MonotonicTime now) {
  if (now >= get_overdue_time() || contact_.get_round_trip() > context_.timers.renewal_interval) {
    slow_renewal_time_ = now;
  }
  health.set_holds_lease(holder_.holds_lease(now));
  health.set_renews_promptly(health.holds_lease() &&
                             now - slow_renewal_time_ > context_.timers.silence_timeout);
  health.set_lacks_quorum(lacks_quorum(now));
  health.set_lacks_service_link(lacks_service_link(context_));
  const WatchdogStatus& watchdog = context_.view->watchdog;
  health.set_pending_join_token(watchdog.phase == WatchdogPhase::kUnbound ? watchdog.join_token
                                                                          : 0);
  health.set_awaits_first_lease(watchdog.phase == WatchdogPhase::kBound &&
                                !watchdog.is_unresponsive && holder_.is_acquiring(now));
  health.set_applied_index(context_.applied_index.get_value());
  if (const std::optional<Duration> slack = holder_.get_smallest_slack()) {
    health.set_smallest_slack_ms(encode_milliseconds(*slack));
  }
}

std::vector<HostId> RenewalSender::send_due_renewal(MonotonicTime now) {
  collectors_.update_candidates(now);
  // A recovery is announced at once: until then, voters suspect the host and it gets no VMs.
  const bool has_recovered = (!has_announced_lease_ && holder_.holds_lease(now)) ||
                             (!has_announced_quorum_ && !lacks_quorum(now)) ||
                             (has_announced_send_only_ && !may_be_send_only(now));
  const bool is_last_resort = last_resort_.take_due_flag(now);
  if (now < get_next_wakeup() && !has_recovered && !is_last_resort) {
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
    return send_aggregated_renewal(std::move(datagram), is_last_resort, now);
  }
  context_.send_datagram(context_.all_voters, std::move(datagram));
  return context_.all_voters;
}

// Such a host only waits for the end of its outage, and has no lease that a slow retry could lose.
bool RenewalSender::is_isolated_without_lease(MonotonicTime now) const {
  return !contact_.get_contact_start(now) && !holder_.get_slack(now) && !holder_.is_acquiring(now);
}

bool RenewalSender::is_lease_expiring(MonotonicTime now) const {
  return holder_.get_slack(now) && choose_interval(now) < get_regular_interval();
}

std::size_t RenewalSender::choose_overdue_collector_count(MonotonicTime now) const {
  constexpr std::size_t kIsolatedCollectorCount = 2;
  if (is_isolated_without_lease(now)) {
    return kIsolatedCollectorCount;
  }
  // All hosts retry fastest just before a long blackout ends. Those retries go to fewer collectors,
  // so that the first rounds after it are not delayed by redundant ones.
  return kMaxCollectorsPerRenewal / (is_lease_expiring(now) && !has_heard_peer_ ? 2 : 1);
}

std::vector<HostId> RenewalSender::select_collectors(bool is_overdue, MonotonicTime now) {
  if (!is_overdue) {
    // On a slow network, most unanswered renewals are still in transit.
    const bool is_slow = contact_.get_round_trip() > context_.timers.renewal_interval;
    return collectors_.select_collectors(kMaxCollectorsPerRenewal / (is_slow ? 2 : 1), now);
  }
  std::vector<HostId> collectors =
      collectors_.list_candidates(choose_overdue_collector_count(now), now);
  if (const std::optional<HostId> collector = last_resort_.find_live_collector(now);
      collector && std::ranges::count(collectors, *collector) == 0) {
    collectors.push_back(*collector);
  }
  return collectors;
}

std::vector<HostId> RenewalSender::send_aggregated_renewal(lease_pb::Datagram datagram,
                                                           bool is_last_resort, MonotonicTime now) {
  const bool is_overdue = now >= get_overdue_time();
  if (is_last_resort) {
    QFENCE_PROBE("lease_last_resort_renewal");
    datagram.mutable_renewal()->set_is_last_resort(true);
    context_.send_datagram(context_.all_voters, datagram);
  } else {
    context_.send_datagram(select_direct_recipients(is_overdue, now), datagram);
  }

  std::vector<HostId> collectors = select_collectors(is_overdue, now);
  has_heard_peer_ = false;
  datagram.mutable_renewal()->set_is_for_collector(true);
  datagram.mutable_renewal()->set_is_urgent(holder_.is_acquiring(now) || is_lease_expiring(now));
  datagram.mutable_renewal()->set_is_last_resort(last_resort_.is_active(now));
  context_.send_datagram(collectors, datagram);
  // After a long blackout there is no time to detect that no candidate has returned.
  const Duration reserve_interval =
      is_lease_expiring(now) ? context_.timers.retry_interval : context_.timers.round_interval;
  if (const std::optional<HostId> reserve = collectors_.find_reserve(reserve_interval, now);
      reserve && is_overdue && !is_isolated_without_lease(now)) {
    datagram.mutable_renewal()->set_is_for_reserve(true);
    context_.send_datagram({*reserve}, std::move(datagram));
  }
  return collectors;
}

std::vector<HostId> RenewalSender::select_direct_recipients(bool is_overdue, MonotonicTime now) {
  // The bypass starts on the probes' evidence, and lasts while it works and no collector does.
  bypasses_collectors_ = is_overdue ? probe_.suggests_direct_renewal(now)
                                    : bypasses_collectors_ && !has_responsive_candidate(now);
  if (bypasses_collectors_ || !is_overdue) {
    probe_.clear_samples();
  }
  if (bypasses_collectors_) {
    QFENCE_PROBE("lease_collectors_bypassed");
    return context_.all_voters;
  }
  std::vector<HostId> recipients;
  const Duration slack = holder_.get_slack(now).value_or(Duration::max());
  if (is_overdue && (probe_.may_conclude_within(slack) || last_resort_.is_active(now))) {
    recipients = probe_.select_voters(now);
  }
  // This host needs its own health for its status. The leader normally gets it from a collector.
  recipients.push_back(context_.options.self);
  if (context_.view->leader.is_set() &&
      now - leader_send_time_ >= context_.timers.renewal_interval) {
    leader_send_time_ = now;
    recipients.push_back(context_.view->leader);
  }
  return recipients;
}

}  // namespace qfence

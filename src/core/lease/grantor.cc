#include "core/lease/grantor.h"

#include "base/check.h"
#include "base/instrumentation.h"

namespace qfence {

using lease_pb::Observation;

namespace {

// The hosts of one rack fall silent within this interval, and so share one report.
constexpr Duration kSilenceBatchWindow = 20ms;
// The time from a silence report to a marked Revoke, beyond which an early fence is not expected.
constexpr Duration kExpectedMarkTime = 1s;

void start_incarnation(HostGrants& record, Incarnation incarnation,
                       MonotonicTime acquisition_deadline) {
  QFENCE_CHECK(incarnation > record.incarnation, "incarnation={} must exceed the recorded {}",
               incarnation, record.incarnation);
  record.incarnation = incarnation;
  record.leased_renewal_time = kDistantPast;
  record.usable_until = kDistantPast;
  record.was_reported = false;
  record.acquisition_deadline = acquisition_deadline;
}

}  // namespace

// The host learns of its incarnation from the log, so a tolerated blackout and an election may
// both precede its first renewal.
MonotonicTime LeaseGrantor::get_acquisition_deadline(MonotonicTime now) const {
  return now + context_.timers.lease + context_.timers.silence_timeout;
}

void LeaseGrantor::handle_view(const LeaseView& previous, MonotonicTime now) {
  const LeaseView& view = *context_.view;
  has_seen_founding_ |=
      !view.hosts.empty() && std::ranges::none_of(view.hosts, [](const LeaseHostView& host) {
        return host.incarnation.is_set();
      });
  // A join may follow the host's first renewal, and at the founding precede may_grant.
  for (HostId host{1}; host.get_value() < view.hosts.size(); host = host.get_next()) {
    const Incarnation incarnation = view.get_host(host).incarnation;
    if (incarnation > previous.get_host(host).incarnation &&
        (previous.may_grant || (has_seen_founding_ && incarnation == Incarnation(1)))) {
      grace_.record_join(records_[host], now);
    }
  }
  if (view.has_leader != previous.has_leader || view.term != previous.term) {
    leader_start_time_ = view.has_leader ? now : kDistantFuture;
  }
  if (!view.may_grant) {
    return;
  }
  // The previous run may have granted a longer lease whose entry it had applied but not stored.
  // This run learns of that entry before it applies any later revocation.
  assumed_expiry_ = std::max(assumed_expiry_.value_or(kDistantPast),
                             context_.record.scalars.unrecorded_until + view.longest_lease);
  for (HostId host{1}; host.get_value() < view.hosts.size(); host = host.get_next()) {
    HostGrants& record = records_[host];
    const Incarnation incarnation = view.get_host(host).incarnation;
    has_unreported_revocation_ |=
        view.get_host(host).revoke_index > previous.get_host(host).revoke_index;
    if (incarnation <= record.incarnation) {
      continue;
    }
    if (previous.may_grant) {
      start_incarnation(record, incarnation, get_acquisition_deadline(now));
    } else {
      // It was not heard in this run, but may hold a lease that the record lacks.
      start_incarnation(record, incarnation,
                        std::max(*assumed_expiry_, context_.start_time + context_.timers.lease) -
                            context_.timers.stop_budget);
      record.last_contact_reading = context_.record.scalars.stall.contact_duration;
    }
  }
  has_changed_ |= !previous.may_grant || view.hosts != previous.hosts;
}

bool LeaseGrantor::handle_renewal(const RenewalRequest& request, MonotonicTime now) {
  if (!request.incarnation.is_set()) {
    return true;
  }
  if (request.incarnation <= context_.view->get_host(request.host).refused_through) {
    QFENCE_PROBE("lease_renewal_of_revoked_incarnation");
    return false;
  }
  renewal_periods_[request.host].record_arrival(now, context_.timers.silence_timeout);
  HostGrants& record = records_[request.host];
  update_usable_lease(record, request, now);
  context_.has_record_changed = true;
  if (may_be_revoked_soon(request, now) || !retract_report(request, now)) {
    QFENCE_PROBE("lease_grant_withheld_after_report");
    return false;
  }
  record.was_reported &= !request.holds_lease;
  if (context_.view->may_grant) {
    record.grant_expiry = std::max(record.grant_expiry, now - request.age + context_.timers.lease);
    has_changed_ |= get_silence_time(request.host) <= now;
    std::optional<MonotonicTime>& grant_time = context_.record.grant_times.hosts[request.host];
    grant_time = std::max(grant_time.value_or(kDistantPast), now - request.age);
  }
  return true;
}

// A Revoke that rests on this voter's report may be in transit, or only in the log of a former
// leader. A grant would resume the host's VMs until that entry commits, and postpone their restart
// by a lease. A leader with a quorum delivers or overwrites the entry within a round trip. Without
// a leader, the wait ends once it has cost as much as a wrong grant.
bool LeaseGrantor::may_be_revoked_soon(const RenewalRequest& request, MonotonicTime now) const {
  if (!context_.view->pauses_on_lease_loss || !records_.get_value(request.host).was_reported) {
    return false;
  }
  const MonotonicTime start_time = get_return_time(request.host, now);
  // A host that keeps announcing a lease has it from other voters, and must not need a leader.
  const MonotonicTime wait_start_time =
      request.holds_lease ? start_time : std::max(start_time, leader_start_time_);
  const Duration round_trip = contact_.get_round_trip_with_leader();
  return now - wait_start_time < context_.timers.get_grant_period() + round_trip &&
         now - start_time < context_.timers.get_usable_lease();
}

// A slow voter's report could otherwise complete the leader's majority just as the others grant.
// There is one retraction in each period of renewals, so a host that the grants do not reach is
// still revoked.
bool LeaseGrantor::retract_report(const RenewalRequest& request, MonotonicTime now) {
  if (!context_.view->pauses_on_lease_loss || request.holds_lease ||
      !suspicion_start_times_.get_value(request.host)) {
    return true;
  }
  Retraction& retraction = retractions_[request.host];
  if (retraction.start_time < get_return_time(request.host, now)) {
    const Duration round_trip = contact_.get_round_trip_with_leader();
    const MonotonicTime grant_time = now + 2 * context_.timers.retry_interval + round_trip;
    retraction = {now, grant_time, grant_time + context_.timers.get_grant_period() + round_trip};
    has_changed_ = true;
  }
  return now >= retraction.grant_time;
}

MonotonicTime LeaseGrantor::get_return_time(HostId host, MonotonicTime now) const {
  return std::max(now - renewal_periods_.get_value(host).get_duration(),
                  suspicion_start_times_.get_value(host).value_or(kDistantPast));
}

void LeaseGrantor::update_usable_lease(HostGrants& record, const RenewalRequest& request,
                                       MonotonicTime now) {
  if (request.incarnation < record.incarnation) {
    return;
  }
  if (request.incarnation > record.incarnation) {
    start_incarnation(record, request.incarnation, get_acquisition_deadline(now));
    record.last_contact_reading = context_.record.scalars.stall.contact_duration;
  }
  const bool was_suspected = record.get_suspicion_time() <= now;
  const Duration contact_duration = renewal_periods_[request.host].get_duration();
  const Duration acquisition_timeout = context_.timers.silence_timeout / 2;
  if (request.holds_lease) {
    // A majority may grant this very renewal, so the lease that its sender held is no upper bound.
    has_changed_ |= record.leased_renewal_time == kDistantPast;
    record.leased_renewal_time = now;
    record.usable_until =
        std::max(record.usable_until, now - request.age + context_.timers.get_usable_lease());
    record.acquisition_deadline = kDistantPast;
    grace_.record_leased_renewal(record, now);
  } else if (!context_.view->may_grant) {
    // The host may be waiting for this voter's grant.
    record.acquisition_deadline = now + context_.timers.get_usable_lease();
  } else if (std::min(now - record.leased_renewal_time, contact_duration) > acquisition_timeout) {
    // The grants do not reach the host. The condition excludes a reordered earlier renewal, and a
    // frozen host that has just returned.
    record.usable_until = std::min(record.usable_until, now);
  } else if (!record.was_reported) {
    // This renewal is granted, so the host must have the time to announce its lease.
    record.usable_until =
        std::max(record.usable_until, now - contact_duration + acquisition_timeout);
  }
  has_changed_ |= was_suspected != (record.get_suspicion_time() <= now);
}

void LeaseGrantor::handle_abandonment(HostId host, Incarnation incarnation,
                                      MonotonicTime final_deadline) {
  HostGrants& record = records_[host];
  context_.has_record_changed = true;
  if (incarnation > record.abandoned_incarnation) {
    record.abandoned_incarnation = incarnation;
    record.final_deadline = final_deadline;
    has_changed_ = true;
  } else if (incarnation == record.abandoned_incarnation) {
    record.final_deadline = std::min(record.final_deadline, final_deadline);
  }
}

lease_pb::GrantParameters LeaseGrantor::get_parameters() const {
  const LeaseView& view = *context_.view;
  lease_pb::GrantParameters parameters;
  if (view.may_grant) {
    parameters.set_lease_ms(static_cast<std::uint32_t>(to_milliseconds(context_.timers.lease)));
    parameters.set_generation(view.latest.generation);
    parameters.set_term(view.latest.term.get_value());
  }
  return parameters;
}

MonotonicTime LeaseGrantor::get_grant_expiry(HostId host) const {
  return std::max(
      records_.get_value(host).grant_expiry,
      assumed_expiry_.value_or(context_.record.scalars.unrecorded_until + context_.timers.lease));
}

MonotonicTime LeaseGrantor::get_grant_time(HostId host) const {
  const GrantTimes& times = context_.record.grant_times;
  return std::max(times.hosts.get_value(host), times.unrecorded_until).value_or(kDistantFuture);
}

// A total silence begins up to one renewal interval after the last renewal, and the next renewal
// follows its end within a retry interval. An aggregated one may also wait for its round.
MonotonicTime LeaseGrantor::get_silence_time(HostId host) const {
  const std::optional<Duration> delay = context_.view->get_host(host).failover_delay;
  return delay ? get_grant_time(host) + *delay + (context_.uses_aggregated_rounds() ? 2s : 1s)
               : kDistantFuture;
}

bool LeaseGrantor::is_silent(HostId host, MonotonicTime now, MonotonicTime& next_change) const {
  if (const MonotonicTime silence_time = get_silence_time(host); now < silence_time) {
    next_change = std::min(next_change, silence_time + kSilenceBatchWindow);
    return false;
  }
  if (grace_.defers_suspicion(records_.get_value(host), now)) {
    QFENCE_PROBE("lease_silence_deferred_after_stall");
    next_change = std::min(next_change, now + context_.timers.retry_interval);
    return false;
  }
  return true;
}

ObservationSet LeaseGrantor::collect_observations(MonotonicTime now) {
  const LeaseView& view = *context_.view;
  ObservationSet result;
  has_unreported_revocation_ = false;
  if (!view.may_grant) {
    return result;
  }
  for (HostId host{1}; host.get_value() < view.hosts.size(); host = host.get_next()) {
    const LeaseHostView host_view = view.get_host(host);
    const auto suspicion_start_time = std::exchange(suspicion_start_times_[host], std::nullopt);
    if (host_view.state == IncarnationState::kNone) {
      continue;
    }
    const auto add_observation = [&](Observation::Kind kind, MonotonicTime time) {
      const bool is_expiry =
          kind == Observation::GRANT_EXPIRY || kind == Observation::CONDITIONAL_GRANT_EXPIRY;
      QFENCE_CHECK(!is_expiry || host_view.incarnation <= host_view.refused_through,
                   "host {}: the expiry of incarnation={} is reported, but refused_through={}",
                   host, host_view.incarnation, host_view.refused_through);
      Observation& observation = result.observations.emplace_back();
      observation.set_host(static_cast<std::uint32_t>(host.get_value()));
      observation.set_incarnation(host_view.incarnation.get_value());
      observation.set_kind(kind);
      // The lower limit bounds the interval over which clocks drift.
      observation.set_remaining_ms(encode_milliseconds(std::max(time - now, -kFenceMargin)));
      if (is_expiry) {
        observation.set_time_since_grant_ms(
            std::min(now - get_grant_time(host), kMaximumLease + kFenceMargin) / 1ms);
      }
      if (const HostGrants& grants = records_.get_value(host);
          grants.incarnation == host_view.incarnation && grants.leased_renewal_time > now - 500h) {
        observation.set_time_since_renewal_ms(to_milliseconds(now - grants.leased_renewal_time));
      }
    };
    HostGrants& record = records_[host];
    if (record.abandoned_incarnation == host_view.incarnation) {
      add_observation(Observation::FINAL_DEADLINE, record.final_deadline);
    } else if (host_view.state == IncarnationState::kRevoked) {
      if (host_view.reportable_through >= host_view.incarnation) {
        add_observation(Observation::GRANT_EXPIRY, get_grant_expiry(host));
      }
    } else if (host_view.revoke_index.is_set()) {
      add_observation(Observation::CONDITIONAL_GRANT_EXPIRY, get_grant_expiry(host));
      result.observations.back().set_revoke_index(host_view.revoke_index.get_value());
      result.observations.back().set_revoke_term(view.term.get_value());
    } else if (now < record.get_suspicion_time()) {
      result.next_change = std::min(result.next_change, record.get_suspicion_time());
      if (is_silent(host, now, result.next_change)) {
        add_observation(Observation::SILENCE, now);
      }
    } else if (view.pauses_on_lease_loss && grace_.defers_suspicion(record, now)) {
      QFENCE_PROBE("lease_suspicion_deferred_after_stall");
      result.next_change = std::min(result.next_change, now + context_.timers.retry_interval);
    } else if (const MonotonicTime end_time = retractions_.get_value(host).end_time;
               now < end_time) {
      result.next_change = std::min(result.next_change, end_time);
      suspicion_start_times_[host] = suspicion_start_time;
    } else {
      add_observation(Observation::NO_USABLE_LEASE, now);
      suspicion_start_times_[host] = suspicion_start_time.value_or(now);
      context_.has_record_changed |= !std::exchange(record.was_reported, true);
    }
  }
  return result;
}

// A voter cannot know whether a silent host has won its slot, until the Revoke fails to arrive.
MonotonicTime LeaseGrantor::estimate_fence_time(HostId host, MonotonicTime now) const {
  const HostGrants& record = records_.get_value(host);
  const LeaseHostView host_view = context_.view->get_host(host);
  MonotonicTime deadline = record.abandoned_incarnation == host_view.incarnation
                               ? record.final_deadline
                               : get_grant_expiry(host);
  const MonotonicTime short_deadline = get_grant_time(host) + host_view.short_lease;
  if (host_view.is_marked) {
    deadline = std::min(deadline, short_deadline);
  } else if (const MonotonicTime mark_time = get_silence_time(host) + kExpectedMarkTime;
             host_view.failover_delay && now < mark_time && !grace_.defers_suspicion(record, now)) {
    deadline = std::min(deadline, std::max(short_deadline, mark_time - kFenceMargin));
  }
  return deadline + kFenceMargin;
}

}  // namespace qfence

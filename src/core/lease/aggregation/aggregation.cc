#include "core/lease/aggregation/aggregation.h"

#include "base/instrumentation.h"
#include "core/lease/aggregation/round_codec.h"

namespace qfence {

void Aggregation::run_timers(MonotonicTime now) {
  selector_.update_candidates(now);
  collector_.run_timers(now);
}

std::vector<HostId> Aggregation::send_renewal(lease_pb::Datagram datagram,
                                              const RenewalUrgency& urgency, MonotonicTime now) {
  selector_.update_candidates(now);
  context_.send_datagram(select_direct_recipients(urgency.is_overdue, now), datagram);
  std::vector<HostId> collectors = select_collectors(urgency, now);
  has_heard_peer_ = false;
  datagram.mutable_renewal()->set_is_for_collector(true);
  datagram.mutable_renewal()->set_is_urgent(urgency.is_acquiring || urgency.is_lease_expiring);
  context_.send_datagram(collectors, std::move(datagram));
  return collectors;
}

std::vector<HostId> Aggregation::select_collectors(const RenewalUrgency& urgency,
                                                   MonotonicTime now) {
  constexpr std::size_t kIsolatedCollectorCount = 2;
  if (!urgency.is_overdue) {
    // On a slow network, most unanswered renewals are still in transit.
    const bool is_slow = urgency.round_trip > context_.timers.renewal_interval;
    return selector_.select_collectors(kMaxCollectorsPerRenewal / (is_slow ? 2 : 1), now);
  }
  // All hosts retry fastest just before a long blackout ends. Those retries go to fewer collectors,
  // so that the first rounds after it are not delayed by redundant ones.
  const bool is_late_in_blackout = urgency.is_lease_expiring && !has_heard_peer_;
  return selector_.list_candidates(urgency.is_isolated_without_lease
                                       ? kIsolatedCollectorCount
                                       : kMaxCollectorsPerRenewal / (is_late_in_blackout ? 2 : 1),
                                   now);
}

// The one fallback: if no collector works although the voters answer, renew with all of them.
std::vector<HostId> Aggregation::select_direct_recipients(bool is_overdue, MonotonicTime now) {
  bypasses_collectors_ = is_overdue
                             ? probe_.suggests_direct_renewal(now)
                             : bypasses_collectors_ && !selector_.has_responsive_candidate(now);
  if (bypasses_collectors_ || !is_overdue) {
    probe_.clear_samples();
  }
  if (bypasses_collectors_) {
    QFENCE_PROBE("lease_collectors_bypassed");
    return context_.all_voters;
  }
  std::vector<HostId> recipients = is_overdue ? probe_.select_voters(now) : std::vector<HostId>();
  // This host needs its own health for its status. The leader normally gets it from a collector.
  recipients.push_back(context_.options.self);
  if (context_.view->leader.is_set() &&
      now - leader_health_time_ >= context_.timers.renewal_interval) {
    leader_health_time_ = now;
    recipients.push_back(context_.view->leader);
  }
  return recipients;
}

std::vector<HostId> Aggregation::handle_tally(HostId collector, const lease_pb::Tally& tally,
                                              MonotonicTime now) {
  std::vector<HostId> voters = decode_voters(tally);
  if (voters.size() >= context_.view->committed.get_majority()) {
    selector_.record_majority_tally(collector, now);
  }
  leader_health_time_ = now;
  return voters;
}

void Aggregation::handle_round(HostId collector, const lease_pb::Round& round, MonotonicTime now,
                               Duration delay) {
  const std::vector<RenewalRequest> requests = decode_renewals(round);
  if (requests.empty()) {
    return;
  }
  lease_pb::Datagram answer;
  lease_pb::RoundGrant& grant = *answer.mutable_round_grant();
  grant.set_run_id(round.run_id());
  grant.set_sequence(round.sequence());
  *grant.mutable_terms() = grantor_.get_terms();
  std::uint32_t previous_host = round.first_host();
  for (const RenewalRequest& request : requests) {
    const auto host = static_cast<std::uint32_t>(request.host.get_value());
    const bool is_stale =
        std::ranges::binary_search(round.stale_offsets(), host - round.first_host());
    peers_.record_heartbeat(request.host, request.holds_lease, now,
                            is_stale ? context_.timers.lease : delay);
    if (!grantor_.handle_renewal(request, now)) {
      grant.add_refused_offsets(host - std::exchange(previous_host, host));
    }
  }
  context_.send_datagram({collector}, std::move(answer));
}

}  // namespace qfence

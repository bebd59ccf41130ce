#include "core/lease/lease_engine.h"

#include "base/instrumentation.h"
#include "base/links.h"
#include "core/lease/aggregation/aggregation.h"
#include "core/lease/aggregation/round_codec.h"
#include "core/lease/path_prober.h"
#include "core/lease/renewal_sender.h"
#include "core/lease/report_publisher.h"
#include "core/lease/voter_reporter.h"

namespace qfence {

// Routes inputs to the components and runs their timers.
class LeaseEngine::Implementation {
 public:
  Implementation(const LeaseEngineOptions& options, MonotonicTime now, GrantRecord record)
      : context_(options, std::move(record), now) {}

  void resume_renewals(const WatchdogStatus& watchdog, MonotonicTime now) {
    const GrantRecord& record = context_.record;
    LeaseView view{.is_from_record = true,
                   .committed = record.committed,
                   .latest = record.latest,
                   .longest_lease = record.scalars.longest_lease,
                   .watchdog = watchdog,
                   .renewal_mode = record.scalars.renewal_mode,
                   .pauses_on_lease_loss = record.scalars.pauses_on_lease_loss};
    if (watchdog.short_lease.is_in_force) {
      view.min_failover_delay = watchdog.short_lease.length;  // An upper bound.
    }
    view.hosts.resize(context_.options.self.get_value() + 1);
    view.hosts.back().refused_through = record.scalars.own_refused_through;
    handle_view(std::make_shared<const LeaseView>(std::move(view)), now);
  }

  void handle_view(std::shared_ptr<const LeaseView> view, MonotonicTime now) {
    if (view->committed.voters.empty()) {
      return;
    }
    context_.timers = derive_lease_timers(view->committed.lease, view->min_failover_delay);
    context_.all_voters.clear();
    std::ranges::set_union(view->committed.voters, view->latest.voters,
                           std::back_inserter(context_.all_voters));
    const auto previous = std::exchange(context_.view, std::move(view));
    holder_.handle_view(*previous, now);
    grantor_.handle_view(*previous, now);
    peers_.handle_view(*previous, now);
    sender_.handle_view(*previous, now);
    aggregation_.handle_view();
    prober_.handle_view();
    publisher_.handle_view(now);
    record_view();
  }

  const GrantRecord& get_record() const { return context_.record; }

  void set_link_mask(HostId peer, std::uint8_t link_mask) {
    constexpr std::uint32_t kAllLinks = (1U << kMaxLinkCount) - 1;
    context_.down_link_masks[peer] = kAllLinks ^ link_mask;
  }
  void set_applied_index(LogIndex applied_index) { context_.applied_index = applied_index; }

  void handle_datagram(HostId from, std::string_view bytes, MonotonicTime now) {
    // A report or a health reply has about 100 nested messages.
    google::protobuf::Arena arena(arena_block_.data(), arena_block_.size());
    auto& datagram = *google::protobuf::Arena::CreateMessage<lease_pb::Datagram>(&arena);
    if (has_voters() && from.is_set() && from.get_value() <= kMaxLeaseHostId &&
        bytes.size() <= kMaxLeaseDatagramBytes &&
        datagram.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) &&
        datagram.version() == kLeaseProtocolVersion) {
      peers_.detect_stall(now);
      if (context_.schedule.adopt_reading(datagram.schedule_reading_us(), now) >
          context_.timers.silence_timeout) {
        sender_.request_renewal(now);  // Peers may have discarded the earlier ones as expired.
        schedule_step_time_ = now;
      }
      aggregation_.record_peer_datagram();
      sender_.record_peer_datagram(from, datagram, now);
      dispatch_datagram(from, datagram, now);
    }
  }

  LeaseOutput take_output(MonotonicTime now) {
    LeaseOutput output;
    if (!has_voters()) {
      return output;
    }
    peers_.detect_stall(now);
    bool has_sent_renewal = false;
    do {
      for (const lease_pb::Datagram& datagram : std::exchange(context_.loopback, {})) {
        dispatch_datagram(context_.options.self, datagram, now);
      }
      if (const std::optional<MonotonicTime> send_time = contact_.update_majority(now)) {
        grace_.record_contact(*send_time, now);
      }
      if (const std::optional<LeaseExtension> extension = holder_.take_extension(now)) {
        output.extension = extension;
        sender_.record_extension(now);
      }
      has_sent_renewal |= send_due_renewal(now);
      aggregation_.run_timers(now);
      reporter_.run_timers(now);
      send_due_stall_heartbeat(now);
    } while (!context_.loopback.empty());
    if (prober_.run_timers(now)) {
      publisher_.set_path_samples(prober_.list_samples());
    }
    output.has_record_changed =
        std::exchange(context_.has_record_changed, false) || has_sent_renewal;
    context_.record.scalars.update_time = now;
    output.report = publisher_.take_report(has_sent_renewal, now);
    output.datagrams = context_.take_outgoing(now);
    return output;
  }

  MonotonicTime get_next_wakeup() const {
    if (!has_voters()) {
      return MonotonicTime::max();
    }
    return std::min(
        {sender_.get_next_wakeup(), aggregation_.get_next_wakeup(), reporter_.get_next_wakeup(),
         publisher_.get_next_wakeup(), prober_.get_next_wakeup(),
         context_.view->sends_stall_heartbeats ? stall_heartbeat_time_ : kDistantFuture});
  }

 private:
  bool has_voters() const { return !context_.all_voters.empty(); }

  void record_view() {
    const LeaseView& view = *context_.view;
    GrantRecord& record = context_.record;
    record.scalars.is_complete = true;
    record.scalars.longest_lease = view.longest_lease;
    record.scalars.renewal_mode = view.renewal_mode;
    record.scalars.pauses_on_lease_loss = view.pauses_on_lease_loss;
    record.scalars.own_refused_through = view.get_host(context_.options.self).refused_through;
    record.scalars.older_lease_expiry = publisher_.get_older_lease_expiry();
    record.committed = view.committed;
    record.latest = view.latest;
    context_.has_record_changed = true;
  }

  bool send_due_renewal(MonotonicTime now) {
    const std::vector<HostId> recipients = sender_.send_due_renewal(now);
    if (!recipients.empty() && context_.is_leader()) {
      peers_.send_query(recipients, now);
    }
    return !recipients.empty();
  }

  void send_due_stall_heartbeat(MonotonicTime now) {
    // A quarter of the shortest time for which a follower waits.
    constexpr Duration kInterval = 150ms;
    if (context_.view->sends_stall_heartbeats && now >= stall_heartbeat_time_) {
      stall_heartbeat_time_ = now + kInterval;
      std::vector<HostId> followers = context_.all_voters;
      std::erase(followers, context_.options.self);
      lease_pb::Datagram datagram;
      datagram.set_stall_heartbeat(true);
      context_.send_datagram(followers, std::move(datagram));
    }
  }

  void dispatch_datagram(HostId from, const lease_pb::Datagram& datagram, MonotonicTime now) {
    const Duration delay = context_.schedule.estimate_delay(datagram.schedule_reading_us(), now);
    // After a step of the schedule, the delay of each datagram in transit is overestimated.
    if (std::min(delay, now - schedule_step_time_) > context_.view->longest_lease) {
      return discard_expired_datagram(from, datagram);
    }
    switch (datagram.body_case()) {
      case lease_pb::Datagram::kRenewal:
        return handle_renewal(from, datagram.renewal(), now, delay);
      case lease_pb::Datagram::kGrant:
        return handle_grant(from, datagram.grant(), now);
      case lease_pb::Datagram::kRound:
        return aggregation_.handle_round(from, datagram.round(), now, delay);
      case lease_pb::Datagram::kRoundGrant:
        return aggregation_.get_collector().handle_round_grant(from, datagram.round_grant(), now);
      case lease_pb::Datagram::kAggregatedGrant:
        return handle_aggregated_grant(from, datagram.aggregated_grant(), now);
      case lease_pb::Datagram::kVoterReport:
        return publisher_.handle_voter_report(from, datagram.voter_report(), now);
      case lease_pb::Datagram::kHealthQuery:
        return peers_.handle_query(from, datagram.health_query(), now);
      case lease_pb::Datagram::kHealthReply:
        return peers_.handle_reply(datagram.health_reply(), now, delay);
      case lease_pb::Datagram::kHandoverTimers:
        return sender_.get_service_link_monitor().record_leader_timers(datagram.handover_timers(),
                                                                       now);
      case lease_pb::Datagram::kStallHeartbeat:
        return publisher_.handle_stall_heartbeat(from, now);
      case lease_pb::Datagram::kPathProbe:
        return prober_.handle_probe(from, datagram.path_probe());
      case lease_pb::Datagram::kPathProbeReply:
        return prober_.handle_reply(from, datagram.path_probe_reply(), now);
      case lease_pb::Datagram::BODY_NOT_SET:
        return;
    }
  }

  // A renewal that is older than a lease gives its host no deadline, but a grant would postpone the
  // fence. The empty answer carries the schedule, in case the sender has only not adopted it yet.
  void discard_expired_datagram(HostId from, const lease_pb::Datagram& datagram) {
    QFENCE_PROBE("lease_expired_datagram_discarded");
    if (datagram.has_renewal() || datagram.has_round()) {
      context_.send_datagram({from}, {});
    }
  }

  // A frozen host never abandons its incarnation, so each grant that it cannot receive postpones
  // its fence. It cannot distinguish that from a blackout, but a host that heard it throughout can.
  bool is_send_only(HostId host, const lease_pb::Renewal& renewal) const {
    const bool is_own_grant = host == context_.options.self && !renewal.is_for_collector();
    return renewal.may_be_send_only() && !is_own_grant &&
           peers_.get_contact_duration(host) >= context_.timers.get_send_only_timeout();
  }

  void handle_renewal(HostId from, const lease_pb::Renewal& renewal, MonotonicTime now,
                      Duration delay) {
    const Duration abandoned_remaining = from_milliseconds(renewal.abandoned_remaining_ms());
    if (renewal.incarnation() > kMaxEncodedIncarnation || abandoned_remaining > kMaximumLease) {
      return;
    }
    peers_.record_health(from, renewal.health(), now, delay);
    // If only the leader reaches a majority, it still needs the suspicions of the other voters.
    if (from == context_.view->leader && renewal.health().holds_lease() &&
        now - std::max(contact_.get_progress_time(), context_.start_time) > context_.timers.lease) {
      grace_.record_contact(now, now);
    }
    if (renewal.abandoned_incarnation() != 0) {
      grantor_.handle_abandonment(from, Incarnation(renewal.abandoned_incarnation()),
                                  now + abandoned_remaining);
    }
    const RenewalRequest request{
        from, Incarnation(is_send_only(from, renewal) ? 0 : renewal.incarnation()),
        renewal.health().holds_lease()};
    if (renewal.is_for_collector()) {
      return aggregation_.collect_renewal(request, renewal, now);
    }
    if (renewal.is_broadcast_fallback() &&
        aggregation_.adopt_broadcast_fallback_collector(from, now)) {
      sender_.request_renewal(now);
    }
    lease_pb::Datagram answer;
    lease_pb::Grant& grant = *answer.mutable_grant();
    grant.set_run_id(renewal.run_id());
    grant.set_sequence(renewal.sequence());
    if (request.incarnation.is_set() && grantor_.handle_renewal(request, now)) {
      *grant.mutable_parameters() = grantor_.get_parameters();
    }
    context_.send_datagram({from}, std::move(answer));
  }

  void handle_grant(HostId voter, const lease_pb::Grant& grant, MonotonicTime now) {
    if (const auto renewal = holder_.find_renewal(grant.run_id(), grant.sequence())) {
      aggregation_.record_direct_answer(voter, renewal->send_time, now);
      record_answer(voter, *renewal, grant.parameters(), now);
    }
  }

  void handle_aggregated_grant(HostId collector, const lease_pb::AggregatedGrant& aggregated_grant,
                               MonotonicTime now) {
    const lease_pb::Grant& grant = aggregated_grant.grant();
    if (const auto renewal = holder_.find_renewal(grant.run_id(), grant.sequence())) {
      for (const HostId voter :
           aggregation_.handle_aggregated_grant(collector, aggregated_grant, now)) {
        record_answer(voter, *renewal, grant.parameters(), now);
      }
    }
  }

  void record_answer(HostId voter, const SentRenewal& renewal,
                     const lease_pb::GrantParameters& parameters, MonotonicTime now) {
    contact_.record_answer(voter, renewal.send_time, now);
    holder_.record_grant(voter, renewal, parameters);
  }

  std::vector<char> arena_block_ = std::vector<char>(16 * kMaxLeaseDatagramBytes);
  MonotonicTime schedule_step_time_ = kDistantPast;
  MonotonicTime stall_heartbeat_time_ = kDistantPast;
  LeaseContext context_;
  PeerHealth peers_{context_};
  VoterContact contact_{context_, peers_};
  LeaseHolder holder_{context_};
  StallGrace grace_{context_};
  LeaseGrantor grantor_{context_, contact_, grace_};
  Aggregation aggregation_{context_, peers_, grantor_, holder_, contact_};
  RenewalSender sender_{context_, holder_, contact_, peers_, aggregation_};
  VoterReporter reporter_{context_, grantor_};
  PathProber prober_{context_};
  LeaseReportPublisher publisher_{context_, contact_, peers_, holder_, grantor_};
};

LeaseEngine::LeaseEngine(const LeaseEngineOptions& options, MonotonicTime now, GrantRecord record)
    : implementation_(std::make_unique<Implementation>(options, now, std::move(record))) {}
LeaseEngine::LeaseEngine(LeaseEngine&&) noexcept = default;
LeaseEngine& LeaseEngine::operator=(LeaseEngine&&) noexcept = default;
LeaseEngine::~LeaseEngine() = default;

void LeaseEngine::resume_renewals(const WatchdogStatus& watchdog, MonotonicTime now) {
  implementation_->resume_renewals(watchdog, now);
}

void LeaseEngine::handle_view(std::shared_ptr<const LeaseView> view, MonotonicTime now) {
  implementation_->handle_view(std::move(view), now);
}

void LeaseEngine::set_link_mask(HostId peer, std::uint8_t link_mask) {
  implementation_->set_link_mask(peer, link_mask);
}

void LeaseEngine::set_applied_index(LogIndex applied_index) {
  implementation_->set_applied_index(applied_index);
}

void LeaseEngine::handle_datagram(HostId from, std::string_view bytes, MonotonicTime now) {
  implementation_->handle_datagram(from, bytes, now);
}

LeaseOutput LeaseEngine::take_output(MonotonicTime now) {
  return implementation_->take_output(now);
}

MonotonicTime LeaseEngine::get_next_wakeup() const { return implementation_->get_next_wakeup(); }

const GrantRecord& LeaseEngine::get_record() const { return implementation_->get_record(); }

}  // namespace qfence

#include "core/lease/report_publisher.h"

namespace qfence {
namespace {

// Batches the evaluation of reports, which all voters send at about the same time.
constexpr Duration kEvaluationInterval = 10ms;
// An evaluation takes about 15 ns for each pair of a reported host and a voter.
constexpr Duration kEvaluationIntervalPerPair = 75ns;
// Limits the rate of the reports that announce the return of a silent host.
constexpr Duration kReturnReportInterval = 50ms;

}  // namespace

void LeaseReportPublisher::handle_view(MonotonicTime now) {
  prover_.handle_view(now);
  next_evaluation_time_ = now;
}

void LeaseReportPublisher::handle_voter_report(HostId voter, const lease_pb::VoterReport& report,
                                               MonotonicTime now) {
  suspicions_.handle_report(voter, report, now);
  prover_.handle_report(voter, report, now);
  renewal_times_.handle_report(voter, report, now);
  const auto pair_count = static_cast<std::int64_t>(
      std::max(suspicions_.count_suspects(), prover_.count_proofs()) * context_.all_voters.size());
  next_evaluation_time_ =
      std::min(next_evaluation_time_,
               last_evaluation_time_ +
                   std::max(kEvaluationInterval, pair_count * kEvaluationIntervalPerPair));
}

bool LeaseReportPublisher::update_decisions(MonotonicTime now) {
  bool has_changed = now >= next_fence_time_;
  if (now >= next_evaluation_time_) {
    last_evaluation_time_ = now;
    next_evaluation_time_ = kDistantFuture;
    const auto previous = std::exchange(revocable_, suspicions_.find_revocable(now));
    const auto previous_silent = std::exchange(silent_, suspicions_.find_silent(now));
    has_changed = previous != revocable_ || previous_silent != silent_;
    prover_.update_fence_times();
    next_fence_time_ = now;
  }
  if (now >= next_fence_time_) {
    const auto previous = std::exchange(fenceable_, prover_.find_fenceable(now));
    has_changed |= previous != fenceable_;
    next_fence_time_ = prover_.find_next_fence_time(now);
  }
  return has_changed;
}

Duration LeaseReportPublisher::get_contact_timeout() const {
  // The replacement of both active collectors takes two more rounds.
  const Duration failover_time =
      context_.uses_aggregated_rounds() ? 2 * context_.timers.round_interval : 0s;
  return context_.timers.contact_timeout + contact_.get_round_trip() + failover_time;
}

MonotonicTime LeaseReportPublisher::get_return_report_time() const {
  return peers_.get_return_count() == reported_return_count_ ? kDistantFuture
                                                             : report_time_ + kReturnReportInterval;
}

std::shared_ptr<const LeaseReport> LeaseReportPublisher::take_report(bool has_sent_renewal,
                                                                     MonotonicTime now) {
  const bool is_periodic =
      has_sent_renewal && now - report_time_ >= context_.timers.renewal_interval * 3 / 4;
  if (is_periodic || (!silent_.empty() && now >= get_return_report_time())) {
    next_evaluation_time_ = now;
  }
  const bool have_decisions_changed = update_decisions(now);
  const bool had_quorum =
      std::exchange(has_quorum_, now < contact_.get_progress_time() + get_contact_timeout());
  if (!std::exchange(is_report_due_, false) && !is_periodic && !have_decisions_changed &&
      had_quorum == has_quorum_ && now < get_return_report_time()) {
    return nullptr;
  }
  report_time_ = now;
  reported_return_count_ = peers_.get_return_count();
  return build_report(now);
}

MonotonicTime LeaseReportPublisher::get_next_wakeup() const {
  const MonotonicTime quorum_loss_time =
      has_quorum_ ? contact_.get_progress_time() + get_contact_timeout() : kDistantFuture;
  return std::min(
      {next_evaluation_time_, next_fence_time_, quorum_loss_time, get_return_report_time()});
}

std::size_t LeaseReportPublisher::count_reached_voters(MonotonicTime now) const {
  const MonotonicTime oldest_time = now - get_contact_timeout() + 1ns;
  // An aggregated grant omits the voters that answer after the majority.
  if (has_quorum_ && context_.uses_aggregated_rounds()) {
    return std::max(contact_.count_answers_since(oldest_time),
                    peers_.count_contacts_since(oldest_time));
  }
  return contact_.count_answers_since(oldest_time);
}

std::shared_ptr<const LeaseReport> LeaseReportPublisher::build_report(MonotonicTime now) {
  const LeaseView& view = *context_.view;
  auto report = std::make_shared<LeaseReport>(LeaseReport{
      .time = now,
      .reached_voter_count = count_reached_voters(now),
      .needed_voter_count = view.committed.get_majority(),
      .voter_count = view.committed.voters.size(),
      .round_trip = contact_.get_round_trip(),
      .remaining_lease = holder_.get_remaining_lease(now),
      .uses_aggregated_rounds = context_.uses_aggregated_rounds(),
      .sole_lease_generation =
          prover_.get_older_lease_expiry() + kFenceMargin < now ? view.committed.generation : 0,
      .hosts = std::vector<LeaseHostReport>(view.hosts.size()),
      .stall_heartbeat = stall_heartbeat_,
      .path_samples = path_samples_,
      .revocable = revocable_,
      .fenceable = fenceable_,
      .silent = silent_,
  });
  const MonotonicTime oldest_time = now - get_contact_timeout() + 1ns;
  for (HostId host{1}; host.get_value() < view.hosts.size(); host = host.get_next()) {
    LeaseHostReport& host_report = report->hosts[host.get_value()];
    host_report = peers_.build_host_report(host, now);
    host_report.is_reached = contact_.has_answered_since(host, oldest_time) ||
                             (has_quorum_ && report->uses_aggregated_rounds &&
                              peers_.get_contact_time(host) >= oldest_time);
    const IncarnationState state = view.get_host(host).state;
    if (state == IncarnationState::kRevoked ||
        (state == IncarnationState::kActive && host_report.is_unreachable)) {
      host_report.estimated_fence_time = grantor_.estimate_fence_time(host, now);
      host_report.last_grant_time = grantor_.get_grant_time(host);
      host_report.last_renewal_time = renewal_times_.find_last_renewal(host);
    }
  }
  service_links_.update_timers(*report);
  return report;
}

}  // namespace qfence

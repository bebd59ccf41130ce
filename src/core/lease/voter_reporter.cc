#include "core/lease/voter_reporter.h"

#include "core/lease/sampling.h"

namespace qfence {

MonotonicTime VoterReporter::get_next_wakeup() const {
  // The leases of one rack end at different times; the rate limit batches them.
  // An early fence can be due as soon as its Revoke arrives.
  const bool is_urgent = context_.view->min_failover_delay && grantor_.has_unreported_revocation();
  return std::max(due_time_, send_time_ + context_.timers.retry_interval / (is_urgent ? 5 : 1));
}

// The time that a report waits in the leader's socket is added to the expiries in it. All voters
// report a change at once, so each repeats its report at a different phase of the schedule.
MonotonicTime VoterReporter::get_repetition_time(MonotonicTime now) const {
  const Duration interval = context_.timers.renewal_interval;
  const auto self = static_cast<std::uint32_t>(context_.options.self.get_value());
  const Duration phase = get_sample_index(self, interval / 1us) * 1us;
  return context_.schedule.get_next_slot_time(interval, now + phase) - phase;
}

void VoterReporter::run_timers(MonotonicTime now) {
  if (grantor_.take_change_flag()) {
    due_time_ = now;
  }
  if (leader_ != context_.view->leader) {
    leader_ = context_.view->leader;
    due_time_ = now;
    send_time_ = kDistantPast;
  }
  if (now < get_next_wakeup()) {
    return;
  }
  auto [observations, next_change] = grantor_.collect_observations(now);
  const bool is_empty = observations.empty();
  due_time_ = is_empty ? next_change : std::min(next_change, get_repetition_time(now));
  if (leader_.is_set() && !(is_empty && was_empty_)) {
    send_report(std::move(observations));
    send_time_ = now;
  }
  was_empty_ = is_empty;
}

// Splits the report into datagrams whose host ranges cover all host ids.
void VoterReporter::send_report(std::vector<lease_pb::Observation> observations) {
  ++sequence_;
  // While the leader itself is suspected, any voter may be elected. With the reports in advance, it
  // can revoke one round trip earlier. With aggregated rounds, that traffic would be too high.
  const bool is_leader_suspected =
      !context_.uses_aggregated_rounds() &&
      std::ranges::count(observations, leader_.get_value(), &lease_pb::Observation::host) > 0;
  // The last broadcast retracts the earlier ones.
  const bool is_broadcast =
      std::exchange(was_leader_suspected_, is_leader_suspected) || is_leader_suspected;
  auto next = observations.begin();
  for (std::uint32_t first_host = 1; first_host <= kMaxLeaseHostId;) {
    lease_pb::Datagram datagram;
    lease_pb::VoterReport& report = *datagram.mutable_voter_report();
    for (std::size_t size = 0; next != observations.end() && size < kLeasePayloadBytes; ++next) {
      size += next->ByteSizeLong() + kFieldHeaderBytes;
      *report.add_observations() = std::move(*next);
    }
    report.set_run_id(context_.get_run_id());
    report.set_sequence(sequence_);
    report.set_first_host(first_host);
    report.set_last_host(next == observations.end() ? kMaxLeaseHostId : next->host() - 1);
    first_host = report.last_host() + 1;
    context_.send_datagram(is_broadcast ? context_.all_voters : std::vector{leader_},
                           std::move(datagram));
  }
}

}  // namespace qfence

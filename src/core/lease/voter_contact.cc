#include "core/lease/voter_contact.h"

namespace qfence {

void VoterContact::record_answer(HostId voter, MonotonicTime send_time, MonotonicTime now) {
  if (send_times_.raise_voter_time(voter, send_time)) {
    receive_times_[voter] = now;
  }
}

std::optional<MonotonicTime> VoterContact::update_majority(MonotonicTime now) {
  const LeaseConfiguration& configuration = context_.view->committed;
  if (!send_times_.may_advance(configuration)) {
    return std::nullopt;
  }
  const MonotonicTime send_time = find_majority_value(
      configuration, [&](HostId voter) { return send_times_.get_voter_time(voter); });
  if (!send_times_.raise_watermark(send_time)) {
    return std::nullopt;
  }
  contact_start_ = get_contact_start(now).value_or(now);
  progress_time_ = now;
  // A sample that includes this host's own stall would hide a loss of the quorum for as long.
  // So would that of a renewal whose other answers preceded a partition.
  const std::size_t recent_count =
      count_answers_since(now - context_.timers.contact_timeout - round_trip_);
  if (!peers_.may_be_backlog(send_time) && recent_count >= configuration.get_majority()) {
    round_trip_ = now - send_time;
  }
  return send_time;
}

std::size_t VoterContact::count_answers_since(MonotonicTime time) const {
  return std::ranges::count_if(context_.view->committed.voters,
                               [&](HostId voter) { return has_answered_since(voter, time); });
}

std::optional<MonotonicTime> VoterContact::get_contact_start(MonotonicTime now) const {
  if (now - progress_time_ > context_.timers.silence_timeout) {
    return std::nullopt;
  }
  return contact_start_;
}

}  // namespace qfence

#include "core/leader/silence_poll.h"

#include <algorithm>

namespace qfence {

bool SilencePoll::start_round_if_due(Duration round_trip, MonotonicTime now) {
  if (now < next_round_time_) {
    return false;
  }
  next_round_time_ = now + 250ms + round_trip / 4;
  ++round_count_;
  return true;
}

void SilencePoll::handle_answer(HostId voter, const node_pb::SilenceQuery& answer) {
  if (HostId(answer.host()) == host_ && answer.sequence() >= first_sequence_ &&
      answer.sequence() >= answers_[voter].sequence()) {
    answers_[voter] = answer;
  }
}

HostId SilencePoll::find_hearing_voter() const {
  const auto answer =
      std::ranges::find_if(answers_, [](const auto& item) { return item.second.is_heard(); });
  return answer != answers_.end() ? answer->first : HostId();
}

bool SilencePoll::have_all_answered(const std::vector<HostId>& voters) const {
  return std::ranges::all_of(
      voters, [&](HostId voter) { return voter == host_ || answers_.contains(voter); });
}

std::optional<node_pb::SilenceQuery> answer_silence_query(node_pb::SilenceQuery query,
                                                          const LeaseReport& report,
                                                          MonotonicTime now) {
  // An older report predates a stall of this voter.
  constexpr Duration kMaxAge = 1500ms;
  if (now - report.time > kMaxAge || query.host() >= report.hosts.size()) {
    return std::nullopt;
  }
  const LeaseHostReport& host = report.hosts[query.host()];
  if (!host.is_unreachable && host.is_presumed_alive) {
    return std::nullopt;
  }
  query.set_is_heard(!host.is_unreachable);
  return query;
}

}  // namespace qfence

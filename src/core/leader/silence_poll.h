#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "core/lease/lease_report.h"
#include "core/routing/node.pb.h"

namespace qfence {

// Asks every voter whether it hears one host. Only answers to this poll's own queries count, so
// none of them predates the request that started it.
class SilencePoll {
 public:
  // This poll's queries have a sequence of at least first_sequence, and all earlier ones a lower.
  SilencePoll(HostId host, std::uint64_t first_sequence)
      : host_(host), first_sequence_(first_sequence) {}

  // If this returns true, the caller sends a query to every voter.
  bool start_round_if_due(Duration round_trip, MonotonicTime now);
  void handle_answer(HostId voter, const node_pb::SilenceQuery& answer);

  // A voter whose latest answer says that it hears the host; unset if there is none.
  HostId find_hearing_voter() const;
  bool have_all_answered(const std::vector<HostId>& voters) const;
  const std::map<HostId, node_pb::SilenceQuery>& get_answers() const { return answers_; }
  // Counts rounds and not time, so that a stall of the leader cannot end the poll.
  bool has_timed_out() const { return round_count_ > kRoundCount; }
  MonotonicTime get_next_round_time() const { return next_round_time_; }

 private:
  // Long enough for a voter that has just started to receive two renewals.
  static constexpr int kRoundCount = 10;

  HostId host_;
  std::uint64_t first_sequence_;
  int round_count_ = 0;
  MonotonicTime next_round_time_ = MonotonicTime::min();
  std::map<HostId, node_pb::SilenceQuery> answers_;
};

// A voter's answer from its latest lease report. Empty if that report cannot tell.
std::optional<node_pb::SilenceQuery> answer_silence_query(node_pb::SilenceQuery query,
                                                          const LeaseReport& report,
                                                          MonotonicTime now);

}  // namespace qfence

#pragma once

#include "core/lease/context.h"
#include "core/lease/majority_watermark.h"
#include "core/lease/peer_health.h"

namespace qfence {

// Tracks which voters answer this host's renewals, whether or not they grant them.
class VoterContact {
 public:
  VoterContact(const LeaseContext& context, const PeerHealth& peers)
      : context_(context), peers_(peers) {}

  void record_answer(HostId voter, MonotonicTime send_time, MonotonicTime now);
  // Accounts for the answers recorded since the previous call. If a majority has answered a newer
  // renewal, returns its send time.
  std::optional<MonotonicTime> update_majority(MonotonicTime now);

  bool has_answered_since(HostId voter, MonotonicTime time) const {
    return voter == context_.options.self || receive_times_.get_value(voter) >= time;
  }
  std::size_t count_answers_since(MonotonicTime time) const;
  // When a majority last completed its answer to a newer renewal.
  MonotonicTime get_progress_time() const { return progress_time_; }
  // The first progress after the last gap longer than silence_timeout. Empty during such a gap.
  std::optional<MonotonicTime> get_contact_start(MonotonicTime now) const;
  Duration get_round_trip() const { return round_trip_; }
  // get_round_trip(), or the round trip to the leader if that is longer.
  Duration get_round_trip_with_leader() const {
    return std::max(get_round_trip(), 2 * peers_.get_leader_delay());
  }

 private:
  const LeaseContext& context_;
  const PeerHealth& peers_;
  MajorityWatermark send_times_;  // Of the newest renewal that each voter answered.
  HostTable<std::optional<MonotonicTime>> receive_times_;
  MonotonicTime progress_time_ = kDistantPast;
  MonotonicTime contact_start_;
  Duration round_trip_{};
};

}  // namespace qfence

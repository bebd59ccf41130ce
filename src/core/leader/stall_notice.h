#pragma once

#include <optional>

#include "core/leader/leader_log.h"

namespace qfence {

// At most this is added to each voter's election timeout while its leader expects a stall.
inline constexpr Duration kExpectedStall = 10s;

// Whether applying `command` may take a noticeable part of the election timeout.
bool is_bulk_change(const ClusterState& state, const cluster_pb::Command& command);

// A 0.6.0 voter applies an entry on its main loop, and sends nothing meanwhile. So does a newly
// elected leader with its uncommitted entries. A bulk change could depose each leader that it is
// proposed to, so the leader first tells a majority to wait longer.
class StallNotice {
 public:
  explicit StallNotice(const RaftNode& raft) : raft_(raft) {}

  // While this is true, each message of the leader carries the notice.
  bool is_active() const { return start_time_.has_value(); }
  // Activates the notice, at least until every entry of the log is applied.
  void cover_appended_entries(MonotonicTime now);
  // Activates the notice, and returns whether a majority has received it.
  bool announce_stall(LeaderLog& log, const LeaderTimes& times);
  // Call at the start of each step.
  void deactivate_if_due(MonotonicTime now);

 private:
  const RaftNode& raft_;
  std::optional<MonotonicTime> start_time_;
  std::optional<MonotonicTime> end_time_;
  LogIndex first_index_;  // Its commit proves that a majority has received the notice.
  LogIndex last_index_;
  bool was_last_index_committed_ = false;  // In the previous step, which also applied it.
};

}  // namespace qfence

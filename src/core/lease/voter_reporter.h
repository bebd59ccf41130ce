#pragma once

#include "core/lease/context.h"
#include "core/lease/grantor.h"

namespace qfence {

// Sends this voter's observations to the leader: soon after each change, and repeatedly while there
// are any. A healthy cluster sends no reports.
class VoterReporter {
 public:
  VoterReporter(LeaseContext& context, LeaseGrantor& grantor)
      : context_(context), grantor_(grantor) {}

  void run_timers(MonotonicTime now);
  MonotonicTime get_next_wakeup() const;

 private:
  MonotonicTime get_repetition_time(MonotonicTime now) const;
  void send_report(std::vector<lease_pb::Observation> observations);

  LeaseContext& context_;
  LeaseGrantor& grantor_;
  HostId leader_;
  MonotonicTime due_time_ = kDistantFuture;
  MonotonicTime send_time_ = kDistantPast;
  std::uint64_t sequence_ = 0;
  bool was_empty_ = true;
  bool was_leader_suspected_ = false;
};

}  // namespace qfence

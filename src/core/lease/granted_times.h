#pragma once

#include "core/lease/context.h"
#include "core/lease/majority_watermark.h"

namespace qfence {

// For each voter, the latest time that one of its grants to this host supports: a deadline, or a
// send time. Yields the latest time that every required majority supports.
class GrantedTimes {
 public:
  struct Parameters {
    Duration lease{};
    std::uint64_t generation = 0;
    Term term;
  };
  using TimeAndLease = std::pair<MonotonicTime, Duration>;

  void record_grant(HostId voter, MonotonicTime time, const Parameters& parameters);
  // Set if the recorded grants advance the time. It needs a majority of the committed
  // configuration, and during a change also a majority of the latest one.
  std::optional<TimeAndLease> take_majority_time(const LeaseContext& context);

 private:
  TimeAndLease find_majority_time(const LeaseContext& context,
                                  const LeaseConfiguration& configuration) const;

  MajorityWatermark times_;
  HostTable<Parameters> parameters_;  // Of the grant behind each voter's time.
};

}  // namespace qfence

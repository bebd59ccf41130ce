#pragma once

#include "core/lease/context.h"
#include "core/lease/host_table.h"

namespace qfence {

// A non-decreasing time for each voter, and a non-decreasing watermark. Counts the voters above
// the watermark, so that the O(voters) search for a new one runs once a round, not once a message.
class MajorityWatermark {
 public:
  // Returns false, and changes nothing, unless `time` is later than the voter's current time.
  bool raise_voter_time(HostId voter, MonotonicTime time) {
    MonotonicTime& current = entries_[voter].time;
    if (time <= current) {
      return false;
    }
    if (current <= watermark_ && time > watermark_) {
      voters_above_.push_back(voter);
    }
    current = time;
    return true;
  }

  // Returns false, and changes nothing, unless `time` is later than the watermark.
  bool raise_watermark(MonotonicTime time) {
    if (time <= watermark_) {
      return false;
    }
    watermark_ = time;
    std::erase_if(voters_above_, [&](HostId voter) { return get_voter_time(voter) <= time; });
    return true;
  }

  bool may_advance(const LeaseConfiguration& configuration) const {
    return voters_above_.size() >= configuration.get_majority();
  }
  MonotonicTime get_voter_time(HostId voter) const { return entries_.get_value(voter).time; }

 private:
  struct Entry {
    MonotonicTime time = kDistantPast;
  };

  HostTable<Entry> entries_;
  MonotonicTime watermark_ = kDistantPast;
  std::vector<HostId> voters_above_;
};

}  // namespace qfence

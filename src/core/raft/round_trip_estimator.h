#pragma once

#include <map>

#include "base/ids.h"
#include "base/time.h"

namespace qfence {

// The median, over the peers that answered recently, of each peer's newest round trip.
// It keeps no history, so timeouts shrink as soon as a congestion ends.
class PeerRoundTripEstimator {
 public:
  void add_sample(HostId peer, MonotonicTime send_time, MonotonicTime now);
  // Replaces the estimate with the leader's.
  void adopt_estimate(Duration round_trip);
  // Accounts for new samples. O(peers), at a bounded rate.
  void update_estimate(MonotonicTime now);
  Duration get_estimate() const { return estimate_; }

 private:
  struct Sample {
    MonotonicTime send_time = MonotonicTime::min();
    MonotonicTime receive_time;
  };

  std::map<HostId, Sample> samples_;
  bool has_new_sample_ = false;
  MonotonicTime newest_receive_time_;
  MonotonicTime next_update_time_ = MonotonicTime::min();
  Duration estimate_{};
};

}  // namespace qfence

#include "core/raft/round_trip_estimator.h"

#include <algorithm>
#include <vector>

#include "base/median.h"

namespace qfence {
namespace {

// Bounds the effect of responses that waited out a pause or a blackout.
constexpr Duration kMaxRoundTrip = 15s;
constexpr Duration kSampleWindow = 1s;
constexpr Duration kUpdateInterval = 50ms;

}  // namespace

void PeerRoundTripEstimator::add_sample(HostId peer, MonotonicTime send_time, MonotonicTime now) {
  if (send_time > now) {
    return;
  }
  Sample& sample = samples_[peer];
  send_time = std::max(send_time, now - kMaxRoundTrip);
  if (send_time > sample.send_time) {
    sample = {send_time, now};
    newest_receive_time_ = now;
    has_new_sample_ = true;
  }
}

void PeerRoundTripEstimator::adopt_estimate(Duration round_trip) {
  estimate_ = std::min(round_trip, kMaxRoundTrip);
}

void PeerRoundTripEstimator::update_estimate(MonotonicTime now) {
  if (!has_new_sample_ || now < next_update_time_) {
    return;
  }
  has_new_sample_ = false;
  next_update_time_ = now + kUpdateInterval;
  std::vector<Duration> round_trips;
  round_trips.reserve(samples_.size());
  for (const auto& [peer, sample] : samples_) {
    if (sample.receive_time + kSampleWindow >= newest_receive_time_) {
      round_trips.push_back(sample.receive_time - sample.send_time);
    }
  }
  estimate_ = compute_median(std::move(round_trips));
}

}  // namespace qfence

#pragma once

#include "core/lease/context.h"

namespace qfence {

// The latest period in which a host's renewals arrived without a gap of silence_timeout.
class ContactPeriod {
 public:
  void record_arrival(MonotonicTime time, Duration silence_timeout) {
    if (time - end_time_ >= silence_timeout) {
      start_time_ = time;
    }
    end_time_ = std::max(end_time_, time);
  }

  Duration get_duration() const { return end_time_ - start_time_; }

 private:
  MonotonicTime start_time_ = kDistantPast;
  MonotonicTime end_time_ = kDistantPast;
};

}  // namespace qfence

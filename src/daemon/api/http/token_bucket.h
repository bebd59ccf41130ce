#pragma once

#include <algorithm>

#include "base/time.h"

namespace qfence {

// A rate limiter that permits debt, so that a cost can be charged after it has been measured.
class TokenBucket {
 public:
  TokenBucket(double rate_per_second, double capacity)
      : rate_per_second_(rate_per_second), capacity_(capacity), balance_(capacity) {}

  bool has_balance(MonotonicTime now) {
    balance_ = std::min(capacity_, balance_ + rate_per_second_ * to_seconds(now - refill_time_));
    refill_time_ = now;
    return balance_ > 0;
  }

  void charge_cost(double cost) { balance_ -= cost; }

 private:
  double rate_per_second_;
  double capacity_;
  double balance_;
  MonotonicTime refill_time_;
};

}  // namespace qfence

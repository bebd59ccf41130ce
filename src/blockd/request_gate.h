#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "blockd/rate_limiter.h"

namespace qfence::blockd {

// Passes the requests of one NBD connection through a RateLimiter. A session executes one request
// at a time, so the gate reads ahead: the limiter then sees the depth of the client's queue.
class RequestGate {
 public:
  RequestGate(RateLimiter& limiter, std::function<void()> on_grant);

  // `input` starts with a complete request. If the result is true, the caller executes that request
  // and removes its request_bytes from the input.
  bool admit_request(std::string_view input, std::size_t request_bytes);
  bool is_blocked() const { return is_blocked_; }
  // False while a blocked request has enough input behind it, or the client's last request.
  bool accepts_input() const { return !is_blocked_ || !is_input_sufficient_; }

 private:
  RateLimiter& limiter_;
  std::shared_ptr<RateLimiter::Client> client_ = std::make_shared<RateLimiter::Client>();
  std::size_t next_offset_ = 0;  // In the input: of the first request that limiter_ does not have.
  bool is_blocked_ = false;
  bool is_input_sufficient_ = false;
};

}  // namespace qfence::blockd

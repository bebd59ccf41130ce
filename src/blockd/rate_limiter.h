#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>

#include "base/time.h"

namespace qfence::blockd {

struct RateLimit {
  double byte_rate = 0;  // Per second, like the next one. 0 is unlimited.
  double request_rate = 0;
  bool is_fair = false;  // Connections take turns. Otherwise requests are served as they arrive.
  Duration added_latency{};  // Of every request. It occupies no capacity.

  bool is_set() const { return byte_rate > 0 || request_rate > 0 || added_latency > 0s; }
};

// Decides when each request may be executed, so that all connections together keep to a RateLimit.
// Unused capacity is not saved for later.
class RateLimiter {
 public:
  // The requests of one connection. Those of a destroyed client cost nothing.
  struct Client {
    struct Request {
      Duration cost{};
      MonotonicTime arrival_time;
    };
    std::function<void()> on_grant;
    std::deque<Request> waiting_requests;
    std::size_t grant_count = 0;  // The owner decrements it for each request that it executes.
  };

  explicit RateLimiter(const RateLimit& limit) : limit_(limit) {}

  void add_request(const std::shared_ptr<Client>& client, std::uint32_t byte_count,
                   MonotonicTime now);
  void grant_due_requests(MonotonicTime now);
  MonotonicTime get_next_wakeup() const;

 private:
  struct Grant {
    MonotonicTime time;
    std::weak_ptr<Client> client;
  };

  RateLimit limit_;
  // One entry for each waiting request; with is_fair, for each client that has any.
  std::deque<std::weak_ptr<Client>> turns_;
  std::deque<Grant> grants_;
  MonotonicTime free_time_;  // When the capacity of all granted requests has been used.
};

}  // namespace qfence::blockd

#include "blockd/rate_limiter.h"

#include <algorithm>

namespace qfence::blockd {
namespace {

// The resolution of the server's timer. Without this lead, a client with one pending request would
// wait for a tick each time, and could not reach the limit.
constexpr Duration kLeadTime = 1ms;

}  // namespace

void RateLimiter::add_request(const std::shared_ptr<Client>& client, std::uint32_t byte_count,
                              MonotonicTime now) {
  const std::chrono::duration<double> cost(
      std::max(limit_.byte_rate > 0 ? byte_count / limit_.byte_rate : 0,
               limit_.request_rate > 0 ? 1 / limit_.request_rate : 0));
  if (!limit_.is_fair || client->waiting_requests.empty()) {
    turns_.push_back(client);
  }
  client->waiting_requests.push_back({std::chrono::duration_cast<Duration>(cost), now});
}

void RateLimiter::grant_due_requests(MonotonicTime now) {
  for (; !turns_.empty() && free_time_ <= now + kLeadTime; turns_.pop_front()) {
    if (const std::shared_ptr<Client> client = turns_.front().lock()) {
      const Client::Request request = client->waiting_requests.front();
      client->waiting_requests.pop_front();
      const MonotonicTime start_time = std::max(free_time_, request.arrival_time);
      free_time_ = start_time + request.cost;
      grants_.push_back(
          {std::max(start_time - kLeadTime, request.arrival_time) + limit_.added_latency, client});
      if (limit_.is_fair && !client->waiting_requests.empty()) {
        turns_.push_back(client);
      }
    }
  }
  for (; !grants_.empty() && grants_.front().time <= now; grants_.pop_front()) {
    if (const std::shared_ptr<Client> client = grants_.front().client.lock();
        client && ++client->grant_count == 1) {
      client->on_grant();
    }
  }
}

MonotonicTime RateLimiter::get_next_wakeup() const {
  return std::min(turns_.empty() ? MonotonicTime::max() : free_time_ - kLeadTime,
                  grants_.empty() ? MonotonicTime::max() : grants_.front().time);
}

}  // namespace qfence::blockd

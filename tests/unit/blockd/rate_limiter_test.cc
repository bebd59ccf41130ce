#include "blockd/rate_limiter.h"

#include <gtest/gtest.h>

namespace qfence::blockd {
namespace {

constexpr MonotonicTime kStart(1h);

std::shared_ptr<RateLimiter::Client> add_client(RateLimiter& limiter, int request_count,
                                                std::uint32_t byte_count = 1000) {
  auto client = std::make_shared<RateLimiter::Client>([] {});
  for (int index = 0; index < request_count; ++index) {
    limiter.add_request(client, byte_count, kStart);
  }
  return client;
}

TEST(RateLimiterTest, AppliesScarcerOfBothRates) {
  for (const auto& [byte_count, grant_count] : {std::pair(100U, 11U), std::pair(5000U, 3U)}) {
    RateLimiter limiter({.byte_rate = 10'000, .request_rate = 10});
    const auto client = add_client(limiter, 100, byte_count);
    limiter.grant_due_requests(kStart + 1050ms);
    EXPECT_EQ(client->grant_count, grant_count) << "byte_count=" << byte_count;
  }
}

TEST(RateLimiterTest, ServesLaterClientBehindQueueOnlyInFifoOrder) {
  for (const bool is_fair : {false, true}) {
    RateLimiter limiter({.request_rate = 1, .is_fair = is_fair});
    const auto first = add_client(limiter, 10);
    const auto second = add_client(limiter, 1);
    limiter.grant_due_requests(kStart + 1s);
    EXPECT_EQ(second->grant_count, is_fair ? 1U : 0U);
  }
}

TEST(RateLimiterTest, ChargesNothingForClosedConnection) {
  RateLimiter limiter({.request_rate = 1});
  add_client(limiter, 10);
  const auto client = add_client(limiter, 1);
  limiter.grant_due_requests(kStart);
  EXPECT_EQ(client->grant_count, 1U);
}

TEST(RateLimiterTest, OverlapsAddedLatencies) {
  RateLimiter limiter({.added_latency = 5ms});
  const auto client = add_client(limiter, 10);
  limiter.grant_due_requests(kStart);
  EXPECT_EQ(client->grant_count, 0U);
  ASSERT_EQ(limiter.get_next_wakeup(), kStart + 5ms);
  limiter.grant_due_requests(kStart + 5ms);
  EXPECT_EQ(client->grant_count, 10U);
}

}  // namespace
}  // namespace qfence::blockd

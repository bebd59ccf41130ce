#include "daemon/transport/reconnect_policy.h"

#include <gtest/gtest.h>

namespace qfence {
namespace {

using enum ReconnectPolicy::StreamState;
constexpr MonotonicTime kStartTime{1h};

// The time from the first probe reply until the policy connects.
Duration measure_reconnect_delay(ReconnectPolicy::StreamState state, Duration round_trip) {
  ReconnectPolicy policy;
  Duration delay{};
  while (!policy.handle_probe_reply(state, round_trip, kStartTime + delay)) {
    delay += 100ms;
  }
  return delay;
}

TEST(ReconnectPolicyTest, ReconnectsWithinASecondOnAFastNetwork) {
  EXPECT_EQ(measure_reconnect_delay(kAbsent, 1ms), 0s);
  EXPECT_LT(measure_reconnect_delay(kStalled, 1ms), 500ms);
}

TEST(ReconnectPolicyTest, WaitsSeveralRoundTripsOnASlowNetwork) {
  EXPECT_GT(measure_reconnect_delay(kStalled, 10s), 30s);
  EXPECT_GT(measure_reconnect_delay(kConnecting, 10s), 60s);
}

TEST(ReconnectPolicyTest, TriesAnotherLinkOnlyAfterAFailedAttempt) {
  ReconnectPolicy policy;
  EXPECT_EQ(policy.begin_attempt(0, 2, kStartTime), 0U);
  policy.handle_established_stream();
  EXPECT_EQ(policy.begin_attempt(0, 2, kStartTime), 0U);
  EXPECT_EQ(policy.begin_attempt(0, 2, kStartTime), 1U);
}

TEST(ReconnectPolicyTest, ReplacesAStalledStreamOnAnotherLink) {
  ReconnectPolicy policy;
  EXPECT_EQ(policy.begin_attempt(0, 2, kStartTime), 0U);
  policy.handle_established_stream();
  ASSERT_FALSE(policy.handle_probe_reply(kStalled, 1ms, kStartTime + 1s));
  ASSERT_TRUE(policy.handle_probe_reply(kStalled, 1ms, kStartTime + 2s));
  EXPECT_EQ(policy.begin_attempt(0, 2, kStartTime + 2s), 1U);
}

TEST(ReconnectPolicyTest, RetriesSlowlyWithoutProbeReplies) {
  ReconnectPolicy policy;
  EXPECT_TRUE(policy.is_unprobed_attempt_due(kStartTime));
  policy.begin_attempt(0, 1, kStartTime);
  EXPECT_FALSE(policy.is_unprobed_attempt_due(kStartTime + 1s));
  EXPECT_TRUE(policy.is_unprobed_attempt_due(kStartTime + 20s));
}

TEST(ReconnectPolicyTest, ReplacesAnAttemptFromDuringAPartitionAtTheFirstReply) {
  ReconnectPolicy policy;
  for (const Duration time : {0s, 3s, 9s, 21s}) {
    ASSERT_TRUE(policy.is_unprobed_attempt_due(kStartTime + time));
    policy.begin_attempt(0, 1, kStartTime + time);
  }
  EXPECT_TRUE(policy.handle_probe_reply(kConnecting, 1ms, kStartTime + 25s));
}

TEST(ReconnectPolicyTest, BacksOffWhileHandshakesStallAlthoughProbesAreAnswered) {
  ReconnectPolicy policy;
  policy.begin_attempt(0, 1, kStartTime);
  std::vector<Duration> attempt_times;
  for (Duration time = 1s; attempt_times.size() < 3; time += 1s) {
    if (policy.handle_probe_reply(kConnecting, 0s, kStartTime + time)) {
      policy.begin_attempt(0, 1, kStartTime + time);
      attempt_times.push_back(time);
    }
  }
  EXPECT_EQ(attempt_times, (std::vector<Duration>{2s, 7s, 16s}));
}

}  // namespace
}  // namespace qfence

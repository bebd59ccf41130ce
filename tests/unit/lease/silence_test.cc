// Which delayed datagrams end the silence of a host or postpone its fence.

#include <gmock/gmock.h>

#include "unit/lease/lease_cluster.h"

namespace qfence {
namespace {

constexpr HostId kLeader(1);
constexpr HostId kVictim(12);

class SilenceTest : public testing::TestWithParam<RenewalMode> {
 protected:
  SilenceTest() { cluster.disarm_hosts(); }

  // Holds the selected datagrams of the victim's last second until 5 s after its crash.
  void crash_victim_with_held_datagrams(const std::function<bool(HostId, HostId)>& is_held) {
    const MonotonicTime release_time = cluster.get_time() + 6s;
    cluster.delay_datagrams([&](HostId from, HostId to) {
      return is_held(from, to) ? release_time - cluster.get_time() : 0s;
    });
    cluster.advance_time(1s);
    cluster.delay_datagrams(nullptr);
    cluster.crash_host(kVictim);
    cluster.advance_time(3s);
  }

  void expect_victim_silence(bool is_unreachable, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
      ASSERT_EQ(cluster.get_host(kLeader).report->hosts[kVictim.get_value()].is_unreachable,
                is_unreachable)
          << "elapsed_ms=" << to_milliseconds(elapsed);
      cluster.advance_time(20ms);
    }
  }

  LeaseCluster cluster{{.host_count = 12, .renewal_mode = GetParam()}};
};

INSTANTIATE_TEST_SUITE_P(Modes, SilenceTest,
                         testing::Values(RenewalMode::kAllToAll, RenewalMode::kAggregated));

TEST_P(SilenceTest, CrashedHostStaysSilentWhenDatagramsToTheLeaderArriveLate) {
  crash_victim_with_held_datagrams([](HostId, HostId to) { return to == kLeader; });
  expect_victim_silence(true, 5s);
}

TEST_P(SilenceTest, CrashedHostStaysSilentWhenItsRenewalsArriveLate) {
  crash_victim_with_held_datagrams([](HostId from, HostId) { return from == kVictim; });
  expect_victim_silence(true, 5s);
}

TEST_P(SilenceTest, HostWithConstantDelayAboveTheSilenceTimeoutIsNotSilent) {
  cluster.delay_datagrams([](HostId from, HostId) { return from == kVictim ? 3s : 0s; });
  cluster.advance_time(6s);
  expect_victim_silence(false, 20s);
  EXPECT_THAT(cluster.find_disturbed_hosts(), testing::IsEmpty());
}

TEST_P(SilenceTest, RestartedHostIsNotSilentAlthoughItsScheduleStartsAtZero) {
  cluster.crash_host(kVictim);
  cluster.advance_time(4s);
  cluster.restart_daemon(kVictim);
  cluster.advance_time(600ms);
  expect_victim_silence(false, 3s);
}

// The returning voter completes a majority for the last renewal before the partition.
TEST_P(SilenceTest, StartingDaemonListsNoHealthyPeerAsSilent) {
  for (int count = 0; count < 32; ++count) {
    cluster.crash_host(kLeader);
    cluster.advance_time(count * 170ms);
    cluster.restart_daemon(kLeader);
    cluster.advance_time(1ms);
    expect_victim_silence(false, 3s);
  }
}

TEST_P(SilenceTest, VoterThatReturnsToAMinorityDoesNotRestoreItsQuorum) {
  LeaseCluster divided({.host_count = 7, .renewal_mode = GetParam()});
  const HostId observer(2);
  divided.partition_hosts(make_host_range(1, 3));
  divided.advance_time(600ms);
  divided.partition_hosts({observer});
  divided.advance_time(4s);
  divided.partition_hosts({observer, HostId(7)});
  for (Duration elapsed{}; elapsed < 2s; elapsed += 10ms) {
    divided.advance_time(10ms);
    ASSERT_LT(divided.get_host(observer).report->reached_voter_count, 4U);
  }
}

TEST_P(SilenceTest, DatagramsOlderThanOneLeaseDoNotPostponeTheFence) {
  for (const bool holds_rounds : {false, true}) {
    LeaseCluster armed({.host_count = 12, .renewal_mode = GetParam()});
    const MonotonicTime start_time = armed.get_time();
    // The datagrams of 2 s arrive over 40 s.
    const std::vector<HostId> candidates = armed.find_candidates();
    armed.delay_datagrams([&](HostId from, HostId) {
      const bool is_held =
          holds_rounds ? std::ranges::count(candidates, from) > 0 : from == kVictim;
      return is_held ? 19 * (armed.get_time() - start_time) : 0s;
    });
    armed.advance_time(2s);
    armed.delay_datagrams(nullptr);
    armed.crash_host(kVictim);
    armed.advance_time(2 * 8s + kFenceMargin);
    EXPECT_TRUE(armed.get_host(kVictim).fence_time) << "holds_rounds=" << holds_rounds;
    EXPECT_EQ(armed.find_disturbed_hosts(), HostSet{kVictim});
  }
}

TEST_P(SilenceTest, RestartedHostRenewsAtOnceAlthoughItsFirstRenewalLooksExpired) {
  cluster.advance_time(20s);
  const MonotonicTime restart_time = cluster.get_time();
  cluster.restart_daemon(kVictim);
  cluster.advance_time(derive_lease_timers(8s).retry_interval + 10ms);
  EXPECT_GE(cluster.get_host(kVictim).lease->deadline, restart_time + 8s);
}

TEST_P(SilenceTest, ScheduleOfAReturningHostDoesNotExpireTheDatagramsInTransit) {
  LeaseCluster armed({.host_count = 12, .renewal_mode = GetParam()});
  armed.advance_time(24s);
  armed.partition_hosts({kVictim});
  const HostSet others = make_host_range(1, 11);
  std::ranges::for_each(others, std::bind_front(&LeaseCluster::crash_host, &armed));
  armed.advance_time(100ms);
  std::ranges::for_each(others, std::bind_front(&LeaseCluster::restart_daemon, &armed));
  armed.advance_time(16s);
  armed.degrade_network(1500ms, 0);
  armed.advance_time(16s);
  armed.heal_network();
  armed.advance_time(16s);
  EXPECT_EQ(armed.find_disturbed_hosts(), HostSet{kVictim});
}

}  // namespace
}  // namespace qfence

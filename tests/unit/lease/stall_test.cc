// Stalls of the whole network in pause mode: who resumes, and when the others are fenced.

#include <gmock/gmock.h>

#include "core/lease/stall_grace.h"
#include "unit/lease/lease_cluster.h"

namespace qfence {
namespace {

class StallTest : public testing::TestWithParam<std::tuple<RenewalMode, int>> {
 protected:
  void stall_network(Duration duration) {
    cluster.black_out_hosts(cluster.get_all_hosts());
    cluster.advance_time(duration);
  }

  void expect_all_hosts_to_hold_leases() {
    for (const HostId host : cluster.get_all_hosts()) {
      EXPECT_FALSE(cluster.get_host(host).revoke_time) << "host " << host.get_value();
      EXPECT_EQ(cluster.get_host(host).watchdog.phase, WatchdogPhase::kLeased);
    }
  }

  void expect_fence_of_rack_within(Duration duration) {
    cluster.advance_time(duration);
    for (const HostId host : cluster.get_all_hosts()) {
      EXPECT_EQ(cluster.get_host(host).fence_time.has_value(), rack.contains(host))
          << "host " << host.get_value();
    }
  }

  const Duration lease = std::chrono::seconds(std::get<1>(GetParam()));
  const HostSet rack = make_host_range(10, 12);
  LeaseCluster cluster{{.host_count = 12,
                        .lease = lease,
                        .renewal_mode = std::get<0>(GetParam()),
                        .pauses_on_lease_loss = true}};
};

INSTANTIATE_TEST_SUITE_P(ModesAndLeases, StallTest,
                         testing::Combine(testing::Values(RenewalMode::kAllToAll,
                                                          RenewalMode::kAggregated),
                                          testing::Values(2, 8, 45)));

TEST_P(StallTest, AllHostsResumeWithinTwoSecondsOfTheEnd) {
  stall_network(600s);
  cluster.heal_network();
  cluster.advance_time(2s);
  expect_all_hosts_to_hold_leases();
}

TEST_P(StallTest, RackThatReturnsTwentySecondsLateResumes) {
  for (const Duration duration : {5s, 30s, 90s}) {
    stall_network(duration);
    cluster.black_out_hosts(rack);
    cluster.advance_time(20s);
    cluster.heal_network();
    cluster.advance_time(2s);
    expect_all_hosts_to_hold_leases();
    cluster.advance_time(3s);
  }
}

TEST_P(StallTest, HeldDatagramsDoNotEndTheGracePeriod) {
  const MonotonicTime end_time = cluster.get_time() + 90s;
  cluster.delay_datagrams([&](HostId, HostId) { return end_time - cluster.get_time(); });
  cluster.advance_time(90s);
  cluster.delay_datagrams(nullptr);
  cluster.black_out_hosts(rack);
  cluster.advance_time(20s);
  cluster.heal_network();
  cluster.advance_time(2s);
  expect_all_hosts_to_hold_leases();
}

TEST_P(StallTest, EvenSplitRevokesNobody) {
  cluster.partition_hosts(make_host_range(1, 6));
  cluster.advance_time(90s);
  cluster.heal_network();
  cluster.advance_time(2s);
  expect_all_hosts_to_hold_leases();
}

TEST_P(StallTest, RackThatDoesNotReturnIsFencedAfterTheGracePeriod) {
  stall_network(90s);
  cluster.black_out_hosts(rack);
  expect_fence_of_rack_within(kStallGracePeriod + 2s);
}

TEST_P(StallTest, RepeatedStallsPostponeAFenceOnlyUpToALimit) {
  for (Duration contact_time{}; contact_time < lease + kStallGracePeriod + 20s;
       contact_time += 10s) {
    stall_network(6s);
    cluster.black_out_hosts(rack);
    cluster.advance_time(10s);
  }
  expect_fence_of_rack_within(0s);
}

TEST_P(StallTest, ShortPeriodsOfContactCountTowardTheLimit) {
  const LeaseTimers timers = derive_lease_timers(lease);
  const Duration period = timers.renewal_interval * 3 / 2;
  const Duration limit = std::max<Duration>(lease, 33s) * 5 / 4;
  for (Duration contact_time{}; contact_time < limit; contact_time += period) {
    stall_network(timers.renewal_interval * 523 / 100);
    cluster.black_out_hosts(rack);
    cluster.advance_time(period);
  }
  expect_fence_of_rack_within(0s);
}

TEST_P(StallTest, RackThatCrashesAfterItsReturnGetsNoGracePeriod) {
  stall_network(90s);
  cluster.heal_network();
  cluster.advance_time(5s);
  cluster.black_out_hosts(rack);
  expect_fence_of_rack_within(lease + kFenceMargin + 10ms);
}

TEST_P(StallTest, NewLeaderFencesTheRackOfTheOldOneWithoutAGracePeriod) {
  cluster.change_view([](LeaseView& view) { view.leader = HostId(12); });
  cluster.advance_time(1s);
  cluster.black_out_hosts(rack);
  cluster.advance_time(1s);
  cluster.change_view([](LeaseView& view) { view.leader = HostId(2); });
  expect_fence_of_rack_within(lease + kFenceMargin + 10ms - 1s);
}

TEST_P(StallTest, OnsetOfADelayStartsNoGracePeriod) {
  const Duration delay = lease * 3 / 16;
  cluster.degrade_network(delay, 0);
  cluster.black_out_hosts(rack);
  expect_fence_of_rack_within(lease + kFenceMargin + 3 * delay);
}

TEST(DefaultLeaseTest, StallsPostponeAFenceByOnlyTheirOwnDuration) {
  LeaseCluster cluster({.host_count = 12, .lease = 45s, .pauses_on_lease_loss = true});
  cluster.crash_host(HostId(12));
  for (const Duration stall_duration : {41s, 18s}) {
    cluster.advance_time(18s);
    cluster.black_out_hosts(cluster.get_all_hosts());
    cluster.advance_time(stall_duration);
    cluster.heal_network();
  }
  cluster.advance_time(10s);
  EXPECT_TRUE(cluster.get_host(HostId(12)).fence_time);
}

TEST(DefaultLeaseTest, HostThatReturnsAroundItsRevocationResumesOrIsFencedOnTime) {
  for (Duration duration = 36s; duration < 42s; duration += 50ms) {
    LeaseCluster cluster({.host_count = 12, .lease = 45s, .pauses_on_lease_loss = true});
    cluster.degrade_network(200ms, 0);
    cluster.advance_time(5s);
    const MonotonicTime fault_time = cluster.get_time();
    cluster.black_out_hosts({HostId(12)});
    cluster.advance_time(duration);
    cluster.black_out_hosts({});
    cluster.advance_time(fault_time + 47s - cluster.get_time());
    const auto& host = cluster.get_host(HostId(12));
    EXPECT_EQ(host.revoke_time.has_value(), host.fence_time.has_value())
        << "blackout of " << to_milliseconds(duration) << " ms";
  }
}

// A network that holds packets delivers all of them at the end, ahead of the fresh renewals.
TEST(LongStallTest, FrozenHostsSendToFewVotersAndStillResumeAtOnce) {
  LeaseCluster cluster({.host_count = 80, .pauses_on_lease_loss = true});
  cluster.black_out_hosts(cluster.get_all_hosts());
  cluster.advance_time(10s);
  const std::uint64_t initial_count = cluster.get_host(HostId(2)).datagram_count;
  cluster.advance_time(80s);
  EXPECT_LE((cluster.get_host(HostId(2)).datagram_count - initial_count) / 80, 12U);
  cluster.heal_network();
  cluster.advance_time(600ms);
  for (const HostId host : cluster.get_all_hosts()) {
    EXPECT_EQ(cluster.get_host(host).watchdog.phase, WatchdogPhase::kLeased);
  }
}

TEST(StarPartitionTest, LeaderThatAloneReachesAMajorityFencesTheOthers) {
  LeaseCluster cluster({.host_count = 5, .pauses_on_lease_loss = true});
  cluster.drop_datagrams(
      [](HostId from, HostId to) { return from != HostId(1) && to != HostId(1); });
  cluster.advance_time(8s + kStallGracePeriod + 12s);
  EXPECT_TRUE(cluster.get_host(HostId(5)).fence_time);
  EXPECT_FALSE(cluster.get_host(HostId(1)).revoke_time);
}

}  // namespace
}  // namespace qfence

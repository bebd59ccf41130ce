// The majority's timers with a failover delay of 10 s. Every slot is marked at once.

#include <gmock/gmock.h>

#include "unit/lease/lease_cluster.h"

namespace qfence {
namespace {

class ShortLeaseTest : public testing::TestWithParam<std::tuple<RenewalMode, int>> {
 protected:
  // The seed also selects the phase of the fault between two renewals.
  ShortLeaseTest() { cluster.advance_time(std::get<1>(GetParam()) * 123ms); }

  void silence_hosts(const HostSet& hosts, Duration duration) {
    cluster.black_out_hosts(hosts);
    cluster.advance_time(duration);
    cluster.heal_network();
  }

  void expect_no_revocation() {
    for (const HostId host : cluster.get_all_hosts()) {
      EXPECT_FALSE(cluster.get_host(host).revoke_time) << "host " << host.get_value();
      EXPECT_EQ(cluster.get_host(host).watchdog.phase, WatchdogPhase::kLeased);
    }
  }

  void crash_rack() {
    for (const HostId host : rack) {
      cluster.crash_host(host);
    }
  }

  void expect_early_fence_of_rack(Duration elapsed_time = 0s) {
    const bool is_aggregated = std::get<0>(GetParam()) == RenewalMode::kAggregated;
    cluster.advance_time(12050ms + (is_aggregated ? 100ms : 0ms) - elapsed_time);
    for (const HostId host : cluster.get_all_hosts()) {
      EXPECT_EQ(cluster.get_host(host).fence_time.has_value(), rack.contains(host))
          << "host " << host.get_value();
    }
  }

  const HostSet rack = make_host_range(1, 5);
  LeaseCluster cluster{{.host_count = 20,
                        .lease = 45s,
                        .renewal_mode = std::get<0>(GetParam()),
                        .pauses_on_lease_loss = true,
                        .seed = static_cast<std::uint64_t>(std::get<1>(GetParam())),
                        .failover_delay = 10s,
                        .leader = HostId(20)}};
};

INSTANTIATE_TEST_SUITE_P(ModesAndPhases, ShortLeaseTest,
                         testing::Combine(testing::Values(RenewalMode::kAllToAll,
                                                          RenewalMode::kAggregated),
                                          testing::Range(0, 4)));

TEST_P(ShortLeaseTest, SilentRackIsFencedAfterShortLease) {
  crash_rack();
  cluster.advance_time(6s);
  const LeaseHostReport report = cluster.get_host(HostId(9)).report->hosts[1];
  EXPECT_TRUE(report.is_unreachable);
  expect_early_fence_of_rack(6s);
  EXPECT_LT(
      std::chrono::abs(*report.estimated_fence_time - *cluster.get_host(HostId(1)).fence_time),
      1100ms);
}

TEST_P(ShortLeaseTest, ElectionDoesNotPostponeFence) {
  cluster.change_view([](LeaseView& view) { view.leader = HostId(1); });
  cluster.advance_time(3s);
  crash_rack();
  cluster.advance_time(4s);
  cluster.change_view([](LeaseView& view) { view.leader = HostId(7); });
  expect_early_fence_of_rack(4s);
}

TEST_P(ShortLeaseTest, RackThatReturnsAfterDelayThawsAtOnceAndIsNotReported) {
  silence_hosts(rack, 10s);
  EXPECT_EQ(cluster.get_host(HostId(1)).watchdog.phase, WatchdogPhase::kFrozen);
  cluster.advance_time(std::get<0>(GetParam()) == RenewalMode::kAggregated ? 800ms : 260ms);
  expect_no_revocation();
  cluster.advance_time(5s);
  expect_no_revocation();
  crash_rack();
  expect_early_fence_of_rack();
}

TEST_P(ShortLeaseTest, RackThatReturnsLateFromStallResumes) {
  for (const Duration duration : {3s, 12s, 90s}) {
    silence_hosts(cluster.get_all_hosts(), duration);
    silence_hosts(rack, 20s);
    cluster.advance_time(2s);
    expect_no_revocation();
    cluster.advance_time(3s);
  }
  crash_rack();
  expect_early_fence_of_rack();
}

TEST_P(ShortLeaseTest, FrozenHostIsNotRevokedWithoutMarkBeforeLongLease) {
  cluster.set_marks_slots(false);
  silence_hosts(rack, 37s);
  EXPECT_EQ(cluster.get_host(HostId(20)).report->silent.size(), rack.size());
  EXPECT_GT(cluster.get_host(HostId(9)).report->hosts[1].estimated_fence_time,
            cluster.get_time() + 7s);
  cluster.advance_time(1s);
  EXPECT_THAT(cluster.get_host(HostId(20)).report->silent, testing::IsEmpty());
  expect_no_revocation();
}

// The slot write begins after 2.75 s without a granted renewal, and takes 3 s.
TEST_P(ShortLeaseTest, DelayFreezesNoHostBeforeItsSlotWriteEnds) {
  cluster.degrade_network(1500ms, 0);
  cluster.advance_time(5750ms);
  EXPECT_THAT(cluster.find_disturbed_hosts(), testing::IsEmpty());
}

TEST_P(ShortLeaseTest, RestartOfEveryDaemonKeepsGrantTimes) {
  crash_rack();
  cluster.advance_time(4s);
  for (const HostId host : make_host_range(6, 20)) {
    cluster.restart_daemon(host);
  }
  expect_early_fence_of_rack(4s);
}

}  // namespace
}  // namespace qfence

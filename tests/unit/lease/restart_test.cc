// Restarts of daemons and power losses, and their effect on the time of a fence.

#include <gmock/gmock.h>

#include "unit/lease/lease_cluster.h"

namespace qfence {
namespace {

// The parameter is pauses_on_lease_loss.
class LeaseRestartTest : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(KillAndPause, LeaseRestartTest, testing::Bool());

TEST_P(LeaseRestartTest, RepeatedRestartsOfAllDaemonsDoNotPostponeAFence) {
  for (const auto& [host_count, downtime] : {std::pair(3, 300ms), {12, 300ms}, {12, 2500ms}}) {
    LeaseCluster cluster(
        {.host_count = static_cast<std::uint64_t>(host_count), .pauses_on_lease_loss = GetParam()});
    const HostId victim(host_count);
    cluster.advance_time(30s);
    cluster.crash_host(victim);
    const MonotonicTime crash_time = cluster.get_time();
    for (int count = 0; cluster.get_time() < crash_time + 30s; ++count) {
      // The leader of this cluster never changes, so it takes part only in the short restarts.
      const HostId host(downtime < 1s ? 1 + count % (host_count - 1) : 2 + count % 10);
      cluster.kill_daemon(host);
      cluster.advance_time(downtime);
      cluster.restart_daemon(host);
      cluster.advance_time(400ms);
    }
    EXPECT_EQ(cluster.find_disturbed_hosts(), HostSet{victim});
    EXPECT_LE(cluster.get_host(victim).fence_time.value() - crash_time, 8s + kFenceMargin + 400ms)
        << "host_count=" << host_count;
  }
}

TEST_P(LeaseRestartTest, ColdStartWaitsNoFurtherLeaseOnceTheDaemonsHaveRunForOne) {
  LeaseCluster cluster({.lease = 45s, .pauses_on_lease_loss = GetParam()});
  std::ranges::for_each(cluster.get_all_hosts(), [&](HostId host) { cluster.crash_host(host); });
  cluster.change_view([](LeaseView& view) { view.may_grant = false; });
  for (const HostId host : make_host_range(1, 4)) {
    cluster.set_watchdog_status(host, {.phase = WatchdogPhase::kUnbound, .join_token = 9});
    cluster.restart_daemon(host);
  }
  cluster.advance_time(46s);
  cluster.change_view([](LeaseView& view) { view.may_grant = true; });
  cluster.advance_time(1s);
  for (const HostId host : cluster.get_all_hosts()) {
    EXPECT_TRUE(cluster.get_host(host).fence_time) << "host " << host.get_value();
  }
}

TEST(LeaseColdStartTest, FrozenHostThatWaitedForTheVotersIsNotRevoked) {
  LeaseCluster cluster({.pauses_on_lease_loss = true});
  cluster.change_view([](LeaseView& view) { view.may_grant = false; });
  cluster.advance_time(60s);
  cluster.change_view([](LeaseView& view) { view.may_grant = true; });
  cluster.advance_time(2s);
  for (const HostId host : cluster.get_all_hosts()) {
    EXPECT_FALSE(cluster.get_host(host).revoke_time);
    EXPECT_EQ(cluster.get_host(host).watchdog.phase, WatchdogPhase::kLeased);
  }
}

}  // namespace
}  // namespace qfence

// How soon the VMs of a host that is silent on both networks start elsewhere.

#include "unit/node/short_lease_cluster.h"

namespace qfence {
namespace {

class ShortLeaseFailoverTest : public testing::TestWithParam<ShortLeaseLayout> {
 protected:
  static FaultScope get_scope() { return std::get<FaultScope>(GetParam()); }
  static std::int64_t get_limit_ms() {
    return get_scope() == FaultScope::kFollower ? 12500 : 13000;
  }
};

TEST_P(ShortLeaseFailoverTest, RecoversFromAPowerLossOnTheBlockServiceAndOnCeph) {
  for (const SimulationOptions& options : list_layout_options(GetParam())) {
    ShortLeaseCluster cluster(options);
    cluster.add_guests();
    EXPECT_LE(cluster.measure_failover_ms(cluster.select_hosts(get_scope())), get_limit_ms())
        << "seed=" << options.seed;
  }
}

TEST_P(ShortLeaseFailoverTest, RecoversTheVmsOfLiveHostsBehindADeadSwitch) {
  for (const SimulationOptions& options : list_layout_options(GetParam())) {
    ShortLeaseCluster cluster(options);
    const std::vector<HostId> hosts = cluster.select_hosts(get_scope());
    std::vector<std::string> vms;
    std::ranges::transform(hosts, std::back_inserter(vms), &RunningCluster::get_vm_name);
    cluster.silence_hosts(hosts);
    EXPECT_LE(to_milliseconds(cluster.measure_recovery(vms)), get_limit_ms())
        << "seed=" << options.seed;
    EXPECT_EQ(cluster.list_interrupted_hosts(), hosts);
  }
}

TEST_P(ShortLeaseFailoverTest, TakesThreeSecondsMoreWithIpmi) {
  for (SimulationOptions options : list_layout_options(GetParam())) {
    options.device_countdown = 6s;
    ShortLeaseCluster cluster(options);
    EXPECT_LE(cluster.measure_failover_ms(cluster.select_hosts(get_scope())), get_limit_ms() + 3000)
        << "seed=" << options.seed;
  }
}

TEST_P(ShortLeaseFailoverTest, RecoversWithinSevenSecondsAtTheFastestSetting) {
  for (SimulationOptions options : list_layout_options(GetParam())) {
    options.failover_delay = 4500ms;
    options.device_countdown = 1s;
    ShortLeaseCluster cluster(options);
    EXPECT_LE(cluster.measure_failover_ms(cluster.select_hosts(get_scope())), 7000)
        << "seed=" << options.seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Layouts, ShortLeaseFailoverTest, combine_layouts(), get_layout_name);

// The destination loses power 3 s into the launch. The guest's boot has the rest of two minutes.
TEST(ShortLeaseSecondFailureTest, TwoFailuresInARowLeaveNinetySeconds) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    ShortLeaseCluster cluster(make_short_lease_options(seed));
    cluster.add_guests();
    const HostId first_host = cluster.find_leader();
    const std::string vm = cluster.get_guest_name(first_host);
    const TrueTime fault_time = cluster.get_time();
    cluster.measure_failover_ms({first_host});
    cluster.advance_time(3s);
    cluster.measure_failover_ms({cluster.get_state().find_vm(vm)->host});
    EXPECT_LE(to_milliseconds(cluster.get_time() - fault_time), 30'000) << "seed=" << seed;
  }
}

TEST(ShortLeaseWitnessTest, RecoversASiteAlsoIfTheWitnessWinsTheElection) {
  std::size_t witness_win_count = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SimulationOptions options = make_short_lease_options(seed);
    options.has_witness = true;
    ShortLeaseCluster cluster(options);
    bool has_witness_led = false;
    cluster.get_environment().observe_message = [&](HostId, const PeerMessage&) {
      has_witness_led |= cluster.find_leader() == HostId(options.host_count);
    };
    for (const HostId host : cluster.list_hypervisors()) {
      cluster.get_host(host).get_daemon().pause_node_thread(3s);  // So the witness campaigns first.
    }
    EXPECT_LE(cluster.measure_failover_ms(cluster.select_hosts(FaultScope::kLeaderSite)), 13000)
        << "seed=" << seed;
    witness_win_count += has_witness_led ? 1 : 0;
  }
  EXPECT_GT(witness_win_count, 0U);
}

}  // namespace
}  // namespace qfence

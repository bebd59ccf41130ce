// The lease rules in the whole system, where random faults rarely exercise them.

#include "simulation/instrumentation.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

// `run_scenario` must hold every promise, and violate one with the deliberate bug.
void expect_mutant_caught(const std::string& mutant, const std::function<void()>& run_scenario) {
  run_scenario();
  set_enabled_mutant(mutant);
  EXPECT_ANY_THROW(run_scenario());
  set_enabled_mutant("");
}

TEST(LeaseSystemTest, DelayedGrantsDoNotExtendLeasePastTheFence) {
  expect_mutant_caught("lease_deadline_from_acknowledgement", [] {
    RunningCluster cluster;
    const HostId host = cluster.find_follower();
    cluster.get_environment().network.add_fault({.hosts = ~HostSet(),
                                                 .peers = make_host_set({host}),
                                                 .is_one_way = true,
                                                 .loss_percent = 0,
                                                 .delay = 3s});
    cluster.advance_time(10s);
    cluster.partition_hosts({host});
    cluster.advance_time(20s);
    EXPECT_EQ(cluster.get_writers(host).size(), 2U);
  });
}

TEST(LeaseSystemTest, VoterWithStaleDiskDoesNotResumeFencedHost) {
  expect_mutant_caught("lease_grant_before_catch_up", [] {
    RunningCluster cluster({.host_count = 3, .pauses_on_lease_loss = true});
    const HostId leader = cluster.find_leader();
    const HostId frozen_host = cluster.find_follower(0);
    SimulatedHost& voter = cluster.get_host(cluster.find_follower(1));
    const StoredState stale_disk = voter.get_daemon().get_disk();
    cluster.partition_hosts({frozen_host});
    cluster.advance_time(20s);
    ASSERT_EQ(cluster.get_host_record(frozen_host).state, HostState::kFenced);

    voter.cut_power();
    voter.get_daemon().get_disk() = stale_disk;
    cluster.heal_network();
    cluster.partition_hosts({leader});
    voter.start_processes();
    cluster.advance_time(20s);
  });
}

TEST(LeaseSystemTest, StaleRenewalsAtResumedVotersDoNotRevokeHostInToleratedBlackout) {
  RunningCluster cluster({.host_count = 9, .lease = 45s});
  cluster.advance_time(15s);  // Only then does a host count as renewing promptly.
  const HostId leader = cluster.find_leader();
  const HostId host = cluster.find_follower();
  for (const int index : {1, 2, 3}) {
    cluster.get_host(cluster.find_follower(index)).get_daemon().pause_process(3s + index * 4s);
  }
  cluster.advance_time(3s);
  cluster.partition_hosts({host});
  cluster.commit_change(leader, make_relocate_command(RunningCluster::get_vm_name(host), leader));
  cluster.advance_time(30s);
  cluster.heal_network();
  cluster.advance_time(30s);
  EXPECT_TRUE(cluster.get_environment().writes.get_fences().empty());
  EXPECT_EQ(cluster.get_writers(host).back().host, leader);
}

TEST(LeaseSystemTest, HostThatReachesOnlyTheLeaderGetsNoVmWhenItRejoins) {
  for (const bool uses_aggregated_rounds : {false, true}) {
    RunningCluster cluster({.host_count = 9, .uses_aggregated_rounds = uses_aggregated_rounds});
    const HostId host = cluster.find_follower();
    cluster.get_environment().network.add_fault(
        {.hosts = make_host_set({host}), .peers = ~make_host_set({cluster.find_leader()})});
    for (const Duration duration : {10s, 5s, 60s}) {
      cluster.advance_time(duration);
      EXPECT_EQ(find_unsettled_vm(cluster), "");
    }
  }
}

}  // namespace
TEST(LeaseSystemTest, ArmIsAcknowledgedOnlyOnceTheTimerEnforcesALease) {
  expect_mutant_caught("watchdog_acknowledges_arm_early", [] {
    RunningCluster cluster;
    const HostId leader = cluster.find_leader();
    const HostId host = cluster.find_follower();
    cluster_pb::Command command;
    command.mutable_disarm();
    cluster.commit_change(leader, command);
    cluster.get_environment().network.add_fault(
        {.hosts = make_host_set({host}), .peers = ~make_host_set({leader})});
    cluster.advance_time(20s);
    // The delay lets the arm reach the host, and its acknowledgement return, but no revocation.
    NetworkFault fault{.hosts = ~HostSet(),
                       .peers = make_host_set({host}),
                       .is_one_way = true,
                       .loss_percent = 0,
                       .delay = 300ms};
    cluster.get_environment().network.add_fault(fault);
    command.mutable_arm();
    cluster.submit_change(leader, command);
    while (cluster.get_state().is_disarmed()) {
      cluster.advance_time(100us);
    }
    fault.loss_percent = 100;
    cluster.get_environment().network.add_fault(fault);
    cluster.advance_time(20s);
  });
}

TEST(LeaseSystemTest, GrantsThatIgnoreTheConfigurationLetStaleHostsRenewEachOther) {
  expect_mutant_caught("lease_configuration_ignored", [] {
    RunningCluster cluster({.host_count = 3});
    cluster.isolate_hosts_that_missed_changes();
    cluster.advance_time(30s);
  });
}

TEST(LeaseSystemTest, LeaseShorterThanThePreviousStopBudgetStopsNoVm) {
  RunningCluster cluster({.lease = 45s});
  cluster_pb::Command command;
  command.mutable_set_lease()->set_lease_ms(3000);
  cluster.commit_change(HostId(1), command);
  cluster.advance_time(60s);
  EXPECT_TRUE(cluster.list_interrupted_hosts().empty());
}

}  // namespace qfence

// The handover of VMs from hosts that keep their lease but lose their service link.

#include "cluster_model/command_builders.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

void cut_service_link(RunningCluster& cluster, const std::vector<HostId>& hosts,
                      Duration duration = 1h, bool is_one_way = false) {
  cluster.get_environment().network.add_fault({.hosts = make_host_set(hosts),
                                               .peers = ~make_host_set(hosts),
                                               .is_one_way = is_one_way,
                                               .end_time = cluster.get_time() + duration,
                                               .links = 0b01});
}

// The VM then moves as soon as `host` is usable.
void require_host(RunningCluster& cluster, const std::string& vm, HostId host) {
  cluster.commit_change(
      cluster.find_leader(),
      parse_command(fmt::format(
          "set_rule {{ rule {{ name: 'home' kind: REQUIRED_LOCATION vms: '{}' hosts: 'h{}' }} }}",
          vm, host)));
}

TEST(ServiceLinkHandoverTest, AbortsAMigrationThatCannotFinish) {
  RunningCluster cluster({.link_count = 2, .service_links = 0b01});
  const HostId host(2);
  cluster.get_environment().vm_faults["vm2"].hangs_transfer = true;
  cluster_pb::Command command;
  command.mutable_migrate_vm()->set_vm("vm2");
  cluster.commit_change(host, command);
  cut_service_link(cluster, {host});
  cluster.advance_time(60s);
  EXPECT_NE(cluster.get_writers(host).back().host, host);
  EXPECT_EQ(find_unsettled_vm(cluster), "");
}

TEST(ServiceLinkHandoverTest, MovesARackThatHoldsHalfOfTheCollectors) {
  // At these sizes, some rack holds two of the four collectors or one of the other two.
  for (const std::size_t host_count : {3, 5, 7, 14}) {
    for (std::size_t rack = 0; rack < 4; ++rack) {
      RunningCluster cluster({.host_count = host_count,
                              .uses_aggregated_rounds = true,
                              .link_count = 2,
                              .service_links = 0b01});
      std::vector<HostId> hosts = cluster.get_voters();
      std::erase_if(hosts, [&](HostId host) { return host.get_value() % 4 != rack; });
      cut_service_link(cluster, hosts);
      cluster.advance_time(60s);
      EXPECT_EQ(cluster.list_interrupted_hosts(), hosts) << "host_count=" << host_count;
    }
  }
}

TEST(ServiceLinkHandoverTest, DaemonThatDiesAsTheLinkReturnsKeepsItsVms) {
  RunningCluster cluster({.lease = 45s, .link_count = 2, .service_links = 0b01});
  const HostId host = cluster.find_follower();
  cut_service_link(cluster, {host}, 42s);
  cluster.advance_time(42s);
  cluster.get_host(host).get_daemon().kill_process();
  cluster.advance_time(11s);
  cluster.get_host(host).start_processes();
  cluster.advance_time(20s);
  EXPECT_EQ(cluster.list_interrupted_hosts(), std::vector<HostId>());
}

TEST(ServiceLinkHandoverTest, TimerSurvivesElectionsWithAggregatedRounds) {
  RunningCluster cluster({.host_count = 30,
                          .lease = 45s,
                          .uses_aggregated_rounds = true,
                          .link_count = 2,
                          .service_links = 0b01});
  const HostId host = cluster.find_follower();
  cut_service_link(cluster, {host});
  for (int count = 0; count < 2; ++count) {
    cluster.advance_time(20s);
    SimulatedHost& leader = cluster.get_host(cluster.find_leader());
    leader.get_daemon().kill_process();
    cluster.advance_time(1s);
    leader.start_processes();
  }
  cluster.advance_time(25s);
  EXPECT_EQ(cluster.list_interrupted_hosts(), std::vector{host});
}

TEST(ServiceLinkHandoverTest, TimerSurvivesASlowRestartOfTheAffectedDaemon) {
  RunningCluster cluster({.lease = 45s, .link_count = 2, .service_links = 0b01});
  const HostId host = cluster.find_follower();
  cut_service_link(cluster, {host});
  cluster.advance_time(40s);
  cluster.get_host(host).get_daemon().kill_process();
  cluster.get_host(host).start_processes();
  cluster.get_host(host).get_daemon().pause_node_thread(3s);
  cluster.advance_time(25s);
  EXPECT_EQ(cluster.list_interrupted_hosts(), std::vector{host});
}

TEST(ServiceLinkHandoverTest, TimerSurvivesARestartDuringAnElection) {
  for (const Duration downtime : {0s, 15s}) {
    RunningCluster cluster({.host_count = 30,
                            .lease = 45s,
                            .uses_aggregated_rounds = true,
                            .link_count = 2,
                            .service_links = 0b01});
    const HostId host = cluster.find_follower();
    SimulatedHost& leader = cluster.get_host(cluster.find_leader());
    cut_service_link(cluster, {host});
    cluster.advance_time(40s);
    leader.get_daemon().kill_process();
    leader.start_processes();
    cluster.get_host(host).get_daemon().kill_process();
    cluster.advance_time(downtime);
    cluster.get_host(host).start_processes();
    cluster.advance_time(27s);
    EXPECT_EQ(cluster.get_writers(host).size(), 2) << "downtime_s=" << downtime / 1s;
  }
}

// Without that daemon's health, no majority is known to have the link.
TEST(ServiceLinkHandoverTest, TimerSurvivesARestartOfAnotherDaemon) {
  for (const std::size_t host_count : {3, 4}) {
    for (const auto& [lease, downtime] : {std::pair(8s, 3s), {45s, 1s}, {45s, 15s}}) {
      RunningCluster cluster(
          {.host_count = host_count, .lease = lease, .link_count = 2, .service_links = 0b01});
      const HostId host = cluster.find_follower();
      SimulatedHost& other_host = cluster.get_host(cluster.find_follower(1));
      cut_service_link(cluster, {host});
      cluster.advance_time(35s);
      other_host.get_daemon().kill_process();
      cluster.advance_time(downtime);
      other_host.start_processes();
      cluster.advance_time(25s);
      EXPECT_EQ(cluster.list_interrupted_hosts(), std::vector{host})
          << "host_count=" << host_count << " downtime_s=" << downtime.count();
    }
  }
}

TEST(ServiceLinkHandoverTest, RestartOfADaemonMovesNoVmOntoTheAffectedHost) {
  for (std::uint64_t seed = 0; seed < 48; ++seed) {
    const bool is_aggregated = seed % 2 == 0;
    RunningCluster cluster({.seed = seed + 1,
                            .host_count = is_aggregated ? 12U : 5U,
                            .lease = seed % 4 < 2 ? 8s : 45s,
                            .uses_aggregated_rounds = is_aggregated,
                            .link_count = 2,
                            .service_links = 0b01});
    const HostId host = cluster.find_follower();
    cut_service_link(cluster, {host});
    cluster.advance_time(70s);
    const std::string name = RunningCluster::get_vm_name(host);
    const Epoch epoch = cluster.get_state().find_vm(name)->highest_epoch;
    require_host(cluster, name, host);
    const HostId leader = cluster.find_leader();
    const std::vector<std::vector<HostId>> restarts = {
        {host}, {leader}, {host, leader}, cluster.get_voters()};
    for (const HostId restarted_host : restarts[seed / 4 % 4]) {
      cluster.get_host(restarted_host).get_daemon().kill_process();
      cluster.get_host(restarted_host).start_processes();
    }
    cluster.advance_time(20s);
    EXPECT_EQ(cluster.get_state().find_vm(name)->highest_epoch, epoch) << "seed=" << seed;
  }
}

TEST(ServiceLinkHandoverTest, NewLeaderMovesNoVmBeforeItKnowsTheServiceLinks) {
  RunningCluster cluster({.lease = 45s, .link_count = 2, .service_links = 0b01});
  const HostId host = cluster.find_follower();
  cut_service_link(cluster, {host});
  cluster.advance_time(70s);
  const std::string name = RunningCluster::get_vm_name(host);
  const Epoch epoch = cluster.get_state().find_vm(name)->highest_epoch;
  require_host(cluster, name, host);
  const HostId previous_leader = cluster.find_leader();
  cluster.get_host(previous_leader).get_daemon().kill_process();
  cluster.get_host(previous_leader).start_processes();
  cluster.advance_time(2s);
  // As after a daemon's start, when its lease thread has only the view from the grant record.
  cluster.get_host(cluster.find_leader())
      .get_daemon()
      .run_on_node([](Node& node, MonotonicTime now) {
        node.handle_lease_report(std::make_shared<LeaseReport>(
            LeaseReport{.time = now,
                        .reached_voter_count = 5,
                        .needed_voter_count = 3,
                        .voter_count = 5,
                        .hosts = std::vector<LeaseHostReport>(
                            6, {.applied_index = node.get_state().get_revision()})}));
      });
  cluster.advance_time(8s);
  EXPECT_EQ(cluster.get_state().find_vm(name)->highest_epoch, epoch);
}

TEST(ServiceLinkHandoverTest, ShutdownOfTheLeaderMovesNoVmOntoTheAffectedHost) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    RunningCluster cluster({.seed = seed,
                            .lease = seed % 4 < 2 ? 8s : 45s,
                            .uses_aggregated_rounds = seed % 2 == 0,
                            .link_count = 2,
                            .service_links = 0b01});
    const HostId host = cluster.find_follower();
    cut_service_link(cluster, {host});
    cluster.advance_time(70s);
    const HostId leader = cluster.find_leader();
    cluster.get_host(leader).get_daemon().run_on_node(
        [](Node& node, MonotonicTime) { node.begin_host_shutdown(); });
    EXPECT_FALSE(
        cluster.run_until([&] { return !cluster.get_host_record(host).vm_ids->empty(); }, 30s))
        << "seed=" << seed;
    EXPECT_NE(cluster.get_state().find_vm(RunningCluster::get_vm_name(leader))->host, leader);
  }
}

TEST(ServiceLinkHandoverTest, HostThatBootsGetsMigrationsOnlyWithItsServiceLink) {
  for (const bool has_link : {false, true}) {
    RunningCluster cluster({.link_count = 2, .service_links = 0b01});
    const HostId host = cluster.find_follower();
    cluster.get_host(host).cut_power();
    cluster.advance_time(30s);
    if (!has_link) {
      cut_service_link(cluster, {host});
    }
    const std::string name = RunningCluster::get_vm_name(host);
    const Epoch epoch = cluster.get_state().find_vm(name)->highest_epoch;
    require_host(cluster, name, host);
    cluster.get_host(host).start_processes();
    cluster.advance_time(12s);
    EXPECT_EQ(cluster.get_state().find_vm(name)->highest_epoch > epoch, has_link);
  }
}

TEST(ServiceLinkHandoverTest, RestartDoesNotRestoreTheTimerOfAnEarlierLoss) {
  RunningCluster cluster({.lease = 45s, .link_count = 2, .service_links = 0b01});
  const HostId host = cluster.find_follower();
  cut_service_link(cluster, {host}, 40s);
  cluster.advance_time(43s);
  cluster.get_host(host).get_daemon().kill_process();
  cluster.get_host(host).start_processes();
  cut_service_link(cluster, {host}, 40s);
  cluster.advance_time(50s);
  EXPECT_EQ(cluster.list_interrupted_hosts(), std::vector<HostId>());
}

TEST(ServiceLinkHandoverTest, TimerSurvivesShortBlackoutsThatDeposeTheAffectedLeader) {
  RunningCluster cluster({.host_count = 20,
                          .pauses_on_lease_loss = true,
                          .uses_aggregated_rounds = true,
                          .link_count = 2,
                          .service_links = 0b01});
  const HostId host = cluster.find_leader();
  cut_service_link(cluster, {host}, 1h, /*is_one_way=*/true);
  cluster.advance_time(30s);
  for (int count = 0; count < 5; ++count) {
    cluster.partition_hosts({host}, 450ms + count * 100ms);
    cluster.advance_time(2s);
  }
  cluster.advance_time(25s);
  EXPECT_EQ(cluster.list_interrupted_hosts(), std::vector{host});
}

// Each collector hears a given host only once in 9 s.
TEST(ServiceLinkHandoverTest, LargeClusterNoticesTheReturnOfALinkBeforeTheTimeout) {
  RunningCluster cluster({.host_count = 127, .lease = 45s, .link_count = 2, .service_links = 0b01});
  for (int count = 0; count < 2; ++count) {
    cut_service_link(cluster, make_host_range(1, 30), 40s, /*is_one_way=*/true);
    cluster.advance_time(46s);
  }
  cluster.advance_time(20s);
  EXPECT_EQ(cluster.list_interrupted_hosts(), std::vector<HostId>());
}

}  // namespace
}  // namespace qfence

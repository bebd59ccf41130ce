#include <gmock/gmock.h>

#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

void expect_every_host_serves_requests_and_starts_vms(RunningCluster& cluster) {
  cluster.advance_time(20s);
  ASSERT_THAT(cluster.list_interrupted_hosts(), testing::IsEmpty());
  for (const HostId host : cluster.get_voters()) {
    const HostId source(host.get_value() % cluster.get_options().host_count + 1);
    cluster.commit_change(host, make_relocate_command(RunningCluster::get_vm_name(source), host));
    cluster.advance_time(1500ms);
    EXPECT_EQ(cluster.get_writers(source).back().host, host);
  }
  EXPECT_THAT(cluster.get_environment().writes.get_fences(), testing::IsEmpty());
}

}  // namespace

TEST(RequestTest, WorksInAPartialPartitionWhereNoHostReachesAllOthers) {
  RunningCluster cluster({.host_count = 12});
  for (const std::uint64_t first : {1, 4}) {
    cluster.get_environment().network.add_fault(
        {.hosts = make_host_set(make_host_range(first, first + 2)),
         .peers = make_host_set(make_host_range(first + 6, first + 8))});
  }
  expect_every_host_serves_requests_and_starts_vms(cluster);

  cluster.heal_network();
  cluster.advance_time(3s);
  for (const HostId host : cluster.get_voters()) {
    EXPECT_FALSE(cluster.get_host(host).get_daemon().find_node()->get_status().relay.is_set());
  }
}

TEST(RequestTest, FortyHostsFindTheOnlyRelayWithinSixSeconds) {
  RunningCluster cluster({.host_count = 81, .has_witness = true});
  cluster.get_environment().network.add_fault({.hosts = make_host_set(make_host_range(1, 40)),
                                               .peers = make_host_set(make_host_range(41, 80))});
  cluster.advance_time(6s);
  for (const HostId host : cluster.get_voters()) {
    EXPECT_TRUE(cluster.get_host(host).get_daemon().find_node()->get_status().raft.leader.is_set());
  }
}

TEST(RequestTest, WorksWhenOnlyOneDirectionToTheLeaderIsCut) {
  RunningCluster cluster({.host_count = 7});
  const HostSet leader = make_host_set({cluster.find_leader()});
  SimulatedNetwork& network = cluster.get_environment().network;
  network.add_fault(
      {.hosts = leader, .peers = make_host_set({cluster.find_follower(0)}), .is_one_way = true});
  network.add_fault(
      {.hosts = make_host_set({cluster.find_follower(1)}), .peers = leader, .is_one_way = true});
  expect_every_host_serves_requests_and_starts_vms(cluster);
}

TEST(RequestTest, HostThatHearsTheLeaderButCannotSendRefusesChanges) {
  RunningCluster cluster;
  cluster.get_environment().network.add_fault(
      {.hosts = ~HostSet(), .loss_percent = 0, .delay = 300ms});
  cluster.advance_time(5s);
  const HostId host = cluster.find_follower();
  cluster.get_environment().network.add_fault({.hosts = make_host_set({host}), .is_one_way = true});
  cluster.advance_time(3600ms);

  const TrueTime submit_time = cluster.get_time();
  const Status status = cluster.wait_for_outcome(cluster.submit_change(
      host, make_relocate_command(RunningCluster::get_vm_name(host), cluster.find_leader())));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kNoQuorum);
  EXPECT_LT(cluster.get_time() - submit_time, 1500ms);

  cluster.heal_network();
  cluster.advance_time(10s);
  EXPECT_THAT(cluster.list_interrupted_hosts(), testing::IsEmpty());
}

TEST(RequestTest, RetryWithTheSameIdempotencyKeyTakesEffectOnceAcrossALeaderCrash) {
  for (Duration offset = 0s; offset <= 15ms; offset += 500us) {
    RunningCluster cluster;
    const HostId leader = cluster.find_leader();
    const HostId source = cluster.find_follower();
    cluster_pb::Command command;
    command.mutable_relocate_vm()->set_vm(RunningCluster::get_vm_name(source));
    cluster.submit_change(leader, command, "key");
    cluster.advance_time(offset);
    cluster.get_host(leader).get_daemon().kill_process();
    cluster.get_host(leader).start_processes();
    cluster.advance_time(5s);

    ASSERT_TRUE(cluster.wait_for_outcome(cluster.submit_change(source, command, "key")));
    cluster.advance_time(5s);
    EXPECT_EQ(cluster.get_writers(source).size(), 2U);
  }
}

TEST(RequestTest, ChangeSentToADeadLeaderIsProposedToItsSuccessor) {
  RunningCluster cluster;
  const HostId source = cluster.find_follower(0);
  const HostId destination = cluster.find_follower(1);
  cluster.get_host(cluster.find_leader()).cut_power();
  cluster.commit_change(source,
                        make_relocate_command(RunningCluster::get_vm_name(source), destination));
  cluster.advance_time(2s);
  EXPECT_EQ(cluster.get_writers(source).back().host, destination);
}

}  // namespace qfence

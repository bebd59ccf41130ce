#include <gmock/gmock.h>

#include "simulation/instrumentation.h"
#include "unit/node/running_cluster.h"

namespace qfence {

using testing::ElementsAre;
using testing::IsEmpty;

namespace {

const RaftNode& get_raft(RunningCluster& cluster, HostId host) {
  return cluster.get_host(host).get_daemon().find_node()->get_raft();
}

// Returns the next leader, which is partitioned before it sends its first entry.
HostId isolate_next_leader(RunningCluster& cluster) {
  const HostId previous_leader = cluster.find_leader();
  HostId next_leader;
  cluster.get_environment().observe_message = [&](HostId, const PeerMessage&) {
    const HostId leader = cluster.find_leader();
    if (!next_leader.is_set() && leader.is_set() && leader != previous_leader) {
      next_leader = leader;
      cluster.partition_hosts({leader});
    }
  };
  QFENCE_REQUIRE(cluster.run_until([&] { return next_leader.is_set(); }, 10s),
                 "no host succeeded leader {}", previous_leader);
  cluster.get_environment().observe_message = nullptr;
  return next_leader;
}

}  // namespace

TEST(RestartTest, HostRebootsAroundItsDeadlineAndReceivesMessagesForItsPreviousBoot) {
  for (Duration offset = 0s; offset <= 10s; offset += 125ms) {
    SCOPED_TRACE(to_milliseconds(offset));
    RunningCluster cluster({.seed = static_cast<std::uint64_t>(offset.count())});
    const HostId host(2);
    cluster.get_environment().network.add_fault(
        {.hosts = make_host_set({host}), .loss_percent = 0, .duplicate_percent = 100});
    cluster.advance_time(10s);
    cluster.get_host(host).cut_power();
    cluster.advance_time(offset);
    cluster.get_host(host).start_processes();
    cluster.advance_time(25s);

    EXPECT_EQ(cluster.get_writers(host).size(), 2U);
    EXPECT_EQ(cluster.get_host_record(host).state, HostState::kOnline);
    EXPECT_EQ(cluster.get_host_record(host).incarnation, Incarnation(2));
    EXPECT_THAT(cluster.list_interrupted_hosts(), ElementsAre(host));
  }
}

TEST(RestartTest, HostThatRebootsTwiceBeforeItsFenceJoinsWithItsCurrentWatchdog) {
  for (Duration offset = 0s; offset <= 1500ms; offset += 50ms) {
    SCOPED_TRACE(to_milliseconds(offset));
    RunningCluster cluster;
    const HostId host = cluster.find_follower();
    for (const Duration downtime : {Duration(1s), 3s + offset}) {
      cluster.get_host(host).cut_power();
      cluster.advance_time(downtime);
      cluster.get_host(host).start_processes();
      cluster.advance_time(3s);
    }
    cluster.advance_time(25s);
    EXPECT_EQ(cluster.get_host_record(host).state, HostState::kOnline);
    EXPECT_EQ(cluster.get_host_record(host).incarnation, Incarnation(2));
  }
}

TEST(RestartTest, LeaderEncodesItsReleasedSnapshotAgainOnceForSeveralEmptyDisks) {
  RunningCluster cluster({.daemon = {.snapshot_entry_count = 2}});
  const HostId leader = cluster.find_leader();
  const RaftNode& raft = cluster.get_host(leader).get_daemon().find_node()->get_raft();
  cluster_pb::Command command;
  command.mutable_enable_vm()->set_vm("vm1");
  for (int count = 0; count < 20 || raft.get_snapshot_index() == raft.get_last_index(); ++count) {
    cluster.commit_change(leader, command);
  }
  const LogIndex expected_index = raft.get_last_index();

  for (const HostId id : {cluster.find_follower(0), cluster.find_follower(1)}) {
    SimulatedHost& host = cluster.get_host(id);
    host.cut_power();
    host.get_daemon().get_disk() = {};
    host.start_processes();
    EXPECT_TRUE(cluster.run_until([&] { return host.is_recovered(); }, 2s));
    EXPECT_EQ(raft.get_snapshot_index(), expected_index);
  }
}

TEST(RestartTest, HostThatBootsIntoAMinorityStaysUpRunsNothingAndRefusesChanges) {
  RunningCluster cluster;
  const HostId host(1);
  cluster.partition_hosts({host, HostId(2)});
  cluster.get_host(host).cut_power();
  cluster.get_host(host).start_processes();
  cluster.advance_time(300s);

  const TrueTime submit_time = cluster.get_time();
  const Status status =
      cluster.wait_for_outcome(cluster.submit_change(host, make_relocate_command("vm3", host)));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kNoQuorum);
  EXPECT_THAT(status.error().message, testing::HasSubstr("reaches 2 of 5 voters and needs 3"));
  EXPECT_EQ(cluster.get_time(), submit_time);
  EXPECT_GT(cluster.get_writers(host).back().host, HostId(2));
}

TEST(RestartTest, DaemonRestartInABareMajorityStopsNoVm) {
  RunningCluster cluster;
  cluster.partition_hosts(make_host_range(4, 5));
  cluster.advance_time(15s);
  for (const HostId host : make_host_range(1, 3)) {
    cluster.get_host(host).get_daemon().kill_process();
    cluster.advance_time(5s);
    cluster.get_host(host).start_processes();
    cluster.advance_time(10s);
  }
  EXPECT_EQ(cluster.list_interrupted_hosts(), make_host_range(4, 5));
  EXPECT_TRUE(cluster.wait_for_outcome(cluster.submit_read(HostId(1))));
}

TEST(RestartTest, RestartedDaemonRefusesAnIncarnationThatAStoredOperatorCommandRevoked) {
  RunningCluster cluster({.has_witness = true});
  const HostId voter = cluster.find_follower();
  const HostId retired_host(5);
  cluster_pb::Command command;
  command.mutable_retire_host()->set_host(make_host_spec(retired_host).name());
  cluster.commit_change(voter, command);
  const StoredState disk = cluster.get_host(voter).get_daemon().get_disk();
  ASSERT_LT(disk.hard_state.commit_index, cluster.get_host_record(retired_host).revoked_revision);

  const MonotonicTime now(1h);
  Node node({.self = voter, .random_seed = 1}, disk,
            cluster.get_host(voter).get_watchdog().get_mark(), now);
  const LeaseView view = *node.take_output(now, 0).lease_view;
  EXPECT_TRUE(view.may_grant);
  EXPECT_EQ(view.get_host(retired_host).refused_through, Incarnation(1));

  // A scan of large entries for each view could outlast every election.
  EXPECT_EQ(std::ranges::count(take_reached_probes(), "node_stored_entries_scanned"), 1);
  node.handle_watchdog_status({.join_token = 1});
  EXPECT_EQ(node.take_output(now, 0).lease_view->get_host(retired_host).refused_through,
            Incarnation(1));
  EXPECT_EQ(std::ranges::count(take_reached_probes(), "node_stored_entries_scanned"), 0);
}

void expect_fence_after_unstored_lease(Duration lease, bool erases_grant_record) {
  RunningCluster cluster({.host_count = 3});
  const HostId leader = cluster.find_leader();
  const HostId victim = cluster.find_follower(0);
  SimulatedHost& grantor = cluster.get_host(cluster.find_follower(1));
  grantor.get_daemon().stall_disk(5s);
  cluster_pb::Command command;
  command.mutable_set_lease()->set_lease_ms(to_milliseconds(lease));
  cluster.commit_change(leader, command);
  cluster.advance_time(100ms);
  cluster.get_environment().network.add_fault(
      {.hosts = make_host_set({leader}), .peers = make_host_set({victim})});
  cluster.advance_time(4s);

  cluster.get_host(victim).cut_power();
  grantor.get_daemon().kill_process();
  if (erases_grant_record) {
    grantor.get_daemon().erase_runtime_directory();
  }
  grantor.start_processes();
  const TrueTime deadline = cluster.get_environment().writes.get_deadline(victim, Incarnation(1));
  ASSERT_GT(deadline - cluster.get_time(), lease - 2s);
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_host_record(victim).state == HostState::kFenced; }, lease + 10s));
  EXPECT_GT(cluster.get_time(), deadline);
}

TEST(RestartTest, RestartedDaemonAssumesALongerLeaseThatItHadNotStored) {
  expect_fence_after_unstored_lease(20s, /*erases_grant_record=*/false);
  expect_mutant_caught("lease_assumed_lease_never_raised", [] {
    expect_fence_after_unstored_lease(60s, /*erases_grant_record=*/true);
  });
}

// Figure 8 of the Raft paper: the revocation commits two terms after it was appended, and the
// leader of the term in between overwrites it on a voter that had not stored the newest term.
TEST(RestartTest, VoterDoesNotReportARevocationThatAStaleLeaderCanOverwriteAfterARestart) {
  RunningCluster cluster({.lease = 45s});
  const HostId leader = cluster.find_leader();
  const HostId voter = cluster.find_follower(0);
  const HostId victim = cluster.find_follower(2);
  cluster.commit_change(leader, make_relocate_command(RunningCluster::get_vm_name(victim), leader));
  cluster.advance_time(5s);
  cluster.partition_hosts({leader, voter});
  cluster_pb::Command command;
  command.mutable_retire_host()->set_host(make_host_spec(victim).name());
  cluster.submit_change(leader, command);
  const HostId stale_leader = isolate_next_leader(cluster);
  ASSERT_NE(stale_leader, victim);

  // The victim stores the revocation, but does not learn that it is committed.
  cluster.get_host(voter).get_daemon().stall_disk(15s);
  cluster.heal_network();
  cluster.partition_hosts({stale_leader});
  cluster.get_environment().observe_message = [&](HostId, const PeerMessage&) {
    if (cluster.get_host_record(victim).state == HostState::kRevoked) {
      cluster.get_host(victim).get_daemon().pause_node_thread(1h);
    }
  };
  cluster.advance_time(14s);
  ASSERT_EQ(cluster.find_leader(), leader);
  const LogIndex revocation_index = cluster.get_host_record(victim).revoked_revision;
  ASSERT_GE(get_raft(cluster, voter).get_commit_index(), revocation_index);

  cluster.heal_network();
  cluster.partition_hosts({stale_leader, voter, victim});
  // The first restart loses the term, and the second one the refusal of the overwritten entry.
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    cluster.get_host(voter).get_daemon().kill_process();
    cluster.get_host(voter).start_processes();
    cluster.advance_time(10s);
  }
  ASSERT_EQ(get_raft(cluster, voter).get_entry(revocation_index).term,
            get_raft(cluster, stale_leader).get_term());

  cluster.heal_network();
  cluster.partition_hosts({victim});
  cluster.get_environment().network.add_fault(
      {.hosts = make_host_set({stale_leader, voter}), .peers = ~make_host_set({leader})});
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_host_record(victim).state == HostState::kFenced; }, 60s));
  EXPECT_GT(cluster.get_time(),
            cluster.get_environment().writes.get_deadline(victim, Incarnation(1)));
}

TEST(RestartTest, RestartOfAllDaemonsStopsNoVm) {
  RunningCluster cluster;
  for (const HostId host : make_host_range(1, 5)) {
    cluster.get_host(host).get_daemon().kill_process();
  }
  cluster.advance_time(5s);
  for (const HostId host : make_host_range(1, 5)) {
    cluster.get_host(host).start_processes();
  }
  cluster.advance_time(30s);
  EXPECT_THAT(cluster.list_interrupted_hosts(), IsEmpty());
}

TEST(RestartTest, LaunchInFlightWhenTheDaemonDiesIsAdoptedAndNotRepeated) {
  for (Duration offset = 0s; offset <= 900ms; offset += 20ms) {
    RunningCluster cluster;
    const HostId source = cluster.find_leader();
    SimulatedHost& destination = cluster.get_host(cluster.find_follower());
    cluster.submit_change(source, make_relocate_command(RunningCluster::get_vm_name(source),
                                                        cluster.find_follower()));
    cluster.advance_time(offset);
    destination.get_daemon().kill_process();
    destination.start_processes();
    cluster.advance_time(5s);
    EXPECT_EQ(cluster.get_writers(source).size(), 2U) << "offset_ms=" << to_milliseconds(offset);
    EXPECT_EQ(find_unsettled_vm(cluster), "");
  }
}

TEST(RestartTest, RestartedWatchdogKeepsTheResetPendingWhileAnEarlierVmSurvives) {
  RunningCluster cluster;
  const HostId host(2);
  cluster.get_host(host).kill_watchdog();
  cluster.get_environment().hung_operation_percent = 100;
  cluster.get_environment().min_hang_time = 1h;
  cluster.get_host(host).start_processes();
  cluster.get_environment().hung_operation_percent = 0;
  cluster.advance_time(12s);

  EXPECT_FALSE(cluster.get_host(host).is_recovered()) << "expected a reset";
  EXPECT_EQ(cluster.get_writers(host).size(), 2U);
}

TEST(RestartTest, ClusterRecoversAutomaticallyAfterAPowerLossWithOneRackMissing) {
  RunningCluster cluster({.host_count = 81, .has_witness = true});
  for (const HostId host : make_host_range(1, 81)) {
    cluster.get_host(host).cut_power();
  }
  for (const HostId host : make_host_range(21, 81)) {
    cluster.advance_time(100ms);
    cluster.get_host(host).start_processes();
  }
  cluster.advance_time(15s);
  EXPECT_EQ(find_unsettled_vm(cluster), "");
  EXPECT_EQ(cluster.get_state().count_vms(VmState::kRunning), 80U);
}

}  // namespace qfence

#include "cluster_model/command_builders.h"
#include "core/log/entry_codec.h"
#include "core/state/snapshot.pb.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

// Three hosts, one of which is down and fenced.
struct BareMajorityCluster : RunningCluster {
  BareMajorityCluster() : RunningCluster({.host_count = 3, .pauses_on_lease_loss = true}) {
    get_host(find_follower(1)).cut_power();
    advance_time(15s);
  }

  bool recovers_from_reboot(HostId host) {
    get_host(host).cut_power();
    advance_time(30s);
    get_host(host).start_processes();
    return run_until([&] { return get_host(host).is_recovered(); }, 60s);
  }
};

TEST(HostRebootTest, CleanRebootOfEitherHostCompletesABareMajority) {
  for (const bool is_leader : {false, true}) {
    BareMajorityCluster cluster;
    const HostId host = is_leader ? cluster.find_leader() : cluster.find_follower();
    SimulatedDaemon& daemon = cluster.get_host(host).get_daemon();
    daemon.run_on_node([](Node& node, MonotonicTime) { node.begin_host_shutdown(); });
    ASSERT_TRUE(
        cluster.run_until([&] { return daemon.find_node()->is_host_shutdown_complete(); }, 30s));
    EXPECT_TRUE(cluster.recovers_from_reboot(host)) << "is_leader=" << is_leader;
  }
}

bool shuts_down_within(RunningCluster& cluster, HostId host, Duration timeout) {
  SimulatedDaemon& daemon = cluster.get_host(host).get_daemon();
  daemon.run_on_node([](Node& node, MonotonicTime) { node.begin_host_shutdown(); });
  return cluster.run_until([&] { return daemon.find_node()->is_host_shutdown_complete(); },
                           timeout);
}

// Returns whether the shutdown of a host ends within `timeout` after it has lost the majority.
bool shuts_down_without_majority(RunningCluster& cluster, HostId host, Duration timeout) {
  for (const HostId other : make_host_range(1, 3)) {
    if (other != host) {
      cluster.get_host(other).cut_power();
    }
  }
  return shuts_down_within(cluster, host, timeout);
}

TEST(HostRebootTest, ShutdownWithoutMajorityEndsWhenTheVmsAreFrozen) {
  RunningCluster cluster({.host_count = 3, .pauses_on_lease_loss = true});
  const HostId host = cluster.find_follower();
  ASSERT_FALSE(cluster.get_state().get_vm_ids(host).empty());
  EXPECT_TRUE(shuts_down_without_majority(cluster, host, 15s));
}

TEST(HostRebootTest, ShutdownWithoutMajorityEndsOnAnEmptyDisarmedHost) {
  RunningCluster cluster({.host_count = 3});
  const HostId host = cluster.find_follower();
  cluster.commit_change(
      host, make_relocate_command(RunningCluster::get_vm_name(host), cluster.find_leader()));
  cluster.commit_change(host, parse_command("disarm {}"));
  cluster.advance_time(5s);
  ASSERT_TRUE(cluster.get_state().get_vm_ids(host).empty());
  EXPECT_TRUE(shuts_down_without_majority(cluster, host, 15s));
}

TEST(HostRebootTest, CleanRebootOfTheLastHostCompletesAMajorityWithTheWitness) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    RunningCluster cluster(
        {.seed = seed, .host_count = 3, .has_witness = true, .pauses_on_lease_loss = true});
    cluster.get_host(HostId(1)).cut_power();
    cluster.advance_time(15s);
    ASSERT_TRUE(shuts_down_within(cluster, HostId(2), 30s));
    SimulatedHost& host = cluster.get_host(HostId(2));
    host.cut_power();
    cluster.advance_time(30s);
    host.start_processes();
    EXPECT_TRUE(cluster.run_until([&] { return host.is_recovered(); }, 60s)) << "seed=" << seed;
  }
}

TEST(HostRebootTest, ShutdownEndsWhileAMajorityAnswersButElectsNoLeader) {
  BareMajorityCluster cluster;
  const HostId host = cluster.find_leader();
  ASSERT_FALSE(cluster.recovers_from_reboot(cluster.find_follower()));
  EXPECT_TRUE(shuts_down_within(cluster, host, 5s));
}

TEST(HostRebootTest, ShutdownEndsWhileTheOnlyEligibleSuccessorIsUnreachable) {
  RunningCluster cluster({.host_count = 3, .has_witness = true});
  cluster.commit_change(HostId(2), make_relocate_command("vm2", HostId(1)));
  cluster.commit_change(HostId(2), parse_command("disarm {}"));
  cluster.advance_time(5s);
  cluster.get_host(HostId(1)).cut_power();
  cluster.advance_time(15s);
  EXPECT_TRUE(shuts_down_within(cluster, HostId(2), 5s));
}

TEST(HostRebootTest, CrashCompletesABareMajorityOnlyUnderTrustIntactDisks) {
  for (const bool trusts : {false, true}) {
    BareMajorityCluster cluster;
    cluster.commit_change(
        cluster.find_leader(),
        parse_command(
            fmt::format("update_settings {{ settings {{ trust_intact_disks: {} }} }}", trusts)));
    cluster.advance_time(1s);
    EXPECT_EQ(cluster.recovers_from_reboot(cluster.find_follower()), trusts);
  }
}

TEST(InventoryEntryTest, HoldsOnlyChangedVmsAndKeepsItsIdempotencyKey) {
  RunningCluster cluster;
  const HostId leader = cluster.find_leader();
  const RaftNode& raft = cluster.get_host(leader).get_daemon().find_node()->get_raft();
  cluster_pb::Command command;
  for (const char* name : {"a", "b", "c"}) {
    (*command.mutable_apply_vms()->add_vms() = make_vm_spec(name, 1)).set_enabled(false);
  }
  cluster.commit_change(leader, command);
  command.mutable_apply_vms()->mutable_vms(1)->set_priority(7);
  for (const int expected_vm_count : {1, 0}) {  // The second request is a retry.
    ASSERT_TRUE(cluster.wait_for_outcome(cluster.submit_change(leader, command, "key")));
    cluster_pb::Snapshot delta;
    ASSERT_TRUE(
        delta.ParseFromString(decode_entry(raft.get_entry(raft.get_last_index())).state_delta()));
    EXPECT_EQ(delta.vms_size(), expected_vm_count);
  }
  EXPECT_EQ(cluster.get_state().find_vm("b")->spec->priority(), 7U);
}

}  // namespace
}  // namespace qfence

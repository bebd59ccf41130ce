// Which restarted voters complete a quorum.

#include "core/raft/quorum.h"
#include "unit/raft/raft_fixture.h"

namespace qfence {
namespace {

StoredState make_copy(StoredState disk) {
  disk.is_copy = true;
  return disk;
}

// Three voters, of which one is down.
struct BareMajority : ElectedCluster {
  explicit BareMajority(bool trusts_intact_disks = false)
      : ElectedCluster({.feature_version = 1, .trusts_intact_disks = trusts_intact_disks}) {
    crash_hosts({followers[1]});
  }

  bool has_recovered() { return wait_for_convergence({leader, followers[0]}, 20s).is_set(); }
};

TEST(RebootTest, ColdQuorumSizes) {
  for (const auto& [voter_count, size] :
       {std::pair{1U, 1U}, {2, 2}, {3, 3}, {4, 3}, {5, 4}, {6, 4}, {7, 5}, {9, 6}, {81, 54}}) {
    EXPECT_EQ(compute_cold_quorum_size(voter_count), size);
  }
  EXPECT_EQ(QuorumCounter(81).get_tolerated_stale_count(), 13U);
}

TEST(RebootTest, CleanRebootCompletesABareMajorityOnce) {
  BareMajority cluster;
  for (int reboot = 0; reboot < 2; ++reboot) {
    cluster.shut_down_host(cluster.followers[0]);
    cluster.advance_time(5min);
    cluster.start_hosts({cluster.followers[0]});
    ASSERT_TRUE(cluster.has_recovered());
    ASSERT_TRUE(cluster.commit_entry(cluster.leader));
  }
  cluster.reboot_hosts({cluster.followers[0]});
  EXPECT_FALSE(cluster.has_recovered());
}

TEST(RebootTest, LeaderThatHandsOverCanRebootInABareMajority) {
  BareMajority cluster;
  ASSERT_TRUE(cluster.get_node(cluster.leader).transfer_leadership({}, cluster.get_time()));
  cluster.schedule_output(cluster.leader);
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.get_node(cluster.leader).is_leader(); }, 1s));
  cluster.shut_down_host(cluster.leader);
  cluster.start_hosts({cluster.leader});
  EXPECT_TRUE(cluster.has_recovered());
}

TEST(RebootTest, NoticeCoversNoEmptyDisk) {
  BareMajority cluster;
  cluster.shut_down_host(cluster.followers[0]);
  cluster.reboot_hosts({cluster.followers[0]}, StoredState());
  EXPECT_FALSE(cluster.has_recovered());
}

TEST(RebootTest, TrustCoversACrashButNoCopyOrEmptyDisk) {
  BareMajority cluster(true);
  const HostId follower = cluster.followers[0];
  cluster.reboot_hosts({follower});
  ASSERT_TRUE(cluster.has_recovered());
  cluster.reboot_hosts({cluster.leader, follower});
  ASSERT_TRUE(cluster.has_recovered());
  for (const StoredState& disk : {make_copy(cluster.get_host(follower).disk), StoredState()}) {
    cluster.reboot_hosts({follower}, disk);
    EXPECT_FALSE(cluster.has_recovered());
  }
}

TEST(RebootTest, TwoRemainingVotersRecoverFromACrashOfBoth) {
  BareMajority cluster;
  const HostList voters{cluster.leader, cluster.followers[0]};
  ASSERT_TRUE(cluster.propose_voters(cluster.leader, voters));
  cluster.advance_time(1s);
  cluster.reboot_hosts(voters);
  EXPECT_TRUE(cluster.has_recovered());
}

TEST(RebootTest, RolledBackVoterCannotCommitTheRemovalOfTheLeaderThatItElected) {
  ElectedCluster cluster({});
  const HostId restored_host = cluster.followers[0];
  const StoredState stale_disk = cluster.get_host(restored_host).disk;
  cluster.partition_hosts({cluster.followers});
  ASSERT_TRUE(cluster.propose_voters(cluster.leader, {cluster.leader, restored_host}));
  ASSERT_TRUE(cluster.commit_entry(cluster.wait_for_convergence(cluster.followers)));
  cluster.partition_hosts({{cluster.leader, restored_host}});
  cluster.reboot_hosts({restored_host}, stale_disk);
  cluster.advance_time(30s);
  EXPECT_EQ(cluster.get_violation(), "");
}

TEST(RebootTest, CopiesAndALaggingVoterWaitForTheNewestLog) {
  ElectedCluster cluster({.voter_count = 4});
  const StoredState copy = make_copy(cluster.get_host(cluster.followers[0]).disk);
  cluster.crash_hosts({cluster.followers[2]});
  ASSERT_TRUE(cluster.commit_entry(cluster.leader));
  cluster.crash_hosts(cluster.voters);
  cluster.advance_time(1s);
  cluster.reboot_hosts({cluster.followers[0], cluster.followers[1]}, copy);
  cluster.start_hosts(cluster.followers);
  EXPECT_FALSE(cluster.wait_for_convergence(cluster.followers, 60s).is_set());
  cluster.start_hosts({cluster.leader});
  EXPECT_EQ(cluster.wait_for_convergence(cluster.voters), cluster.leader);
}

TEST(RebootTest, CopiesOfTheFoundingStateWaitForTheNewestLog) {
  RaftCluster cluster({.voter_count = 4});
  const HostList voters = cluster.list_voters();
  const StoredState founding_state = cluster.get_host(voters[0]).disk;
  const HostId leader = cluster.wait_for_convergence(voters);
  const HostList followers = cluster.list_voters_except({leader});
  cluster.crash_hosts({followers[2]});
  ASSERT_TRUE(cluster.commit_entry(leader));
  cluster.crash_hosts(voters);
  cluster.advance_time(1s);
  cluster.reboot_hosts({followers[0], followers[1]}, founding_state);
  cluster.start_hosts(followers);
  EXPECT_FALSE(cluster.wait_for_convergence(followers, 60s).is_set());
  cluster.start_hosts({leader});
  EXPECT_EQ(cluster.wait_for_convergence(voters), leader);
  EXPECT_EQ(cluster.get_violation(), "");
}

TEST(RebootTest, ColdQuorumOfFoundingStatesWaitsForTheNewestLog) {
  RaftCluster cluster({.voter_count = 4});
  const HostList voters = cluster.list_voters();
  const StoredState founding_state = cluster.get_host(voters[0]).disk;
  const HostId leader = cluster.wait_for_convergence(voters);
  const HostList followers = cluster.list_voters_except({leader});
  ASSERT_TRUE(cluster.commit_entry(leader));
  cluster.crash_hosts(voters);
  cluster.advance_time(1s);
  cluster.reboot_hosts(followers, founding_state);
  cluster.start_hosts(followers);
  EXPECT_FALSE(cluster.wait_for_convergence(followers, 60s).is_set());
  ASSERT_EQ(cluster.get_violation(), "");
  for (const HostId follower : followers) {
    const std::optional<ColdStartStatus> status =
        cluster.get_node(follower).get_status().cold_start;
    ASSERT_TRUE(status);
    EXPECT_EQ(status->required_count, 4);
    EXPECT_EQ(status->missing_hosts, HostList{leader});
  }
  cluster.start_hosts({leader});
  cluster.advance_time(60s);
  EXPECT_EQ(cluster.get_violation(), "");
}

TEST(RebootTest, FoundersNeedNotAnswerInOneAttempt) {
  RaftCluster cluster({.voter_count = 5});
  cluster.crash_hosts({HostId(4), HostId(5)});
  cluster.advance_time(10s);
  cluster.start_hosts({HostId(4)});
  cluster.advance_time(20s);
  cluster.crash_hosts({HostId(4)});
  cluster.advance_time(10s);
  cluster.start_hosts({HostId(5)});
  EXPECT_TRUE(cluster.wait_for_convergence(cluster.list_voters_except({HostId(4)})).is_set());
}

TEST(RebootTest, LateFounderCompletesAColdQuorum) {
  RaftCluster cluster({.voter_count = 5});
  const HostList early_founders = cluster.list_voters_except({HostId(4)});
  cluster.crash_hosts({HostId(4)});
  cluster.schedule_output(HostId(1));
  ASSERT_TRUE(cluster.get_node(HostId(1)).accept_bare_majority(cluster.get_time()));
  ASSERT_TRUE(cluster.commit_entry(cluster.wait_for_convergence(early_founders)));
  cluster.crash_hosts(early_founders);
  const HostList returning_hosts = cluster.list_voters_except({HostId(1)});
  cluster.start_hosts(returning_hosts);
  EXPECT_TRUE(cluster.wait_for_convergence(returning_hosts).is_set());
}

TEST(RebootTest, OperatorAcceptsTheCopyOfASoleVoter) {
  ElectedCluster cluster({.voter_count = 1});
  cluster.reboot_hosts(cluster.voters, make_copy(cluster.get_host(cluster.leader).disk));
  EXPECT_FALSE(cluster.wait_for_convergence(cluster.voters).is_set());
  cluster.schedule_output(cluster.leader);
  ASSERT_TRUE(cluster.get_node(cluster.leader).accept_bare_majority(cluster.get_time()));
  EXPECT_TRUE(cluster.wait_for_convergence(cluster.voters).is_set());
}

TEST(LeaderLossTest, SurvivorsOfARackElectWithin900Milliseconds) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    ElectedCluster cluster({.voter_count = 81, .seed = seed, .feature_version = 1});
    ASSERT_TRUE(cluster.commit_entry(cluster.leader));
    HostList rack(cluster.followers.begin(), cluster.followers.begin() + 19);
    rack.push_back(cluster.leader);
    cluster.crash_hosts(rack);
    EXPECT_TRUE(cluster.wait_for_convergence(cluster.list_voters_except(rack), 900ms).is_set())
        << "seed=" << seed;
  }
}

}  // namespace
}  // namespace qfence

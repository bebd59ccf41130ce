#include "unit/raft/raft_fixture.h"

namespace qfence {
namespace {

class FeatureVersionTest : public testing::Test {
 protected:
  void install_version(HostId host, std::uint32_t version) {
    cluster.stop_daemons({host});
    cluster.get_host(host).supported_feature_version = version;
    cluster.start_hosts({host});
    cluster.advance_time(1s);
  }

  Result<LogIndex> propose_raise() {
    cluster.schedule_output(cluster.leader);
    return leader.propose_configuration({.voters = cluster.voters, .feature_version = 1}, "raise",
                                        cluster.get_time());
  }

  ElectedCluster cluster{{}};
  RaftNode& leader = cluster.get_node(cluster.leader);
  const HostId follower = cluster.followers[0];
};

TEST_F(FeatureVersionTest, RisesOnlyOnceEveryVoterSupportsIt) {
  install_version(follower, 0);
  EXPECT_FALSE(leader.can_raise_feature_version());
  EXPECT_FALSE(propose_raise());
  EXPECT_EQ(cluster.get_node(cluster.followers[1]).get_status().outdated_voters,
            HostList{follower});

  install_version(follower, 1);
  EXPECT_TRUE(leader.can_raise_feature_version());
  ASSERT_TRUE(propose_raise());
  EXPECT_EQ(cluster.wait_for_convergence(cluster.voters), cluster.leader);
  EXPECT_EQ(cluster.get_node(follower).get_committed_configuration().configuration.feature_version,
            1U);
}

TEST_F(FeatureVersionTest, VoterThatIsDowngradedAfterItsReportStoresNothing) {
  cluster.advance_time(1s);
  const LogIndex last_index = leader.get_last_index();
  ASSERT_TRUE(propose_raise());
  install_version(follower, 0);
  ASSERT_TRUE(cluster.commit_entry(cluster.leader));
  cluster.advance_time(5s);
  EXPECT_EQ(cluster.get_node(follower).get_last_index(), last_index);
}

// The cluster has feature version 0, and its hosts restart with the given supported versions.
void restart_with_versions(RaftCluster& cluster, const std::vector<std::uint32_t>& versions) {
  const HostList voters = cluster.list_voters();
  cluster.stop_daemons(voters);
  for (std::size_t index = 0; index < versions.size(); ++index) {
    cluster.get_host(voters[index]).supported_feature_version = versions[index];
    cluster.start_hosts({voters[index]});
  }
  cluster.advance_time(10s);
}

TEST(ColdUpgradeTest, LeaderRaisesTheVersionBeforeAnyEntryWithoutAnAbsentVoter) {
  ElectedCluster cluster({});
  restart_with_versions(cluster, {3, 3});
  const HostId leader = cluster.wait_for_convergence({HostId(1), HostId(2)});
  ASSERT_TRUE(leader.is_set());
  EXPECT_FALSE(cluster.propose_entry(leader));
  EXPECT_FALSE(cluster.propose_voters(leader, {HostId(1), HostId(2)}));

  RaftNode& node = cluster.get_node(leader);
  ASSERT_TRUE(node.can_raise_feature_version());
  ASSERT_TRUE(node.propose_configuration({.voters = cluster.voters, .feature_version = 3}, "raise",
                                         cluster.get_time()));
  EXPECT_TRUE(cluster.commit_entry(leader));
}

TEST(ColdUpgradeTest, UpgradedVoterFollowsNoLeaderOfAClusterBelowThePreviousVersion) {
  for (const std::uint32_t peer_version : {0, 1, 2}) {
    ElectedCluster cluster({});
    restart_with_versions(cluster, {peer_version, 3});
    EXPECT_FALSE(cluster.get_node(HostId(1)).is_leader());
    EXPECT_FALSE(cluster.get_node(HostId(2)).is_leader());
    EXPECT_EQ(cluster.get_node(HostId(2)).get_status().ignored_voters, HostList{HostId(1)});

    restart_with_versions(cluster, {peer_version, 3, peer_version});
    EXPECT_TRUE(cluster.wait_for_convergence({HostId(1), HostId(3)}).is_set());
    EXPECT_FALSE(cluster.get_node(HostId(2)).get_leader().is_set());
  }
}

}  // namespace
}  // namespace qfence

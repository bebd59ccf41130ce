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

}  // namespace
}  // namespace qfence

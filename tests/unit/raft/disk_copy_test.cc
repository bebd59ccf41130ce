// Copies of a state directory that predate a removal, a clean reboot or an upgrade.

#include "unit/raft/raft_fixture.h"

namespace qfence {
namespace {

StoredState copy_disk(RaftCluster& cluster, HostId host) {
  StoredState disk = cluster.get_host(host).disk;
  disk.is_copy = true;
  return disk;
}

TEST(DiskCopyTest, CopyFromBeforeARemovalCompletesNoQuorumWithTheRemovedVoter) {
  ElectedCluster cluster({.voter_count = 4});
  const HostList& followers = cluster.followers;
  const StoredState copy = copy_disk(cluster, followers[0]);
  cluster.crash_hosts({followers[1]});
  ASSERT_TRUE(cluster.propose_voters(cluster.leader, cluster.list_voters_except({followers[2]})));
  ASSERT_TRUE(cluster.commit_entry(cluster.leader));
  cluster.crash_hosts(cluster.voters);
  cluster.advance_time(1s);
  cluster.reboot_hosts({followers[0]}, copy);
  cluster.start_hosts(followers);
  EXPECT_FALSE(cluster.wait_for_convergence(followers, 60s).is_set());
}

TEST(DiskCopyTest, RemovalWaitsUntilAMajorityOfThePreviousVotersCanStoreIt) {
  ElectedCluster cluster({.voter_count = 4});
  const HostList& followers = cluster.followers;
  const HostList remaining_voters = cluster.list_voters_except({followers[2]});
  const StoredState copy = copy_disk(cluster, followers[0]);
  cluster.crash_hosts({followers[1]});
  cluster.advance_time(5s);
  ASSERT_FALSE(cluster.propose_voters(cluster.leader, remaining_voters));
  cluster.start_hosts({followers[1]});
  cluster.advance_time(5s);
  ASSERT_TRUE(cluster.propose_voters(cluster.leader, remaining_voters));
  ASSERT_TRUE(cluster.commit_entry(cluster.leader));
  cluster.advance_time(1s);
  cluster.crash_hosts(cluster.voters);
  cluster.advance_time(1s);
  cluster.reboot_hosts({cluster.leader, followers[0]}, copy);
  cluster.start_hosts(cluster.voters);
  EXPECT_FALSE(cluster.wait_for_convergence(cluster.voters, 60s).is_set());
}

TEST(DiskCopyTest, CopyCountsIfNoAbsentVoterCanHaveANewerLog) {
  ElectedCluster cluster({.voter_count = 4});
  cluster.crash_hosts(cluster.voters);
  cluster.reboot_hosts({cluster.followers[0]}, copy_disk(cluster, cluster.followers[0]));
  cluster.reboot_hosts({cluster.followers[1]}, StoredState());
  cluster.start_hosts(cluster.voters);
  EXPECT_TRUE(cluster.wait_for_convergence(cluster.voters).is_set());
}

TEST(DiskCopyTest, ShutdownNoticeCoversNoCopy) {
  ElectedCluster cluster({.voter_count = 5, .feature_version = 1});
  std::map<HostId, StoredState> copies;
  for (const HostId host : {cluster.followers[0], cluster.followers[1]}) {
    cluster.shut_down_host(host);
    copies[host] = copy_disk(cluster, host);
  }
  cluster.partition_hosts({cluster.followers});
  cluster.start_hosts(cluster.followers);
  ASSERT_TRUE(cluster.commit_entry(cluster.wait_for_convergence(cluster.followers)));
  cluster.crash_hosts(cluster.followers);
  cluster.advance_time(1s);
  cluster.heal_network();
  for (const auto& [host, copy] : copies) {
    cluster.reboot_hosts({host}, copy);
  }
  cluster.advance_time(10s);
  EXPECT_FALSE(cluster.commit_entry(cluster.leader));
}

// Release 0.4.0 stored no file identity, so the store does not detect these copies.
TEST(DiskCopyTest, CopiesFromBeforeTheFirstFeatureVersionWaitForTheNewestLog) {
  ElectedCluster cluster({.voter_count = 4});
  const HostList& followers = cluster.followers;
  const StoredState copy = cluster.get_host(followers[0]).disk;
  cluster.schedule_output(cluster.leader);
  ASSERT_TRUE(cluster.get_node(cluster.leader)
                  .propose_configuration({.voters = cluster.voters, .feature_version = 1}, "raise",
                                         cluster.get_time()));
  cluster.advance_time(1s);
  cluster.crash_hosts({followers[2]});
  ASSERT_TRUE(cluster.commit_entry(cluster.leader));
  cluster.crash_hosts(cluster.voters);
  cluster.advance_time(1s);
  cluster.reboot_hosts({followers[0], followers[1]}, copy);
  cluster.start_hosts(followers);
  EXPECT_FALSE(cluster.wait_for_convergence(followers, 60s).is_set());
}

}  // namespace
}  // namespace qfence

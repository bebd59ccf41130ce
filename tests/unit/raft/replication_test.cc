#include "unit/raft/raft_fixture.h"

namespace qfence {
namespace {

TEST(ReplicationTest, FollowersApplyWithoutWaitingForHeartbeat) {
  ElectedCluster cluster({.voter_count = 81});
  cluster.advance_time(100ms);
  const LogIndex index = cluster.propose_entry(cluster.leader).value();
  cluster.advance_time(3ms);
  for (const HostId host : cluster.voters) {
    EXPECT_EQ(cluster.get_host(host).applied_index, index);
  }
}

TEST(ReplicationTest, GroupCommitBoundsMessagesAndWrites) {
  ElectedCluster cluster({.voter_count = 81});
  cluster.get_traffic() = {};
  for (int request = 0; request < 5000; ++request) {
    ASSERT_TRUE(cluster.propose_entry(cluster.leader));
    cluster.advance_time(200us);
  }
  EXPECT_EQ(cluster.wait_for_convergence(cluster.voters, 15ms), cluster.leader);
  EXPECT_LT(cluster.get_traffic().message_count, 42'000U);
  EXPECT_LT(cluster.get_traffic().write_count, 22'000U);
}

TEST(ReplicationTest, IdleClusterSendsOnlyHeartbeatsAndWritesNothing) {
  ElectedCluster cluster({.voter_count = 81});
  cluster.get_traffic() = {};
  cluster.advance_time(10s);
  EXPECT_LE(cluster.get_traffic().message_count, 10U * 4 * 2 * 80);
  EXPECT_EQ(cluster.get_traffic().write_count, 0U);
}

TEST(ReplicationTest, LeaderWithStalledDiskCommitsThroughFollowers) {
  ElectedCluster cluster({});
  cluster.get_host(cluster.leader).fsync_time = 60s;
  EXPECT_TRUE(cluster.commit_entry(cluster.leader, 10ms));
  cluster.get_host(cluster.followers[0]).fsync_time = 60s;
  EXPECT_FALSE(cluster.commit_entry(cluster.leader, 50s));
  EXPECT_EQ(cluster.wait_for_convergence(cluster.voters, 20s), cluster.leader);
}

TEST(ReplicationTest, FollowerWithStalledDiskStillApplies) {
  ElectedCluster cluster({.compaction_interval = 10, .node = {.retained_entry_count = 2}});
  cluster.get_host(cluster.followers[0]).fsync_time = 60s;
  for (int request = 0; request < 50; ++request) {
    ASSERT_TRUE(cluster.commit_entry(cluster.leader));
  }
  EXPECT_EQ(cluster.wait_for_convergence(cluster.voters, 10ms), cluster.leader);
}

TEST(ReplicationTest, SendsChunkedSnapshotOverLossyNetwork) {
  ElectedCluster cluster({.compaction_interval = 10,
                          .snapshot_bytes = 1'000'000,
                          .node = {.max_message_bytes = 50'000, .retained_entry_count = 2}});
  cluster.crash_hosts({cluster.followers[0]});
  for (int request = 0; request < 25; ++request) {
    ASSERT_TRUE(cluster.commit_entry(cluster.leader));
  }
  cluster.get_network() = {.loss_percent = 10, .duplicate_percent = 20};
  cluster.get_traffic() = {};
  cluster.start_hosts(cluster.voters);
  EXPECT_TRUE(cluster.wait_for_convergence(cluster.voters).is_set());
  EXPECT_GT(cluster.get_traffic().byte_count, 1'000'000U);
  EXPECT_LT(cluster.get_traffic().byte_count, 1'500'000U);
}

TEST(ReplicationTest, SendsNoSnapshotForDeliveredEntriesThatAreNotYetAcknowledged) {
  ElectedCluster cluster({.compaction_interval = 4, .node = {.retained_entry_count = 1}});
  cluster.get_host(cluster.followers[0]).fsync_time = 200ms;
  std::size_t chunk_count = 0;
  cluster.get_network().jitter = 0s;
  cluster.get_network().filter = [&](HostId /*from*/, const RaftMessage& message) {
    chunk_count += message.message.has_snapshot_request() ? 1 : 0;
    return Duration();
  };
  for (int request = 0; request < 12; ++request) {
    ASSERT_TRUE(cluster.commit_entry(cluster.leader));
  }
  EXPECT_EQ(cluster.wait_for_convergence(cluster.voters), cluster.leader);
  EXPECT_EQ(chunk_count, 0U);
}

TEST(ReplicationTest, RetainsCompactedEntriesUntilEveryFollowerHasStoredThem) {
  ElectedCluster cluster({.compaction_interval = 10, .snapshot_bytes = 1'000'000});
  const HostId follower = cluster.followers[0];
  cluster.crash_hosts({follower});
  const StoredState old_disk = cluster.get_host(follower).disk;
  for (int request = 0; request < 25; ++request) {
    ASSERT_TRUE(cluster.commit_entry(cluster.leader));
  }
  for (const std::size_t expected_snapshot_count : {0, 1}) {
    cluster.get_traffic() = {};
    cluster.reboot_hosts({follower}, old_disk);
    cluster.advance_time(5s);
    EXPECT_EQ(cluster.wait_for_convergence(cluster.voters), cluster.leader);
    EXPECT_EQ(cluster.get_traffic().byte_count / 1'000'000, expected_snapshot_count);
  }
}

TEST(ReplicationTest, SendsNoEntriesToUnresponsiveFollower) {
  ElectedCluster cluster({});
  cluster.crash_hosts({cluster.followers[0]});
  cluster.advance_time(2s);
  cluster.get_traffic() = {};
  ASSERT_TRUE(cluster.propose_entry(cluster.leader, 3'000'000));
  cluster.advance_time(10s);
  EXPECT_EQ(cluster.get_traffic().byte_count / 1'000'000, 3U);
}

TEST(ReplicationTest, ReadCompletesOnAnyHostAndAcrossLeaderChange) {
  ElectedCluster cluster({});
  for (const HostId host : cluster.voters) {
    const RequestId read = cluster.start_read(host);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.is_read_complete(read); }, 2ms));
  }
  cluster.crash_hosts({cluster.leader});
  const RequestId cancelled_read = cluster.start_read(cluster.followers[0]);
  const RequestId read = cluster.start_read(cluster.followers[0]);
  cluster.get_node(cluster.followers[0]).cancel_read(cancelled_read);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_read_complete(read); }, 2s));
  EXPECT_FALSE(cluster.is_read_complete(cancelled_read));
}

}  // namespace
}  // namespace qfence

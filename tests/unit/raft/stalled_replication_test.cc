// Paths that carry heartbeats but no large entry, as with blocked TCP or a wrong MTU.

#include "unit/raft/raft_fixture.h"

namespace qfence {
namespace {

constexpr std::size_t kUndeliverableBytes = 100'000;

void drop_large_messages(RaftCluster& cluster, const HostList& hosts) {
  cluster.get_network().filter = [hosts](HostId from, const RaftMessage& message) {
    const bool is_large = message.payload && message.payload->size() >= kUndeliverableBytes;
    return is_large && std::ranges::count(hosts, from) != std::ranges::count(hosts, message.to)
               ? std::nullopt
               : std::optional(Duration());
  };
}

TEST(StalledReplicationTest, LeaderWhoseEntriesReachNobodyIsReplaced) {
  ElectedCluster cluster({.voter_count = 5});
  drop_large_messages(cluster, {cluster.leader});
  ASSERT_TRUE(cluster.propose_entry(cluster.leader, kUndeliverableBytes));
  cluster.crash_hosts({cluster.followers[0]});
  const HostId successor =
      cluster.wait_for_convergence(cluster.list_voters_except({cluster.followers[0]}), 30s);
  ASSERT_TRUE(successor.is_set());
  EXPECT_TRUE(cluster.commit_entry(successor));
}

TEST(StalledReplicationTest, LeaderWhoseEntriesReachOnlyItsRackIsReplaced) {
  ElectedCluster cluster({.voter_count = 7});
  const HostList rack{cluster.leader, cluster.followers[0]};
  drop_large_messages(cluster, rack);
  ASSERT_TRUE(cluster.propose_entry(cluster.leader, kUndeliverableBytes));
  const HostId successor = cluster.wait_for_convergence(cluster.list_voters_except(rack), 90s);
  ASSERT_TRUE(successor.is_set());
  EXPECT_TRUE(cluster.commit_entry(successor));
}

TEST(StalledReplicationTest, ConfigurationChangeWaitsForAFollowerThatReceivesNoEntries) {
  ElectedCluster cluster({.voter_count = 5});
  drop_large_messages(cluster, {cluster.followers[0]});
  ASSERT_TRUE(cluster.propose_entry(cluster.leader, kUndeliverableBytes));
  cluster.advance_time(30s);
  const HostList remaining_voters = cluster.list_voters_except({cluster.followers[1]});
  ASSERT_FALSE(cluster.propose_voters(cluster.leader, remaining_voters));
  cluster.heal_network();
  ASSERT_EQ(cluster.wait_for_convergence(cluster.voters), cluster.leader);
  EXPECT_TRUE(cluster.propose_voters(cluster.leader, remaining_voters));
}

TEST(StalledReplicationTest, FollowerThatReceivesNoEntriesCanBeRemoved) {
  ElectedCluster cluster({.voter_count = 5});
  drop_large_messages(cluster, {cluster.followers[0]});
  ASSERT_TRUE(cluster.propose_entry(cluster.leader, kUndeliverableBytes));
  cluster.advance_time(30s);
  EXPECT_TRUE(
      cluster.propose_voters(cluster.leader, cluster.list_voters_except({cluster.followers[0]})));
}

}  // namespace
}  // namespace qfence

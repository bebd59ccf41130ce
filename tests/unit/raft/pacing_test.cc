#include "unit/raft/raft_fixture.h"

namespace qfence {
namespace {

class PacingTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const HostId host : cluster.voters) {
      cluster.get_host(host).fsync_time = 10ms;
    }
  }

  // Proposes an entry each millisecond. Returns how often the commit index advanced.
  std::size_t run_load(Duration duration) {
    cluster.get_traffic() = {};
    std::set<LogIndex> commit_indexes;
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      EXPECT_TRUE(cluster.propose_entry(cluster.leader));
      cluster.advance_time(1ms);
      commit_indexes.insert(leader.get_commit_index());
    }
    return commit_indexes.size() - 1;
  }

  ElectedCluster cluster{{.voter_count = 81}};
  const RaftNode& leader = cluster.get_node(cluster.leader);
};

TEST_F(PacingTest, HeartbeatsAddNoSecondRoundOfEntries) {
  std::set<std::uint64_t> entry_rounds;
  cluster.get_network().filter = [&](HostId /*from*/, const RaftMessage& message) {
    if (message.payload) {
      entry_rounds.insert(message.message.tag().round());
    }
    return Duration();
  };
  run_load(3s);
  EXPECT_LE(entry_rounds.size(), 3s / 10ms);
}

TEST_F(PacingTest, ExpeditedFollowerLearnsOfTheCommitAtOnce) {
  for (const HostId follower : cluster.followers) {
    run_load(15ms);
    const LogIndex index = leader.get_last_index();
    cluster.get_node(cluster.leader).expedite_commit(follower, index);
    while (leader.get_commit_index() < index) {
      run_load(1ms);
    }
    run_load(1ms);
    EXPECT_GE(cluster.get_node(follower).get_commit_index(), index);
  }
}

TEST(SlowDiskTest, EntryThatACommitCausesWaitsForOneWrite) {
  ElectedCluster cluster({.voter_count = 3});
  cluster.crash_hosts({cluster.followers[0]});
  cluster.get_host(cluster.followers[1]).fsync_time = 2s;
  const LogIndex first_index = cluster.propose_entry(cluster.leader).value();
  cluster.advance_time(500ms);
  ASSERT_TRUE(cluster.propose_entry(cluster.leader));
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.get_node(cluster.leader).get_commit_index() >= first_index; }, 2s));
  cluster.advance_time(100ms);
  EXPECT_TRUE(cluster.commit_entry(cluster.leader, 2200ms));
}

TEST_F(PacingTest, DistantVotersDelayNoCommit) {
  cluster.get_network().filter = [&](HostId from, const RaftMessage& /*message*/) {
    return from != cluster.leader && from <= cluster.followers[20] ? 300ms : Duration();
  };
  run_load(1s);
  EXPECT_GT(run_load(2s), 180U);
}

TEST_F(PacingTest, LossOfAMinorityDelaysNoCommit) {
  run_load(100ms);
  cluster.crash_hosts({cluster.followers.begin(), cluster.followers.begin() + 40});
  cluster.advance_time(40ms);
  EXPECT_EQ(leader.get_commit_index(), leader.get_last_index());
}

TEST_F(PacingTest, StalledDisksDelayNoCommit) {
  for (std::size_t index = 0; index < 20; ++index) {
    cluster.get_host(cluster.followers[index]).fsync_time = 60s;
  }
  run_load(100ms);
  EXPECT_GT(run_load(2s), 180U);
}

}  // namespace
}  // namespace qfence

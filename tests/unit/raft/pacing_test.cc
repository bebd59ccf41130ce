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

TEST_F(PacingTest, VotersBeyondTheReserveCombineTheirWritesAndCatchUp) {
  const std::size_t commit_count = run_load(2s);
  EXPECT_GT(commit_count, 180U);
  EXPECT_LT(cluster.get_traffic().write_count, 55 * commit_count);
  cluster.advance_time(150ms);
  for (const HostId host : cluster.voters) {
    EXPECT_EQ(cluster.get_node(host).get_durable_index(), leader.get_last_index());
  }
}

TEST_F(PacingTest, VotersBeyondTheReserveReceiveSeveralRoundsTogether) {
  std::size_t batch_count = 0;
  cluster.get_network().filter = [&](HostId /*from*/, const RaftMessage& message) {
    batch_count += message.payload && message.to == cluster.followers.back() ? 1 : 0;
    return Duration();
  };
  const std::size_t commit_count = run_load(2s);
  EXPECT_LT(3 * batch_count, commit_count);
  EXPECT_GT(5 * batch_count, commit_count);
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

TEST_F(PacingTest, DistantVotersAreReplacedAsPromptWriters) {
  cluster.get_network().filter = [&](HostId from, const RaftMessage& /*message*/) {
    return from != cluster.leader && from <= cluster.followers[20] ? 300ms : Duration();
  };
  run_load(1s);
  EXPECT_GT(run_load(2s), 180U);
}

TEST_F(PacingTest, LossOfPromptWritersEndsTheWriteDelay) {
  run_load(100ms);
  cluster.crash_hosts({cluster.followers.begin(), cluster.followers.begin() + 40});
  cluster.advance_time(40ms);
  EXPECT_EQ(leader.get_commit_index(), leader.get_last_index());
}

TEST_F(PacingTest, FollowerCanEndItsWriteDelay) {
  run_load(100ms);
  const auto has_committed = [&](HostId host) {
    return cluster.get_node(host).get_commit_index() == leader.get_last_index();
  };
  ASSERT_TRUE(
      cluster.run_until([&] { return std::ranges::all_of(cluster.voters, has_committed); }, 1s));
  const auto is_current = [&](HostId host) {
    return cluster.get_node(host).get_durable_index() == leader.get_last_index();
  };
  EXPECT_FALSE(std::ranges::all_of(cluster.followers, is_current));
  for (const HostId host : cluster.followers) {
    cluster.get_node(host).end_write_delay();
    cluster.schedule_output(host);
  }
  cluster.advance_time(21ms);
  EXPECT_TRUE(std::ranges::all_of(cluster.followers, is_current));
}

TEST(LargePacingTest, FirstRoundAfterAPausePostponesTheWritesBeyondTheReserve) {
  ElectedCluster cluster({.voter_count = 301});
  const RaftNode& leader = cluster.get_node(cluster.leader);
  const auto count_current_disks = [&] {
    return std::ranges::count_if(cluster.voters, [&](HostId host) {
      return cluster.get_node(host).get_durable_index() == leader.get_last_index();
    });
  };
  cluster.advance_time(2s);
  ASSERT_TRUE(cluster.propose_entry(cluster.leader));
  cluster.advance_time(50ms);
  EXPECT_EQ(leader.get_commit_index(), leader.get_last_index());
  EXPECT_EQ(count_current_disks(), 151 + 64);
  cluster.advance_time(500ms);
  EXPECT_EQ(count_current_disks(), 301);
}

TEST_F(PacingTest, StalledDisksAreReplacedAsPromptWriters) {
  for (std::size_t index = 0; index < 20; ++index) {
    cluster.get_host(cluster.followers[index]).fsync_time = 60s;
  }
  run_load(100ms);
  EXPECT_GT(run_load(2s), 180U);
}

}  // namespace
}  // namespace qfence

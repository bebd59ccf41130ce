#include "unit/raft/raft_fixture.h"
#include "unit/raft/scoped_mutant.h"

namespace qfence {
namespace {

void drop_messages(RaftCluster& cluster, const std::function<bool(HostId, HostId)>& predicate) {
  cluster.get_network().filter = [predicate](HostId from, const RaftMessage& message) {
    return predicate(from, message.to) ? std::nullopt : std::optional(Duration());
  };
}

class ElectionSizeTest : public testing::TestWithParam<std::size_t> {};

TEST_P(ElectionSizeTest, ElectsInOneRoundAfterLosingLeaderAndQuarter) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    ElectedCluster cluster({.voter_count = GetParam(), .seed = seed});
    EXPECT_EQ(cluster.term, Term(2));
    HostList lost_hosts{cluster.leader};
    std::ranges::sample(cluster.followers, std::back_inserter(lost_hosts),
                        std::ssize(cluster.followers) / 4, std::mt19937_64(seed));
    cluster.crash_hosts(lost_hosts);
    cluster.get_traffic() = {};

    const HostId leader = cluster.wait_for_convergence(cluster.list_voters_except(lost_hosts), 2s);
    ASSERT_TRUE(leader.is_set());
    EXPECT_EQ(cluster.get_node(leader).get_term(), Term(3));
    EXPECT_LE(cluster.get_traffic().candidates.size(), 2U);
  }
}

INSTANTIATE_TEST_SUITE_P(VoterCounts, ElectionSizeTest, testing::Values(3, 5, 81, 1000));

TEST(ElectionTest, SendOnlyAndReceiveOnlyFollowersCauseNoElection) {
  ElectedCluster cluster({.voter_count = 5});
  drop_messages(cluster, [&](HostId from, HostId to) {
    return to == cluster.followers[0] || from == cluster.followers[1];
  });
  cluster.advance_time(60s);
  EXPECT_TRUE(cluster.commit_entry(cluster.leader));
  cluster.heal_network();
  EXPECT_EQ(cluster.wait_for_convergence(cluster.voters), cluster.leader);
  EXPECT_EQ(cluster.get_node(cluster.leader).get_term(), cluster.term);
}

TEST(ElectionTest, SendOnlyLeaderIsReplacedDespiteSendOnlyCandidate) {
  for (std::size_t index = 0; index < 4; ++index) {
    ElectedCluster cluster({.voter_count = 5});
    const HostList send_only_hosts{cluster.leader, cluster.followers[index]};
    drop_messages(cluster,
                  [&](HostId, HostId to) { return std::ranges::count(send_only_hosts, to) != 0; });
    EXPECT_TRUE(
        cluster.wait_for_convergence(cluster.list_voters_except(send_only_hosts), 4s).is_set());
    EXPECT_FALSE(cluster.get_node(cluster.leader).is_leader());
  }
}

TEST(ElectionTest, IsolatedLeaderRefusesProposals) {
  ElectedCluster cluster({.voter_count = 5});
  cluster.partition_hosts({{cluster.leader, cluster.followers[0]}});
  cluster.advance_time(1500ms);
  EXPECT_EQ(cluster.propose_entry(cluster.leader).error().code, ErrorCode::kNoQuorum);
  cluster.advance_time(1s);
  EXPECT_FALSE(cluster.get_node(cluster.followers[0]).get_leader().is_set());
}

TEST(ElectionTest, ElectsAndCommitsUnderFiveSecondDelayWithLoss) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    ElectedCluster cluster({.voter_count = seed % 3 == 0 ? 81U : 5U, .seed = seed});
    cluster.get_network() = {.delay = 5s, .jitter = 200ms, .loss_percent = 30};
    cluster.crash_hosts({cluster.leader});
    const HostId leader = cluster.wait_for_convergence(cluster.followers, 60s);
    ASSERT_TRUE(leader.is_set());
    EXPECT_TRUE(cluster.commit_entry(leader, 13s));
  }
}

TEST(ElectionTest, TimeoutsShrinkWhenDelayEndsAndLeaderDies) {
  ElectedCluster cluster({.voter_count = 9});
  cluster.get_network().delay = 5s;
  cluster.advance_time(60s);
  const HostId leader = cluster.find_leader(cluster.voters);
  EXPECT_GT(cluster.get_node(leader).get_election_timeout(), 20s);
  cluster.heal_network();
  cluster.crash_hosts({leader});
  // Heartbeats that are in flight arrive for 5 s.
  EXPECT_TRUE(cluster.wait_for_convergence(cluster.list_voters_except({leader}), 8s).is_set());
}

TEST(ElectionTest, MinorityOfLargeClusterSendsFewRequests) {
  ElectedCluster cluster({.voter_count = 1000});
  cluster.crash_hosts(cluster.list_voters_except(
      HostList(cluster.followers.begin(), cluster.followers.begin() + 250)));
  cluster.get_traffic() = {};
  cluster.advance_time(20s);
  EXPECT_LT(cluster.get_traffic().message_count / 20, 5000U);
  EXPECT_LT(cluster.get_traffic().candidates.size(), 10U);
}

TEST(ElectionTest, ElectionsEndAlthoughEachNewLeaderStalls) {
  ElectedCluster cluster({.voter_count = 500});
  std::map<std::uint64_t, MonotonicTime> election_times;
  cluster.get_network().filter = [&](HostId, const RaftMessage& sent) -> std::optional<Duration> {
    if (!sent.message.has_append_request()) {
      return 0s;
    }
    const MonotonicTime now = cluster.get_time();
    const Duration term_age = now - election_times.emplace(sent.message.term(), now).first->second;
    return term_age < 3s ? std::nullopt : std::optional(Duration());
  };
  cluster.crash_hosts({cluster.leader});
  EXPECT_TRUE(cluster.wait_for_convergence(cluster.followers, 15s).is_set());
}

TEST(ElectionTest, ElectsWhenEveryFsyncExceedsElectionTimeout) {
  ElectedCluster cluster({.voter_count = 5});
  for (const HostId host : cluster.voters) {
    cluster.get_host(host).fsync_time = 5s;
  }
  cluster.crash_hosts({cluster.leader});
  EXPECT_TRUE(cluster.wait_for_convergence(cluster.followers, 15s).is_set());
}

// Only a bare majority survives, without the leader. Each write of one survivor takes 2 s.
std::int64_t measure_election_with_slow_disk_ms(std::size_t voter_count, std::uint64_t seed) {
  ElectedCluster cluster({.voter_count = voter_count, .seed = seed});
  HostList survivors = cluster.followers;
  survivors.resize(voter_count / 2 + 1);
  cluster.get_host(survivors[seed % survivors.size()]).fsync_time = 2s;
  cluster.crash_hosts(cluster.list_voters_except(survivors));
  const MonotonicTime crash_time = cluster.get_time();
  cluster.run_until([&] { return cluster.find_leader(survivors).is_set(); }, 1min);
  return to_milliseconds(cluster.get_time() - crash_time);
}

TEST(ElectionTest, BareMajorityWithOneSlowDiskElectsAfterOneOfItsWrites) {
  for (const std::size_t voter_count : {3, 5, 21}) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
      EXPECT_LT(measure_election_with_slow_disk_ms(voter_count, seed), 3500)
          << "voter_count=" << voter_count << " seed=" << seed;
    }
  }
  const ScopedMutant mutant("raft_election_ignores_pending_vote");
  EXPECT_GE(measure_election_with_slow_disk_ms(5, 1), 60'000);
}

TEST(ElectionTest, TransfersLeadershipWithoutTimeout) {
  ElectedCluster cluster({.voter_count = 5});
  const HostId target = cluster.followers[2];
  ASSERT_TRUE(cluster.propose_entry(cluster.leader));
  ASSERT_TRUE(cluster.get_node(cluster.leader).transfer_leadership({target}, cluster.get_time()));
  EXPECT_FALSE(cluster.propose_entry(cluster.leader));
  EXPECT_EQ(cluster.wait_for_convergence(cluster.voters, 50ms), target);
}

TEST(ElectionTest, AcceptsProposalsAgainAfterFailedTransfer) {
  ElectedCluster cluster({});
  const HostId target = cluster.followers[0];
  cluster.crash_hosts({target});
  ASSERT_TRUE(cluster.get_node(cluster.leader).transfer_leadership({target}, cluster.get_time()));
  cluster.advance_time(1500ms);
  EXPECT_TRUE(cluster.commit_entry(cluster.leader));
  EXPECT_FALSE(cluster.get_node(cluster.leader).transfer_leadership({target}, cluster.get_time()));
}

}  // namespace
}  // namespace qfence

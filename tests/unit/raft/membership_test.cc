#include "unit/raft/raft_fixture.h"

namespace qfence {
namespace {

TEST(MembershipTest, GrowsFromOneVoterWhenEachJoinerStartsAfterItsAddition) {
  ElectedCluster cluster({.voter_count = 1, .spare_count = 4});
  HostList voters = cluster.voters;
  while (voters.size() < 5) {
    voters.push_back(voters.back().get_next());
    const LogIndex index = cluster.propose_voters(cluster.leader, voters).value();
    cluster.advance_time(5s);
    EXPECT_EQ(cluster.get_host(cluster.leader).applied_index, index);
    cluster.start_hosts(voters);
    ASSERT_EQ(cluster.wait_for_convergence(voters), cluster.leader);
  }
  EXPECT_EQ(cluster.get_node(voters.back()).get_committed_configuration().configuration,
            (Configuration{.voters = voters, .application_value = 8000, .generation = 5}));
}

TEST(MembershipTest, FourthVoterJoinsAlthoughOneOfThreeHasJustCrashed) {
  ElectedCluster cluster({.spare_count = 1});
  cluster.crash_hosts({cluster.followers[0]});
  const LogIndex index =
      cluster.propose_voters(cluster.leader, {HostId(1), HostId(2), HostId(3), HostId(4)}).value();
  cluster.advance_time(10ms);
  EXPECT_EQ(cluster.get_host(cluster.leader).applied_index, index);
  cluster.advance_time(5s);
  const HostList running_hosts{cluster.leader, cluster.followers[1], HostId(4)};
  cluster.start_hosts(running_hosts);
  EXPECT_EQ(cluster.wait_for_convergence(running_hosts), cluster.leader);
}

TEST(MembershipTest, JoinerWithAnIntactDiskCompletesABareMajority) {
  ElectedCluster cluster({.voter_count = 7, .spare_count = 1});
  const HostList crashed_hosts(cluster.followers.begin(), cluster.followers.begin() + 3);
  cluster.crash_hosts(crashed_hosts);
  HostList voters = cluster.voters;
  HostList running_hosts = cluster.list_voters_except(crashed_hosts);
  running_hosts.push_back(voters.emplace_back(8));
  ASSERT_TRUE(cluster.propose_voters(cluster.leader, voters));
  cluster.reboot_hosts({voters.back()},
                       StoredState{{.write_sequence = 1, .trust = DiskTrust::kUnverified}});
  EXPECT_EQ(cluster.wait_for_convergence(running_hosts), cluster.leader);
}

TEST(MembershipTest, RefusesUnsafeChanges) {
  ElectedCluster cluster({.spare_count = 2});
  const auto get_error_code = [&](const HostList& voters) {
    return cluster.propose_voters(cluster.leader, voters).error().code;
  };
  EXPECT_EQ(get_error_code({cluster.leader}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(cluster.followers), ErrorCode::kInvalidArgument);
  cluster.crash_hosts({cluster.followers[0]});
  cluster.advance_time(2s);
  EXPECT_EQ(get_error_code({cluster.leader, cluster.followers[0]}), ErrorCode::kConflict);
  ASSERT_TRUE(cluster.propose_voters(cluster.leader, {cluster.leader, cluster.followers[1]}));
  EXPECT_EQ(get_error_code({cluster.leader}), ErrorCode::kConflict);
}

TEST(MembershipTest, RemovedHostCausesNoElection) {
  ElectedCluster cluster({.voter_count = 4});
  const HostList remaining_voters = cluster.list_voters_except({cluster.followers[0]});
  ASSERT_TRUE(cluster.propose_voters(cluster.leader, remaining_voters));
  cluster.advance_time(30s);
  EXPECT_EQ(cluster.get_node(cluster.leader).get_term(), cluster.term);
  cluster.reboot_hosts(cluster.voters);
  EXPECT_TRUE(cluster.wait_for_convergence(remaining_voters, 2s).is_set());
}

TEST(MembershipTest, JoinerWithOldMemberListThatDiesRepeatedlyCausesNoElection) {
  ElectedCluster cluster({.spare_count = 1});
  const HostId joiner(4);
  const StoredState old_disk = make_founding_state({{HostId(1), HostId(2)}, 8000}, "0");
  HostList voters = cluster.voters;
  voters.push_back(joiner);
  ASSERT_TRUE(cluster.propose_voters(cluster.leader, voters));
  for (int attempt = 0; attempt < 40; ++attempt) {
    cluster.reboot_hosts({joiner}, attempt % 2 == 0 ? old_disk : StoredState());
    ASSERT_TRUE(cluster.propose_entry(cluster.leader));
    cluster.advance_time(attempt * 150us);
    cluster.crash_hosts({joiner});
    ASSERT_TRUE(cluster.commit_entry(cluster.leader, 10ms));
  }
  cluster.start_hosts({joiner});
  EXPECT_EQ(cluster.wait_for_convergence(voters), cluster.leader);
  EXPECT_EQ(cluster.get_node(joiner).get_term(), cluster.term);
}

TEST(MembershipTest, AbsentJoinerDoesNotCompleteColdQuorumWithStaleDisk) {
  ElectedCluster cluster({.spare_count = 1});
  const StoredState stale_disk = cluster.get_host(cluster.followers[0]).disk;
  cluster.partition_hosts({{cluster.leader}, cluster.followers});
  const LogIndex index =
      cluster.propose_voters(cluster.leader, {HostId(1), HostId(2), HostId(3), HostId(4)}).value();
  ASSERT_TRUE(cluster.commit_entry(cluster.wait_for_convergence(cluster.followers)));
  cluster.crash_hosts(cluster.followers);
  cluster.advance_time(10ms);
  cluster.heal_network();
  cluster.reboot_hosts({cluster.followers[0]}, stale_disk);
  cluster.advance_time(10s);
  EXPECT_LT(cluster.get_host(cluster.leader).applied_index, index);
}

TEST(MembershipTest, ExpectedStallDoesNotMakeADeadVoterCountForAChange) {
  RaftCluster cluster({.voter_count = 3});
  const HostId leader = cluster.wait_for_convergence(cluster.list_voters());
  const HostList followers = cluster.list_voters_except({leader});
  cluster.crash_hosts({followers[0]});
  cluster.advance_time(5s);
  cluster.get_node(leader).set_expected_stall(10s);
  EXPECT_FALSE(cluster.propose_voters(leader, cluster.list_voters_except({followers[1]})));
}

}  // namespace
}  // namespace qfence

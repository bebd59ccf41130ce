// Open bugs of restarted voters. A RaftCluster, unlike an ElectedCluster, permits a violation.

#include "unit/known_issues/known_issue.h"
#include "unit/raft/raft_cluster.h"

namespace qfence {
namespace {

// After a power loss of all voters, starts `hosts`, some of them with `disks`. Returns whether
// they keep every committed entry, which they also do by electing nobody.
bool keeps_entries_in_cold_start(RaftCluster& cluster, const HostList& hosts,
                                 const std::map<HostId, StoredState>& disks) {
  cluster.crash_hosts(cluster.list_voters());
  cluster.advance_time(1s);
  EXPECT_EQ(cluster.get_violation(), "");
  for (const auto& [host, disk] : disks) {
    cluster.reboot_hosts({host}, disk);
  }
  cluster.start_hosts(hosts);
  cluster.advance_time(60s);
  return cluster.get_violation().empty();
}

// Four voters, of which followers[1] fails just as followers[2] is removed.
class RemovalKnownIssueTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.crash_hosts({followers[1]});
    ASSERT_TRUE(cluster.propose_voters(leader, cluster.list_voters_except({followers[2]})));
    ASSERT_TRUE(cluster.commit_entry(leader));
  }

  RaftCluster cluster{{.voter_count = 4}};
  const HostId leader = cluster.wait_for_convergence(cluster.list_voters());
  const HostList followers = cluster.list_voters_except({leader});
  StoredState old_disk = cluster.get_host(followers[0]).disk;
};

TEST_F(RemovalKnownIssueTest, UndetectedRollbackOfOneVoterLosesNoEntry) {
  CHECK_KNOWN_ISSUE(keeps_entries_in_cold_start(cluster, followers, {{followers[0], old_disk}}),
                    "a voter whose file system was rolled back counts as intact");
}

TEST_F(RemovalKnownIssueTest, CopiesOnEveryVoterThatCommittedTheRemovalLoseNoEntry) {
  old_disk.is_copy = true;
  CHECK_KNOWN_ISSUE(keeps_entries_in_cold_start(cluster, cluster.list_voters(),
                                                {{leader, old_disk}, {followers[0], old_disk}}),
                    "copies and a removed host start the configuration from before the removal");
}

TEST(QuorumKnownIssueTest, MajorityElectsALeaderAfterAPowerLoss) {
  RaftCluster cluster({});
  ASSERT_TRUE(cluster.commit_entry(cluster.wait_for_convergence(cluster.list_voters())));
  const HostList majority = cluster.list_voters_except({HostId(1)});
  ASSERT_TRUE(keeps_entries_in_cold_start(cluster, majority, {}));
  CHECK_KNOWN_ISSUE(cluster.find_leader(majority).is_set(),
                    "a bare majority of rebooted voters waits for `accept-bare-majority`");
}

TEST(QuorumKnownIssueTest, AllVotersElectALeaderAfterAPowerLossDuringARemoval) {
  RaftCluster cluster({.voter_count = 3});
  const HostId leader = cluster.wait_for_convergence(cluster.list_voters());
  const HostList followers = cluster.list_voters_except({leader});
  cluster.get_network().filter = [&](HostId from, const RaftMessage&) {
    return from == leader ? std::optional(Duration()) : std::nullopt;
  };
  ASSERT_TRUE(cluster.propose_voters(leader, cluster.list_voters_except({followers[1]})));
  cluster.advance_time(100ms);
  cluster.heal_network();
  ASSERT_TRUE(keeps_entries_in_cold_start(cluster, cluster.list_voters(), {}));
  CHECK_KNOWN_ISSUE(cluster.find_leader(cluster.list_voters()).is_set(),
                    "a voter whose removal is uncommitted counts toward no cold start");
}

}  // namespace
}  // namespace qfence

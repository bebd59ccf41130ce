#include <gmock/gmock.h>

#include "unit/node/running_cluster.h"

namespace qfence {

TEST(MembershipTest, HostWithAnOldMemberListDiesMidJoinRepeatedly) {
  RunningCluster cluster;
  const HostId joiner(5);
  cluster.get_host(joiner).cut_power();
  const StoredState old_disk = cluster.get_host(joiner).get_daemon().get_disk();
  for (const HostId host : make_host_range(6, 7)) {
    cluster.advance_time(5s);
    cluster.add_host(HostId(1), host);
  }
  for (Duration uptime = 1ms; uptime < 10s; uptime = uptime * 3 / 2) {
    cluster.get_host(joiner).start_processes();
    cluster.advance_time(uptime);
    cluster.get_host(joiner).cut_power();
    cluster.get_host(joiner).get_daemon().get_disk() = old_disk;
  }
  cluster.get_host(joiner).start_processes();
  cluster.advance_time(20s);

  EXPECT_EQ(cluster.get_host_record(joiner).state, HostState::kOnline);
  EXPECT_THAT(cluster.list_interrupted_hosts(), testing::ElementsAre(joiner));
  EXPECT_EQ(find_unsettled_vm(cluster), "");
}

TEST(MembershipTest, HostsThatMissedChangesCannotRenewEachOther) {
  RunningCluster cluster({.host_count = 3});
  const std::vector<HostId> stale_hosts = cluster.isolate_hosts_that_missed_changes();
  cluster.advance_time(30s);

  for (const HostId host : stale_hosts) {
    EXPECT_EQ(cluster.get_host_record(host).state, HostState::kFenced);
  }
  EXPECT_EQ(cluster.list_interrupted_hosts(), stale_hosts);
  EXPECT_EQ(find_unsettled_vm(cluster), "");
}

TEST(MembershipTest, RefusesAVoterThatWouldLeaveNoRunningMajority) {
  RunningCluster cluster({.host_count = 3});
  cluster.get_host(cluster.find_follower()).cut_power();
  cluster.advance_time(15s);
  cluster_pb::Command command;
  *command.mutable_add_host()->mutable_host() = make_host_spec(HostId(4));

  const Status status =
      cluster.wait_for_outcome(cluster.submit_change(cluster.find_follower(1), command));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("start the missing hosts first"));
}

}  // namespace qfence

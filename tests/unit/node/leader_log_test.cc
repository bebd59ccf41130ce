#include "core/leader/leader_log.h"

#include <gtest/gtest.h>

#include "core/leader/request_queue.h"

namespace qfence {
namespace {

// A sole voter that leads, at cluster time 1,000 ms.
class LeaderLogTest : public testing::Test {
 protected:
  LeaderLogTest() { run_raft(); }

  void run_raft() {
    for (int step = 0; step < 50; ++step) {
      times.now += 100ms;
      if (const RaftOutput output = raft.take_output(times.now); output.write) {
        raft.handle_persisted(output.write->sequence, times.now);
      }
    }
  }

  LogIndex append_entry(LeaderLog& log) {
    log.append_commands({}, times);
    return raft.get_last_index();
  }

  LeaderTimes times{.cluster_time_ms = 1000};
  RaftNode raft{{.self = HostId(1)},
                make_founding_state({.voters = {HostId(1)}, .lease_ms = 8000}, ""),
                std::nullopt,
                times.now};
};

TEST_F(LeaderLogTest, StoresDelayedEntriesAtOnceAndCommitsEachAtItsTime) {
  LeaderLog log(raft, {});
  const LogIndex undelayed_index = append_entry(log);
  log.delay_commits_until(1200);
  append_entry(log);
  const LogIndex following_index = append_entry(log);
  log.delay_commits_until(1300);
  const LogIndex last_index = append_entry(log);

  for (const auto& [cluster_time_ms, expected_index] :
       {std::pair{1199, undelayed_index}, {1200, following_index}, {1300, last_index}}) {
    log.release_commits(cluster_time_ms);
    run_raft();
    EXPECT_EQ(raft.get_durable_index(), last_index);
    EXPECT_EQ(raft.get_commit_index(), expected_index);
  }
}

TEST_F(LeaderLogTest, NextLeaderWaitsForTheDelayOfAnUncommittedEntry) {
  LeaderLog log(raft, {});
  log.delay_commits_until(1400);
  const LogIndex index = append_entry(log);
  raft.set_commit_limit(std::nullopt);

  LeaderLog next_log(raft, {});
  EXPECT_EQ(next_log.get_initial_time_ms(), 1000);
  next_log.release_commits(1399);
  run_raft();
  EXPECT_LT(raft.get_commit_index(), index);
  next_log.release_commits(1400);
  run_raft();
  EXPECT_EQ(raft.get_commit_index(), index);
}

TEST_F(LeaderLogTest, IdleLeaderKeepsARequestIdOnlyUntilItsExpiry) {
  LeaderLog log(raft, {});
  RequestQueue queue(HostId(1), raft);
  node_pb::Proposal proposal;
  proposal.set_expiry_cluster_time_ms(9000);
  proposal.mutable_entry()->set_request_id(1);
  proposal.mutable_entry()->add_commands()->mutable_relocate_vm()->set_vm("db");
  const LogIndex request_index = raft.get_last_index().get_next();
  queue.add_request(HostId(1), proposal, times.cluster_time_ms);
  queue.append_requests(log, {}, times);

  for (const auto& [cluster_time_ms, expected_count] : {std::pair{9000, 1U}, {9001, 0U}}) {
    times.cluster_time_ms = cluster_time_ms;
    queue.append_requests(log, {}, times);
    EXPECT_EQ(queue.count_seen_requests(), expected_count);

    queue.add_request(HostId(1), proposal, cluster_time_ms);
    queue.append_requests(log, {}, times);
    EXPECT_EQ(raft.get_last_index(), request_index) << "cluster_time_ms=" << cluster_time_ms;
  }
}

TEST(LeaderTimesTest, RoundsALocalTimeUp) {
  const LeaderTimes times{.now = MonotonicTime(5900us), .cluster_time_ms = 1000};
  EXPECT_EQ(times.to_cluster_time_ms(MonotonicTime(5950us)), 1001);
  EXPECT_EQ(times.to_cluster_time_ms(MonotonicTime(7001us)), 1003);
}

}  // namespace
}  // namespace qfence

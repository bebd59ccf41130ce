#include "core/leader/leader_log.h"

#include <gtest/gtest.h>

#include "core/leader/request_queue.h"

namespace qfence {
namespace {

// A sole voter that leads, at cluster time 1,000 ms.
class LeaderLogTest : public testing::Test {
 protected:
  LeaderLogTest() { run_raft(5s); }

  void run_raft(Duration duration) {
    for (const MonotonicTime end_time = times.now + duration; times.now < end_time;) {
      times.now += 1ms;
      if (const RaftOutput output = raft.take_output(times.now); output.write) {
        raft.handle_persisted(output.write->sequence, times.now);
      }
    }
  }

  LeaderTimes times{.cluster_time_ms = 1000};
  RaftNode raft{{.self = HostId(1)},
                make_founding_state({.voters = {HostId(1)}, .application_value = 8000}, ""),
                std::nullopt,
                times.now};
};

TEST_F(LeaderLogTest, WaitsForTheCommitDelayOfAnEntryOfThePreviousRelease) {
  cluster_pb::Entry entry;
  entry.set_cluster_time_ms(1400);
  entry.set_commit_delay_ms(400);
  const LogIndex index = raft.propose(entry.SerializeAsString(), times.now).value();

  const LeaderLog log(raft, {}, times.now);
  EXPECT_EQ(log.get_initial_time_ms(), 1000);
  run_raft(399ms);
  EXPECT_EQ(raft.get_durable_index(), index);
  EXPECT_LT(raft.get_commit_index(), index);
  run_raft(1s);
  EXPECT_EQ(raft.get_commit_index(), index);
}

TEST_F(LeaderLogTest, AppendsNothingThatAReplicaCannotDecode) {
  LeaderLog log(raft, {}, times.now);
  const LogIndex initial_index = raft.get_last_index();
  cluster_pb::Entry entry;
  entry.add_commands()->mutable_remove_vm()->set_vm("\xed\xa0\x80");
  EXPECT_FALSE(log.append_request(entry, times));
  EXPECT_EQ(raft.get_last_index(), initial_index);

  std::vector<cluster_pb::Command> commands(2);
  commands[0].mutable_report_instance()->set_detail("\xff");
  commands[1].mutable_report_instance()->set_detail("valid");
  log.append_commands(commands, times);
  ASSERT_TRUE(entry.ParseFromString(raft.get_entry(raft.get_last_index()).payload));
  ASSERT_EQ(entry.commands_size(), 1);
  EXPECT_EQ(entry.commands(0).report_instance().detail(), "valid");
}

TEST_F(LeaderLogTest, IdleLeaderKeepsARequestIdOnlyUntilItsExpiry) {
  LeaderLog log(raft, {}, times.now);
  BackgroundTasks tasks;
  RequestQueue queue(HostId(1), raft, tasks);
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

}  // namespace
}  // namespace qfence

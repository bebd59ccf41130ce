#include "node/controller.h"
#include "node/host_agent.h"
#include "unit/cluster/cluster_fixture.h"

namespace qfence {
namespace {

// The only host has lost its storage, and its guest without storage epochs has just crashed.
class StorageLossTest : public ClusterFixture {
 protected:
  static constexpr std::int64_t kDrainTimeMs = 10'000;

  StorageLossTest() : ClusterFixture(/*rack_count=*/1, /*hosts_per_rack=*/1) {
    start_vm("guest", "r1-h1", 512, "libvirt_xml: '<domain/>'");
    const Host& host = get_host("r1-h1");
    agent.handle_watchdog_status({WatchdogPhase::kLeased, host.join_token, host.incarnation});
    agent.handle_storage_health(false);
    execute(take_commands().at(0));
    const Vm& vm = get_vm("guest");
    agent.handle_instance_report({vm.id, vm.epoch, InstancePhase::kStopped, StopCause::kCrashed});
    EXPECT_TRUE(take_commands().empty());
  }

  std::vector<cluster_pb::Command> take_commands(Duration delay = 0s) {
    now += delay;
    return agent.take_output(get_state(), /*round_trip=*/0s, now).leader_commands;
  }

  // Returns the state of a leader that has received all `proposals` before its next entry.
  ClusterState append_proposals(const std::vector<std::vector<cluster_pb::Command>>& proposals) {
    RaftNode raft({.self = HostId(1)}, make_founding_state(make_configuration(get_state()), ""),
                  std::nullopt, now);
    while (raft.get_commit_index() < get_state().get_revision()) {
      now += 100ms;
      if (raft.can_propose() && raft.get_last_index() < get_state().get_revision()) {
        EXPECT_TRUE(raft.propose("", now));
      }
      if (const RaftOutput output = raft.take_output(now); output.write) {
        raft.handle_persisted(output.write->sequence, now);
      }
    }
    Controller controller(HostId(1), raft, get_state());
    for (const std::vector<cluster_pb::Command>& commands : proposals) {
      node_pb::Proposal proposal;
      proposal.set_term(raft.get_term().get_value());
      proposal.set_expiry_cluster_time_ms(INT64_MAX);
      proposal.mutable_entry()->mutable_commands()->Add(commands.begin(), commands.end());
      controller.handle_proposal(HostId(1), proposal, get_time_ms());
    }
    controller.append_entries(get_state(), std::make_shared<LeaseReport>(),
                              {.now = now, .cluster_time_ms = get_time_ms()});
    return controller.get_log().get_state();
  }

  std::int64_t get_remaining_drain_ms(const ClusterState& state) const {
    return state.find_vm(get_vm("guest").id)->io_drain_end_ms - get_time_ms();
  }

  HostAgent agent{HostId(1)};
  MonotonicTime now{1h};
};

TEST_F(StorageLossTest, HostWaitsForTheMarginAndClusterForTheDrainTime) {
  EXPECT_TRUE(take_commands(499ms).empty());
  EXPECT_EQ(get_remaining_drain_ms(append_proposals({take_commands(1ms)})), kDrainTimeMs);
}

TEST_F(StorageLossTest, HostWaitsForTheDrainTimeIfTheStorageReturnsBeforeItsReport) {
  agent.handle_storage_health(true);
  const std::vector<cluster_pb::Command> commands = take_commands(500ms);
  ASSERT_EQ(commands.size(), 1U);
  execute(commands[0]);
  EXPECT_TRUE(take_commands(9999ms).empty());
  EXPECT_TRUE(take_commands(1ms).at(0).has_report_instance());
}

TEST_F(StorageLossTest, DelayedReportOfRestoredStorageDoesNotCancelTheDrainTime) {
  agent.handle_storage_health(true);
  const std::vector<cluster_pb::Command> delayed_commands = take_commands();
  agent.handle_storage_health(false);
  EXPECT_EQ(get_remaining_drain_ms(append_proposals({delayed_commands, take_commands(500ms)})),
            kDrainTimeMs);
}

}  // namespace
}  // namespace qfence

#include <gmock/gmock.h>

#include <random>

#include "cluster_model/command_builders.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

class VoterChangeTest : public testing::TestWithParam<bool> {
 protected:
  void start_cluster(std::size_t host_count) {
    cluster.emplace(
        SimulationOptions{.host_count = host_count, .uses_aggregated_rounds = GetParam()});
    leader = cluster->find_leader();
  }

  Status submit_command(const cluster_pb::Command& command) {
    return cluster->wait_for_outcome(cluster->submit_change(leader, command));
  }

  Status submit_for_host(std::string_view operation, HostId host) {
    return submit_command(
        parse_command(fmt::format("{} {{ host: '{}' }}", operation, make_host_spec(host).name())));
  }

  Status submit_addition(HostId host) {
    cluster_pb::Command command;
    *command.mutable_add_host()->mutable_host() = make_host_spec(host);
    return submit_command(command);
  }

  void retire_host(HostId host) {
    for (const char* operation : {"drain_host", "retire_host"}) {
      ASSERT_TRUE(submit_for_host(operation, host));
      cluster->advance_time(20s);
    }
  }

  void cut_paths(HostId host, const std::vector<HostId>& peers) {
    cluster->get_environment().network.add_fault(
        {.hosts = make_host_set({host}), .peers = make_host_set(peers)});
    cluster->advance_time(12s);
    leader = cluster->find_leader();
  }

  static void expect_refusal(const Status& status, const std::string& text) {
    ASSERT_FALSE(status);
    EXPECT_THAT(status.error().message, testing::HasSubstr(text));
  }

  std::optional<RunningCluster> cluster;
  HostId leader;
};

TEST_P(VoterChangeTest, OnlyRelayIsRemovedOnlyAfterTheRepair) {
  start_cluster(3);
  const HostId relay = cluster->find_follower(0);
  const HostId follower = cluster->find_follower(1);
  retire_host(relay);
  cut_paths(leader, {follower});
  expect_refusal(submit_for_host("remove_host", relay), "reaches only 1");
  cluster->advance_time(30s);
  ASSERT_EQ(cluster->list_interrupted_hosts(), std::vector{relay});

  cluster->get_environment().network.remove_faults();
  cluster->advance_time(3s);
  EXPECT_TRUE(submit_for_host("remove_host", relay));
}

TEST_P(VoterChangeTest, NoChangeCostsAFollowerItsMajority) {
  start_cluster(5);
  const HostId neighbor = cluster->find_follower(0);
  retire_host(neighbor);
  cut_paths(cluster->find_follower(1), {cluster->find_follower(2), cluster->find_follower(3)});
  if (GetParam()) {  // The follower reaches the other voters through its collector.
    EXPECT_TRUE(submit_for_host("remove_host", neighbor));
  } else {
    expect_refusal(submit_for_host("remove_host", neighbor), "reaches only 2");
    expect_refusal(submit_addition(HostId(6)), "reaches only 3");
  }
  cluster->advance_time(30s);
  EXPECT_EQ(cluster->list_interrupted_hosts(), std::vector{neighbor});
}

TEST_P(VoterChangeTest, BareMajorityRemovesAFailedHostAtOnce) {
  start_cluster(5);
  const HostId failed_host = cluster->find_follower(0);
  cluster->get_host(cluster->find_follower(1)).cut_power();
  cluster->get_host(failed_host).cut_power();
  cluster->advance_time(30s);
  const TrueTime start_time = cluster->get_time();
  EXPECT_TRUE(submit_for_host("remove_host", failed_host));
  EXPECT_LT(cluster->get_time() - start_time, 500ms);
}

TEST_P(VoterChangeTest, NewLeaderAwaitsASlowFollowerBeforeItRefusesARemoval) {
  start_cluster(4);
  const HostId removed_host = leader;
  retire_host(removed_host);
  ASSERT_EQ(cluster->find_leader(), removed_host);
  cluster->get_environment().network.add_fault(
      {.hosts = make_host_set({cluster->find_follower(2)}), .loss_percent = 0, .delay = 100ms});
  cluster->advance_time(3s);
  leader = cluster->find_follower(0);  // The removed host never learns the outcome.
  const Status status = submit_for_host("remove_host", removed_host);
  EXPECT_TRUE(status) << status.error().message;
}

TEST_P(VoterChangeTest, ChangeIsRefusedIfAFollowerHasJustMissedAnEntry) {
  start_cluster(4);
  const HostId follower = cluster->find_follower(0);
  Environment& environment = cluster->get_environment();
  environment.observe_message = [&](HostId from, const PeerMessage& message) {
    environment.network.remove_faults();
    if (message.to == follower && message.bytes.size() > 500) {  // As with a wrong MTU.
      environment.network.add_fault({.hosts = make_host_set({from}),
                                     .peers = make_host_set({follower}),
                                     .end_time = cluster->get_time() + 1ns});
    }
  };
  cluster_pb::Command command;
  std::mt19937_64 generator;  // Compressed, the entry must be too large for a heartbeat.
  for (int index = 0; index < 100; ++index) {
    cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
        make_vm_spec(fmt::format("guest-{}", index), 64);
    std::string digits(1500, '0');
    std::ranges::generate(digits, [&] { return static_cast<char>('0' + generator() % 10); });
    spec.set_libvirt_xml("<domain><description>" + digits + "</description></domain>");
    spec.set_enabled(false);
  }
  ASSERT_TRUE(submit_command(command));
  expect_refusal(submit_addition(HostId(5)), "has received no entry");
  cluster->advance_time(30s);
  EXPECT_THAT(cluster->list_interrupted_hosts(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(UsesAggregatedRounds, VoterChangeTest, testing::Bool());

}  // namespace
}  // namespace qfence

#include <gmock/gmock.h>

#include "cluster_model/command_builders.h"
#include "core/watchdog/watchdog_core.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

// In one step, the leader gets the second request and the report that the 16 s leases have expired.
TEST(LeaseDecreaseTest, SecondDecreaseKeepsTheRecordOfLeasesThatStillRun) {
  RunningCluster cluster({.host_count = 3, .lease = 16s});
  cluster.commit_change(HostId(1), parse_command("set_lease { lease_ms: 12000 }"));
  cluster.advance_time(16400ms);
  SimulatedDaemon& leader = cluster.get_host(cluster.find_leader()).get_daemon();
  leader.run_on_node([&](Node& node, MonotonicTime now) {
    const auto report = std::make_shared<LeaseReport>(leader.get_lease_report());
    report->sole_lease_generation =
        node.get_raft().get_latest_configuration().configuration.generation;
    node.handle_lease_report(report);
    node_pb::Envelope envelope;
    node_pb::Proposal& proposal = *envelope.mutable_proposal();
    proposal.set_term(node.get_raft().get_term().get_value());
    proposal.set_expiry_cluster_time_ms(INT64_MAX);
    *proposal.mutable_entry()->add_commands() = parse_command("set_lease { lease_ms: 4000 }");
    node.handle_message(cluster.find_follower(), envelope.SerializeAsString(), now);
  });
  cluster.advance_time(2s);
  EXPECT_EQ(cluster.get_state().get_settings().lease_ms(), 4000U);
  EXPECT_GE(cluster.get_state().get_data().metadata->longest_lease_ms, 12000U);
  cluster.advance_time(20s);
  EXPECT_EQ(cluster.get_state().get_data().metadata->longest_lease_ms, 4000U);
}

void install_slow_device(RunningCluster& cluster, HostId id, Duration min_lease) {
  SimulatedHost& host = cluster.get_host(id);
  host.cut_power();
  host.get_daemon().set_min_lease(min_lease);
  host.start_processes();
  cluster.advance_time(20s);
}

TEST(LeaseDecreaseTest, IsRefusedBelowTheMinimumOfAnyDeviceAlsoByANewLeader) {
  for (const bool uses_aggregated_rounds : {false, true}) {
    RunningCluster cluster({.host_count = 9, .uses_aggregated_rounds = uses_aggregated_rounds});
    const HostId host = cluster.find_follower();
    install_slow_device(cluster, host, 6s);
    cluster.get_host(cluster.find_leader()).get_daemon().pause_node_thread(2s);
    const Status status = cluster.wait_for_outcome(
        cluster.submit_change(host, parse_command("set_lease { lease_ms: 5999 }")));
    ASSERT_FALSE(status);
    EXPECT_THAT(status.error().message, testing::HasSubstr("needs at least 6000"));
    cluster.commit_change(host, parse_command("set_lease { lease_ms: 6000 }"));
  }
}

TEST(MinimumLeaseTest, HostJoinsOnlyOnceTheLeaseSuitsItsDevice) {
  RunningCluster cluster;
  const HostId host = cluster.find_follower();
  install_slow_device(cluster, host, 12s);
  EXPECT_EQ(cluster.get_host_record(host).state, HostState::kFenced);
  cluster.commit_change(host, parse_command("set_lease { lease_ms: 12000 }"));
  cluster.advance_time(3s);
  EXPECT_EQ(cluster.get_host_record(host).state, HostState::kOnline);
}

bool does_watchdog_accept_lease(const WatchdogCoreConfig& config, Duration lease) {
  const MonotonicTime now(1h);
  WatchdogCore core(config);
  core.handle_earlier_instances_gone();
  std::ignore = core.take_output(now);
  core.handle_policy({core.get_status().join_token, Incarnation(1)}, now);
  core.handle_extension({Incarnation(1), now + lease, derive_lease_timers(lease).stop_budget}, now);
  return !core.take_output(now).extensions.empty();
}

TEST(MinimumLeaseTest, MatchesTheWatchdogsOwnRule) {
  for (Duration extra_budget = 1500ms; extra_budget < 40s; extra_budget += 1s) {
    for (const Duration latency : {extra_budget, 2 * extra_budget - 500ms}) {
      const WatchdogCoreConfig config{1, latency, extra_budget, 2500ms};
      const Duration lease = derive_min_lease(latency, extra_budget, config.min_stop_budget);
      EXPECT_TRUE(does_watchdog_accept_lease(config, lease));
      EXPECT_FALSE(does_watchdog_accept_lease(config, lease - 300ms));
    }
  }
}

}  // namespace
}  // namespace qfence

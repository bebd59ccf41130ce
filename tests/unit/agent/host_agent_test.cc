#include "core/agent/host_agent.h"

#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class HostAgentTest : public ClusterFixture {
 protected:
  bool is_killed_after(Duration delay, WatchdogPhase phase, HostId leader) {
    const Host& host = get_host("r1-h1");
    agent.handle_watchdog_status(
        {.phase = phase, .join_token = host.join_token, .incarnation = host.incarnation});
    now += delay;
    return std::ranges::any_of(agent.take_output(get_state(), leader, 1ms, now).instance_commands,
                               &InstanceCommand::is_forced);
  }

  const HostId host_id = get_host("r1-h1").id;
  HostAgent agent{host_id};
  MonotonicTime now{1h};
};

TEST_F(HostAgentTest, LaunchTimeoutCountsFromEndOfStall) {
  add_vm("db", {1024, 1}, 500, "r1-h1");
  run_planner();
  EXPECT_FALSE(is_killed_after(0s, WatchdogPhase::kLeased, host_id));
  EXPECT_FALSE(is_killed_after(kLaunchTimeout, WatchdogPhase::kLeased, HostId()));
  EXPECT_FALSE(is_killed_after(5s, WatchdogPhase::kFrozen, HostId()));
  EXPECT_FALSE(is_killed_after(10min, WatchdogPhase::kLeased, host_id));
  EXPECT_TRUE(is_killed_after(kLaunchTimeout, WatchdogPhase::kLeased, host_id));
}

TEST_F(HostAgentTest, ShutdownTimeoutExcludesFreeze) {
  start_vm("db", "r1-h1", 512, "libvirt_xml: '<domain/>' shutdown_timeout_ms: 30000");
  EXPECT_FALSE(is_killed_after(0s, WatchdogPhase::kLeased, host_id));
  execute("disable_vm { vm: 'db' }");
  agent.handle_instance_report({get_vm("db").id, get_vm("db").epoch, InstancePhase::kRunning});
  EXPECT_FALSE(is_killed_after(0s, WatchdogPhase::kLeased, host_id));
  EXPECT_FALSE(is_killed_after(5s, WatchdogPhase::kFrozen, HostId()));
  EXPECT_FALSE(is_killed_after(10min, WatchdogPhase::kLeased, host_id));
  EXPECT_FALSE(is_killed_after(24s, WatchdogPhase::kLeased, host_id));
  EXPECT_TRUE(is_killed_after(1s, WatchdogPhase::kLeased, host_id));
}

TEST_F(HostAgentTest, FailedListingIsReportedOnlyOnce) {
  submit_for_host("report_hypervisor", "r1-h1",
                  "is_responsive: true offers: 'boot-id first' versions { daemon: '" QFENCE_VERSION
                  "' watchdog: '0.6.0' }");
  agent.handle_hypervisor_status({.is_responsive = true});
  is_killed_after(0s, WatchdogPhase::kLeased, host_id);
  for (const auto& command :
       agent.take_output(get_state(), host_id, 1ms, now + 1min).leader_commands) {
    EXPECT_FALSE(command.has_report_hypervisor());
  }
}

}  // namespace
}  // namespace qfence

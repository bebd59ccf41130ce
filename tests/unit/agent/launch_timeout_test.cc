#include "core/agent/vm_agent.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

using LaunchTimeoutTest = ClusterFixture;

TEST_F(LaunchTimeoutTest, RepeatedLaunchThatCannotReportProgressGetsALongerTimeout) {
  add_vm("db", {1024, 1}, 500, "r1-h1");
  run_planner();
  report_instance("r1-h1", "db", InstancePhase::kStopped, StopCause::kStartTimedOut);
  advance_time(5000);
  run_planner();
  ASSERT_EQ(locate_vm("db"), "starting");
  const std::string host = get_state().find_host(get_vm("db").host)->get_name();
  submit_for_host("report_hypervisor", host,
                  "is_responsive: true offers: 'no watchdog-feature attributes'");
  VmAgent agent;
  const auto is_killed_after = [&](Duration delay) {
    return std::ranges::any_of(
        agent.reconcile_instances(get_state(), get_host(host), 8, MonotonicTime(1h + delay))
            .instance_commands,
        &InstanceCommand::is_forced);
  };
  EXPECT_FALSE(is_killed_after(0s));
  EXPECT_FALSE(is_killed_after(119s));
  EXPECT_TRUE(is_killed_after(120s));
}

}  // namespace
}  // namespace qfence

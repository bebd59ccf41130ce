// Open bugs of a host's agent.

#include "core/agent/host_agent.h"
#include "unit/known_issues/known_issue.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

using LaunchKnownIssueTest = ClusterFixture;

TEST_F(LaunchKnownIssueTest, RepeatedSlowLaunchSurvivesDuringAnUpgrade) {
  add_vm("db", {1024, 1}, 500, "r2-h1");
  run_planner();
  // At feature version 0, a launch that timed out is reported as a failed one.
  report_instance("r2-h1", "db", InstancePhase::kStopped, StopCause::kStartFailed);
  run_planner();
  ASSERT_EQ(locate_vm("db"), "starting");
  StateData data = get_state().get_data();
  data.metadata.get_mutable().feature_version = 0;
  const ClusterState state(std::move(data));
  const Host& host = *state.find_host(get_vm("db").host);
  HostAgent agent(host.id);
  agent.handle_watchdog_status({.phase = WatchdogPhase::kLeased,
                                .join_token = host.join_token,
                                .incarnation = host.incarnation});
  const auto is_killed_at = [&](Duration time) {
    return std::ranges::any_of(
        agent.take_output(state, host.id, 1ms, MonotonicTime(time)).instance_commands,
        &InstanceCommand::is_forced);
  };
  ASSERT_FALSE(is_killed_at(1h));
  CHECK_KNOWN_ISSUE(!is_killed_at(1h + 50s), "each launch of over 30 s is killed");
}

}  // namespace
}  // namespace qfence

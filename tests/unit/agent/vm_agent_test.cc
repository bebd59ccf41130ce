#include "core/agent/vm_agent.h"

#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// The agent of r2-h1, which recovers the VMs "1" to "10" of r1-h1. Each name is the VM's priority.
class VmAgentTest : public ClusterFixture {
 protected:
  VmAgentTest() : ClusterFixture(/*rack_count=*/2, /*hosts_per_rack=*/1, {8192, 16}) {
    for (int priority = 1; priority <= 10; ++priority) {
      start_vm(std::to_string(priority), "r1-h1", 512, fmt::format("priority: {}", priority));
    }
  }

  std::vector<std::string> start_recovery() {
    fence_host("r1-h1");
    run_planner();
    return list_launches();
  }

  AgentOutput reconcile_instances() {
    return agent.reconcile_instances(get_state(), get_host("r2-h1"), get_launch_limit(4), now);
  }

  std::vector<std::string> list_launches() {
    std::vector<std::string> names;
    for (const InstanceCommand& command : reconcile_instances().instance_commands) {
      names.push_back(command.spec->name());
    }
    return names;
  }

  bool is_killed(const std::string& name) {
    return std::ranges::any_of(reconcile_instances().instance_commands, [&](const auto& command) {
      return command.vm == get_vm(name).id && command.is_forced;
    });
  }

  void commit_reports() {
    for (const cluster_pb::Command& command : reconcile_instances().reports) {
      execute(command);
    }
  }

  void report_phase(const std::string& name, InstancePhase phase) {
    agent.handle_report({get_vm(name).id, get_vm(name).epoch, phase});
  }

  VmAgent agent;
  MonotonicTime now{1h};
};

TEST_F(VmAgentTest, LaunchesTwoVmsByPriorityAndReleasesASlotWhenADiskIsOpen) {
  EXPECT_THAT(start_recovery(), ElementsAre("10", "9"));
  now += 1500ms;
  report_phase("9", InstancePhase::kStarting);
  EXPECT_THAT(list_launches(), IsEmpty());
  report_phase("9", InstancePhase::kRunning);
  EXPECT_THAT(list_launches(), ElementsAre("8"));
}

TEST_F(VmAgentTest, WithdrawsOnlyAStartThatHasNotBegun) {
  start_recovery();
  const Vm before = get_vm("8");
  for (const char* name : {"9", "8"}) {
    agent.request_withdrawal(get_vm(name).id, get_vm(name).epoch, false);
  }
  agent.request_withdrawal(get_vm("7").id, get_vm("7").epoch.get_next(), false);
  const AgentOutput output = reconcile_instances();
  ASSERT_THAT(output.instance_commands, SizeIs(1));
  EXPECT_EQ(output.instance_commands[0].vm, before.id);
  EXPECT_TRUE(output.instance_commands[0].is_withdrawal);
  EXPECT_THAT(output.reports, IsEmpty());

  // The answer of a watchdog of 0.6.0.
  agent.handle_report({before.id, before.epoch, InstancePhase::kStopped, StopCause::kRequested});
  commit_reports();
  const Vm& vm = get_vm("8");
  EXPECT_EQ(vm.state, VmState::kWaiting);
  EXPECT_EQ(vm.target_host, before.host);
  EXPECT_EQ(vm.previous_host, before.previous_host);
  EXPECT_EQ(vm.cause, VmCause::kHostFenced);
  EXPECT_EQ(vm.restart_count, 0U);
}

TEST_F(VmAgentTest, StopAfterARefusedWithdrawalIsAFailure) {
  start_recovery();
  agent.request_withdrawal(get_vm("8").id, get_vm("8").epoch, false);
  reconcile_instances();
  report_phase("8", InstancePhase::kStarting);
  agent.handle_report(
      {get_vm("8").id, get_vm("8").epoch, InstancePhase::kStopped, StopCause::kRequested});
  commit_reports();
  EXPECT_EQ(get_vm("8").cause, VmCause::kCrashed);
}

TEST_F(VmAgentTest, GuestWithoutStorageEpochsDrainsUnlessItNeverRan) {
  start_vm("guest", "r2-h1", 512, "libvirt_xml: '<domain/>'");
  const auto measure_report_delay = [&](StopCause cause, std::string_view detail) {
    agent = {};
    const Vm& vm = get_vm("guest");
    agent.handle_report({vm.id, vm.epoch, InstancePhase::kStopped, cause, std::string(detail)});
    commit_reports();  // Only the guest's state.
    EXPECT_EQ(get_vm("guest").state, VmState::kRunning);
    const AgentOutput output = reconcile_instances();
    EXPECT_THAT(output.reports, IsEmpty());
    const MonotonicTime exit_time = std::exchange(now, output.next_wakeup);
    EXPECT_THAT(reconcile_instances().reports, SizeIs(1));
    return now - exit_time;
  };
  EXPECT_EQ(measure_report_delay(StopCause::kCrashed, "QEMU exited"), 10'500ms);
  EXPECT_EQ(measure_report_delay(StopCause::kRequested, ""), 10'500ms);
  EXPECT_EQ(measure_report_delay(StopCause::kStartFailed, "no such disk"), 500ms);
}

TEST_F(VmAgentTest, GuestWithoutStorageEpochsDrainsAfterLaunchTimeout) {
  execute(
      "apply_vms { vms { name: 'guest' initial_hosts: 'r2-h1' memory_mib: 512 vcpus: 1 "
      "libvirt_xml: '<domain/>' } }");
  run_planner();
  ASSERT_THAT(list_launches(), ElementsAre("guest"));
  now += 10min;
  reconcile_instances();
  report_phase("guest", InstancePhase::kStopped);
  reconcile_instances();
  now += 10s;
  EXPECT_THAT(reconcile_instances().reports, IsEmpty());
  now += 500ms;
  EXPECT_THAT(reconcile_instances().reports, SizeIs(1));
}

TEST_F(VmAgentTest, SourceOfFailedMigrationGetsItsShutdownTimeout) {
  start_vm("guest", "r2-h1", 512, "libvirt_xml: '<domain/>'");
  execute("disable_vm { vm: 'guest' }");
  report_phase("guest", InstancePhase::kSendFailed);
  EXPECT_FALSE(is_killed("guest"));
  now += 10min;
  EXPECT_TRUE(is_killed("guest"));
}

TEST_F(VmAgentTest, ReportsAFailedLaunchAtOnce) {
  start_recovery();
  report_phase("10", InstancePhase::kStopped);
  EXPECT_THAT(reconcile_instances().reports, SizeIs(1));
}

TEST_F(VmAgentTest, ReportsARecoveredVmAtOnce) {
  start_recovery();
  report_phase("10", InstancePhase::kRunning);
  EXPECT_THAT(reconcile_instances().reports, SizeIs(1));
}

TEST_F(VmAgentTest, HungLaunchesReleaseTheirSlots) {
  start_recovery();
  now += 3s;
  EXPECT_THAT(list_launches(), testing::IsSupersetOf({"8", "7", "6", "5"}));
  now += 3s;
  EXPECT_THAT(list_launches(), testing::IsSupersetOf({"4", "3", "2", "1"}));
}

TEST_F(VmAgentTest, KillsALaunchOnlyWithoutProgress) {
  start_recovery();
  for (int second = 0; second < 100; ++second) {
    agent.handle_report({get_vm("10").id, get_vm("10").epoch, InstancePhase::kStarting,
                         StopCause::kNone, std::to_string(second)});
    now += 1s;
    ASSERT_FALSE(is_killed("10"));
  }
  now += kLaunchTimeout;
  EXPECT_TRUE(is_killed("10"));
}

TEST_F(VmAgentTest, TimedOutStartUsesNoRestartOnceItsExitIsVerified) {
  start_recovery();
  now += kOverdueStartTime;
  commit_reports();
  EXPECT_EQ(get_vm("10").state, VmState::kStarting);
  EXPECT_THAT(*get_vm("10").overdue_detail, HasSubstr("pinned to host r2-h1"));
  report_phase("10", InstancePhase::kStopped);
  commit_reports();
  EXPECT_EQ(get_vm("10").state, VmState::kQueued);
  EXPECT_EQ(get_vm("10").cause, VmCause::kStartTimedOut);
  EXPECT_EQ(get_vm("10").restart_count, 0U);
  EXPECT_FALSE(get_vm("10").is_overdue());
}

TEST_F(VmAgentTest, TimedOutStartKeepsTheDiskThatItsGuestSwitchedTo) {
  const auto make_xml = [](std::string_view path) {
    return fmt::format(
        "<domain><devices><disk><source file='{}'/><target dev='vda'/></disk></devices></domain>",
        path);
  };
  start_vm("guest", "r2-h1", 512, fmt::format(R"(libvirt_xml: "{}")", make_xml("/base")));
  report_instance("r2-h1", "guest", InstancePhase::kStopped, StopCause::kCrashed);
  start_recovery();
  now += kLaunchTimeout;
  ASSERT_TRUE(is_killed("guest"));
  agent.handle_report({.vm = get_vm("guest").id,
                       .epoch = get_vm("guest").epoch,
                       .phase = InstancePhase::kStopped,
                       .attributes = {{"devices", make_xml("/overlay")}}});
  commit_reports();
  EXPECT_THAT(get_vm("guest").spec->libvirt_xml(), HasSubstr("/overlay"));
}

TEST_F(VmAgentTest, ForcedDisableEndsAShutdown) {
  start_vm("guest", "r2-h1", 512, "libvirt_xml: '<domain/>' shutdown_timeout_ms: 600000");
  report_phase("guest", InstancePhase::kRunning);
  execute("disable_vm { vm: 'guest' }");
  EXPECT_FALSE(is_killed("guest"));
  now += 9min;
  EXPECT_FALSE(is_killed("guest"));
  execute("disable_vm { vm: 'guest' force: true }");
  EXPECT_TRUE(is_killed("guest"));
}

}  // namespace
}  // namespace qfence

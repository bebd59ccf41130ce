#include "core/agent/guest_reporter.h"

#include "core/agent/vm_agent.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

// The VM db runs on r1-h1, with the image /base.
class GuestReporterTest : public ClusterFixture {
 protected:
  GuestReporterTest() {
    start_vm("db", "r1-h1", 512, fmt::format(R"(libvirt_xml: "<domain{}")", make_body("/base")));
    submit_for_host("report_hypervisor", "r2-h1",
                    "is_responsive: true offers: 'shared directory /'");
  }

  static std::string make_body(std::string_view path) {
    return fmt::format(
        "><devices><disk><source file='{}'/><target dev='vda'/></disk></devices>"
        "</domain>",
        path);
  }

  GuestUpdate report_devices(int sequence, std::string_view path) {
    const Vm& vm = get_vm("db");
    InstanceReport report{vm.id, vm.epoch, InstancePhase::kRunning};
    SupervisorStatus status;
    status.set_devices("<domain" + make_body(path));
    status.set_device_sequence(sequence);
    report.attributes[kStatusAttribute] = status.SerializeAsString();
    return reconcile_guest(get_state(), get_host("r1-h1"), vm, report);
  }

  static bool is_acknowledged(const GuestUpdate& update) {
    return update.directives.has_stored_device_sequence();
  }

  // Begins a migration to r2-h1, and cancels it during the transfer.
  void cancel_transfer() {
    execute("migrate_vm { vm: 'db' to: 'r2-h1' }");
    run_planner();
    report_instance("r2-h1", "db", InstancePhase::kStandby);
    agent_.handle_report({get_vm("db").id, get_vm("db").highest_epoch, InstancePhase::kStandby});
    execute("cancel_migration { vm: 'db' }");
  }

  AgentOutput reconcile_host(const std::string& host, Duration time) {
    return agent_.reconcile_instances(get_state(), get_host(host), 8, MonotonicTime(1h + time));
  }

  VmAgent agent_;
};

TEST_F(GuestReporterTest, ReturnToTheStoredDisksIsAcknowledgedOnlyAfterEarlierReportsAreBarred) {
  const GuestUpdate delayed = report_devices(1, "/overlay");
  const GuestUpdate latest = report_devices(2, "/base");
  EXPECT_FALSE(is_acknowledged(latest));
  ASSERT_TRUE(latest.command);
  execute(latest.command.value_or(cluster_pb::Command()));
  EXPECT_TRUE(is_acknowledged(report_devices(2, "/base")));
  EXPECT_THAT(get_refusal(delayed.command.value_or(cluster_pb::Command()).ShortDebugString()),
              HasSubstr("stale"));
}

TEST_F(GuestReporterTest, SupervisorOfThePreviousReleaseIsServedThroughItsAttributes) {
  const std::string devices = "<domain sequence=\"4\"" + make_body("/overlay");
  agent_.handle_report({.vm = get_vm("db").id,
                        .epoch = get_vm("db").epoch,
                        .phase = InstancePhase::kRunning,
                        .attributes = {{"devices", devices}, {"guest_state", "paused"}}});
  const AgentOutput first = reconcile_host("r1-h1", 0s);
  EXPECT_FALSE(first.instance_commands.at(0).attributes.contains("devices"));
  EXPECT_EQ(first.reports.at(0).report_guest().condition().state(), "paused");
  execute(first.reports.at(0));
  EXPECT_EQ(reconcile_host("r1-h1", 1s).instance_commands.at(0).attributes.at("devices"), devices);
}

TEST_F(GuestReporterTest, UnsafeStartIsNotRepeated) {
  const Vm& vm = get_vm("db");
  SupervisorStatus status;
  status.set_failure_kind(supervisor_pb::Failure::UNSAFE);
  agent_.handle_report({vm.id,
                        vm.epoch,
                        InstancePhase::kStopped,
                        StopCause::kStartFailed,
                        "a copy runs",
                        {{kStatusAttribute, status.SerializeAsString()}}});
  for (const Duration time : {0min, 1min, 2min, 3min}) {
    for (const cluster_pb::Command& report : reconcile_host("r1-h1", time).reports) {
      execute(report);
    }
  }
  settle();
  EXPECT_EQ(get_vm("db").state, VmState::kError);
}

TEST_F(GuestReporterTest, TargetContinuesAGuestWhoseTransferOutranTheCancellation) {
  cancel_transfer();
  EXPECT_EQ(reconcile_host("r2-h1", 0s).instance_commands.at(0).goal, InstanceGoal::kReceive);
  report_instance("r1-h1", "db", InstancePhase::kStopped, StopCause::kMigrated);
  const InstanceCommand command = reconcile_host("r2-h1", 1s).instance_commands.at(0);
  EXPECT_EQ(command.goal, InstanceGoal::kResume);
  EXPECT_THAT(command.attributes.at(kDirectivesAttribute), HasSubstr("/base"));
}

TEST_F(GuestReporterTest, TargetThatOutlastsTheAbortIsKilled) {
  cancel_transfer();
  reconcile_host("r2-h1", 0s);
  EXPECT_TRUE(reconcile_host("r2-h1", 10s).instance_commands.at(0).is_forced);
}

}  // namespace
}  // namespace qfence

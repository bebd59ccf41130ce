#include "core/agent/guest_reporter.h"

#include "core/agent/vm_agent.h"
#include "formats/domain_xml/guest_attributes.h"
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
    report.attributes[std::string(guest_attribute::kDevices)] =
        fmt::format("{}{}\"{}", guest_attribute::kDeviceSequencePrefix, sequence, make_body(path));
    return reconcile_guest(get_state(), get_host("r1-h1"), vm, report);
  }

  static bool is_acknowledged(const GuestUpdate& update) {
    return update.attributes.contains(std::string(guest_attribute::kDevices));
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

TEST_F(GuestReporterTest, UnsafeStartIsNotRepeated) {
  const Vm& vm = get_vm("db");
  agent_.handle_report({vm.id, vm.epoch, InstancePhase::kStopped, StopCause::kStartFailed,
                        fmt::format("{}a copy runs", failure_prefix::kUnsafeStart)});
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
  EXPECT_THAT(command.attributes.at(std::string(guest_attribute::kSourceDevices)),
              HasSubstr("/base"));
}

TEST_F(GuestReporterTest, TargetThatOutlastsTheAbortIsKilled) {
  cancel_transfer();
  reconcile_host("r2-h1", 0s);
  EXPECT_TRUE(reconcile_host("r2-h1", 10s).instance_commands.at(0).is_forced);
}

}  // namespace
}  // namespace qfence

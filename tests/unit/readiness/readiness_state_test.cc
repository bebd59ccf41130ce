#include "unit/readiness/readiness_fixture.h"

namespace qfence {
namespace {

using cluster_pb::AffectedVm;
using testing::ElementsAre;

class ReadinessStateTest : public ReadinessFixture {};

TEST_F(ReadinessStateTest, AStandInWithoutABootIsReadyWithoutAReport) {
  start_vm("db", "r1-h1");
  EXPECT_EQ(get_vm_readiness("db"), Readiness::kReady);
}

TEST_F(ReadinessStateTest, KeepsTheLatestBootDurations) {
  start_vm("db", "r1-h1", 1024, kCheck);
  for (int duration_ms = 1000; duration_ms <= 6000; duration_ms += 1000) {
    execute("restart_vm { vm: 'db' }");
    settle();
    EXPECT_EQ(get_vm_readiness("db"), Readiness::kBooting);
    advance_time(duration_ms);
    report_readiness("db");
  }
  report_readiness("db", "connection refused");
  advance_time(500);
  report_readiness("db");  // This is no boot.
  EXPECT_THAT(*get_vm("db").boot_durations_ms, ElementsAre(2000, 3000, 4000, 5000, 6000));
}

TEST_F(ReadinessStateTest, IgnoresTheReportOfAnEarlierEpochCheckOrHost) {
  start_vm("db", "r1-h1", 1024, kCheck);
  const auto expect_ignored = [&](const cluster_pb::Command& report) {
    EXPECT_TRUE(submit(report).changed_vms.empty());
    EXPECT_NE(get_vm_readiness("db"), Readiness::kReady);
  };
  cluster_pb::Command report = make_readiness_report(get_vm("db"), "");
  crash_vm("db");
  ASSERT_EQ(locate_vm("db"), "r1-h1");
  expect_ignored(report);

  report = make_readiness_report(get_vm("db"), "");
  set_vm("db", "ready_check: 'tcp:192.0.2.1:80'");
  expect_ignored(report);

  report = make_readiness_report(get_vm("db"), "");
  revoke_host("r1-h1");
  expect_ignored(report);
}

TEST_F(ReadinessStateTest, ANewCheckDiscardsTheResultOfThePreviousOne) {
  start_vm("db", "r1-h1", 1024, kCheck);
  report_readiness("db");
  set_vm("db", "priority: 900");
  EXPECT_EQ(get_vm_readiness("db"), Readiness::kReady);
  set_vm("db", "ready_check: 'tcp:192.0.2.1:80'");
  EXPECT_EQ(get_vm_readiness("db"), Readiness::kUnknown);
  set_vm("db", "ready_check: ''");
  EXPECT_FALSE(get_vm("db").spec->get_fields().has_ready_check());
}

TEST_F(ReadinessStateTest, ALiveMigrationKeepsTheReadinessAndTheBoot) {
  start_vm("db", "r1-h1", 1024, kCheck);
  advance_time(3000);
  execute("migrate_vm { vm: 'db' to: 'r2-h1' }");
  settle();
  EXPECT_EQ(get_vm_readiness("db"), Readiness::kBooting);
  advance_time(4000);
  report_readiness("db");
  execute("migrate_vm { vm: 'db' to: 'r2-h2' }");
  settle();
  ASSERT_EQ(locate_vm("db"), "r2-h2");
  EXPECT_EQ(get_vm_readiness("db"), Readiness::kReady);
  EXPECT_THAT(*get_vm("db").boot_durations_ms, ElementsAre(7000));
}

TEST_F(ReadinessStateTest, ABootThatTimesOutKeepsRunningAndMayStillEnd) {
  start_vm("db", "r1-h1", 1024, fmt::format("{} ready_timeout_ms: 5000", kCheck));
  const Epoch epoch = get_vm("db").epoch;
  advance_time(5000);
  EXPECT_EQ(get_vm_readiness("db"), Readiness::kNotReady);
  report_readiness("db", "connection refused");
  advance_time(60'000);
  report_readiness("db");
  EXPECT_EQ(get_vm("db").epoch, epoch);
  EXPECT_THAT(*get_vm("db").boot_durations_ms, ElementsAre(65'000));
}

TEST_F(ReadinessStateTest, TheTimeoutDoesNotRunDuringThrottles) {
  start_vm("db", "r1-h1", 1024, fmt::format("{} ready_timeout_ms: 5000", kCheck));
  const auto report_throttle = [&](bool is_throttled) {
    const Vm& vm = get_vm("db");
    execute(
        fmt::format("report_guest {{ host: {} vm: {} epoch: {} condition {{ "
                    "is_boot_throttled: {} }} }}",
                    vm.host, vm.id, vm.epoch, is_throttled));
  };
  for (const std::int64_t throttle_ms : {400'000, 3000}) {
    advance_time(2000);
    report_throttle(true);
    advance_time(throttle_ms);
    EXPECT_EQ(get_vm_readiness("db"), Readiness::kBooting);
    report_throttle(false);
  }
  advance_time(900);
  EXPECT_EQ(get_vm_readiness("db"), Readiness::kBooting);
  advance_time(100);
  EXPECT_EQ(get_vm_readiness("db"), Readiness::kNotReady);
}

TEST_F(ReadinessStateTest, AnIncidentDatesEachPhaseOfAVm) {
  start_vm("db", "r1-h1", 1024, fmt::format("{} priority: 900", kCheck));
  fence_host("r1-h1");
  const std::int64_t fence_time_ms = get_time_ms();
  advance_time(100);
  run_planner();
  advance_time(1000);
  settle();
  EXPECT_EQ(get_failure(0).vms(0).service(), AffectedVm::BOOTING);
  advance_time(10'000);
  report_readiness("db");
  advance_time(10'000);
  report_readiness("db", "connection refused");

  const AffectedVm& row = get_failure(0).vms(0);
  EXPECT_EQ(row.service(), AffectedVm::READY);
  EXPECT_EQ(row.priority(), 900);
  EXPECT_EQ(row.release_time_ms() - fence_time_ms, 0);
  EXPECT_EQ(row.start_time_ms() - fence_time_ms, 100);
  EXPECT_EQ(row.end_time_ms() - fence_time_ms, 1100);
  EXPECT_EQ(row.ready_time_ms() - fence_time_ms, 11'100);
}

TEST_F(ReadinessStateTest, ASecondFailureDuringTheBootDelaysTheReadyTimeOfBoth) {
  start_vm("db", "r1-h1", 1024, kCheck);
  fence_host("r1-h1");
  settle();
  advance_time(20'000);
  fence_host(locate_vm("db"));
  EXPECT_EQ(get_failure(0).vms(0).service(), AffectedVm::NOT_READY);
  settle();
  advance_time(5000);
  report_readiness("db");
  EXPECT_EQ(get_failure(0).vms(0).ready_time_ms(), get_time_ms());
  EXPECT_EQ(get_failure(1).vms(0).ready_time_ms(), get_time_ms());
  EXPECT_EQ(get_vm("db").unready_failure_id, 0);
}

TEST_F(ReadinessStateTest, AVmThatIsDisabledDuringItsBootNeverCountsAsReady) {
  start_vm("db", "r1-h1", 1024, kCheck);
  fence_host("r1-h1");
  settle();
  execute("disable_vm { vm: 'db' }");
  settle();
  execute("enable_vm { vm: 'db' }");
  settle();
  report_readiness("db");
  EXPECT_EQ(get_failure(0).vms(0).service(), AffectedVm::DISABLED);
  EXPECT_FALSE(get_failure(0).vms(0).has_ready_time_ms());
}

TEST_F(ReadinessStateTest, RefusesAnInvalidDefinition) {
  const auto get_vm_refusal = [&](std::string_view fields) {
    return get_refusal(
        fmt::format("apply_vms {{ vms {{ name: 'db' memory_mib: 1 vcpus: 1 {} }} }}", fields));
  };
  EXPECT_THAT(get_vm_refusal("ready_check: 'ping'"), HasSubstr("ready_check \"ping\": expected"));
  EXPECT_THAT(get_vm_refusal("ready_check: 'exec:true'"), HasSubstr("needs libvirt_xml"));
  EXPECT_THAT(get_vm_refusal("ready_timeout_ms: 0"), HasSubstr("ready_timeout_ms=0 must be"));
}

}  // namespace
}  // namespace qfence

#include "core/placement/queue.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class EvacuationTest : public ClusterFixture {
 protected:
  EvacuationTest() : ClusterFixture(1, 2) {}

  void report_storage(const std::string& host, bool is_reachable, int elapsed_ms) {
    submit_for_host("report_storage", host, fmt::format("is_reachable: {}", is_reachable));
    advance_time(elapsed_ms);
    settle();
  }
};

TEST_F(EvacuationTest, DrainSurvivesARebootUntilUndrain) {
  start_vm("db", "r1-h1");
  execute("drain_host { host: 'r1-h1' }");
  settle();
  EXPECT_EQ(locate_vm("db"), "r1-h2");
  fence_host("r1-h1");
  join_host("r1-h1");
  add_vm("large", {8192, 1});
  settle();
  EXPECT_EQ(locate_vm("large"), "queued");
  execute("undrain_host { host: 'r1-h1' }");
  settle();
  EXPECT_EQ(locate_vm("large"), "r1-h1");
}

TEST_F(EvacuationTest, DrainKeepsAVmRunningThatFitsNowhereElse) {
  start_vm("db", "r1-h1");
  start_vm("resident", "r1-h2", 8192);
  execute("drain_host { host: 'r1-h1' }");
  settle();
  EXPECT_EQ(locate_vm("db"), "r1-h1");
  EXPECT_THAT(explain_vm("db"), HasSubstr("drained"));
}

TEST_F(EvacuationTest, DrainMigratesLiveTwoAtATime) {
  update_settings("max_migrations_per_host: 2");
  for (const char* name : {"a", "b", "c"}) {
    start_vm(name, "r1-h1", 1024, "libvirt_xml: '<domain/>'");
  }
  execute("drain_host { host: 'r1-h1' }");
  run_planner();
  run_planner();
  EXPECT_EQ(get_state().count_vms(VmState::kMigrating), 2U);
  EXPECT_EQ(locate_vm("c"), "r1-h1");
  settle();
  EXPECT_EQ(get_host("r1-h2").vm_ids->size(), 3U);
}

TEST_F(EvacuationTest, FailedDrainMigrationIsRetriedAfterADelay) {
  start_vm("db", "r1-h1", 1024, "live_migration: true");
  execute("drain_host { host: 'r1-h1' }");
  run_planner();
  report_instance("r1-h2", "db", InstancePhase::kStopped, StopCause::kStartFailed);
  EXPECT_EQ(run_planner().replan_time_ms, get_time_ms() + 10'000);
  EXPECT_EQ(locate_vm("db"), "r1-h1");
}

TEST_F(EvacuationTest, RunningVmIsNotExplainedAsFailed) {
  start_vm("db", "r1-h1", 1024);
  execute("relocate_vm { vm: 'db' }");
  report_instance("r1-h1", "db", InstancePhase::kStopped);
  run_planner();
  report_instance("r1-h2", "db", InstancePhase::kStopped, StopCause::kStartFailed);
  settle();
  EXPECT_THAT(explain_vm_state(get_state(), {}, get_vm("db")),
              testing::StartsWith("previous attempt: its start failed"));
}

TEST_F(EvacuationTest, ShutdownMovesByPriorityAndQueuesTheRest) {
  start_vm("dev", "r1-h1", 4096, "priority: 100");
  start_vm("db", "r1-h1", 4096, "priority: 900");
  start_vm("resident", "r1-h2", 4096);
  submit_for_host("leave", "r1-h1");
  settle();
  EXPECT_EQ(locate_vm("db"), "r1-h2");
  EXPECT_EQ(locate_vm("dev"), "queued");
}

TEST_F(EvacuationTest, ShutdownEndsLiveMigrationAfterFifteenMinutes) {
  update_settings("max_migrations_per_host: 2");
  for (const char* name : {"a", "b", "c"}) {
    start_vm(name, "r1-h1", 1024, "live_migration: true");
  }
  submit_for_host("leave", "r1-h1");
  run_planner();
  advance_time(899'999);
  EXPECT_EQ(run_planner().replan_time_ms, get_time_ms() + 1);
  EXPECT_EQ(get_state().count_vms(VmState::kMigrating), 2U);

  advance_time(1);
  run_planner();
  for (const char* name : {"a", "b"}) {
    report_instance("r1-h2", name, InstancePhase::kStopped, StopCause::kRequested);
  }
  run_planner();
  EXPECT_EQ(get_state().count_vms(VmState::kStopping), 3U);
  settle();
  EXPECT_EQ(get_host("r1-h2").vm_ids->size(), 3U);
}

TEST_F(EvacuationTest, ShutdownMigratesAVmWhoseEarlierMigrationWasCancelled) {
  start_vm("db", "r1-h1", 1024, "live_migration: true");
  execute("migrate_vm { vm: 'db' }");
  run_planner();
  execute("cancel_migration { vm: 'db' }");
  settle();
  advance_time(70'000);
  submit_for_host("leave", "r1-h1");
  run_planner();
  EXPECT_EQ(locate_vm("db"), "migrating");
}

using ShutdownTest = ClusterFixture;

TEST_F(ShutdownTest, AttemptsTwoMigrations) {
  start_vm("db", "r1-h1", 1024, "live_migration: true");
  submit_for_host("leave", "r1-h1");
  run_planner();
  for (const char* expected_state : {"migrating", "stopping"}) {
    const std::string target = get_state().find_host(get_vm("db").target_host)->get_name();
    run_agents();
    ASSERT_EQ(get_vm("db").migration_phase, MigrationPhase::kSending);
    submit_for_host("leave", target);
    report_instance(target, "db", InstancePhase::kStopped, StopCause::kRequested);
    run_planner();  // The source has yet to confirm that the guest runs.
    report_instance("r1-h1", "db", InstancePhase::kRunning);
    advance_time(10'000);
    run_planner();
    ASSERT_EQ(locate_vm("db"), expected_state);
  }
}

TEST_F(EvacuationTest, HostThatLostStorageGivesUpItsVms) {
  start_vm("db", "r1-h1");
  report_storage("r1-h1", false, 24'999);
  EXPECT_EQ(locate_vm("db"), "r1-h1");
  EXPECT_EQ(run_planner().replan_time_ms, get_time_ms() + 1);
  advance_time(1);
  settle();
  EXPECT_EQ(locate_vm("db"), "r1-h2");
}

TEST_F(EvacuationTest, NothingMovesWhenEveryHostLosesStorage) {
  start_vm("db", "r1-h1");
  start_vm("crashing", "r1-h1", 1024, "max_restart: 0 max_relocate: 0");
  report_storage("r1-h1", false, 2000);
  report_storage("r1-h2", false, 60'000);
  crash_vm("crashing");
  report_storage("r1-h2", true, 2000);
  report_storage("r1-h1", true, 60'000);
  EXPECT_EQ(get_vm("db").epoch, Epoch(1));
  EXPECT_EQ(locate_vm("crashing"), "r1-h1");
}

TEST_F(EvacuationTest, QuarantinedHostGetsOnlyWhatWouldStayQueued) {
  for (int fence = 0; fence < 3; ++fence) {
    fence_host("r1-h1");
    join_host("r1-h1");
  }
  for (const char* name : {"a", "b", "c", "d", "e"}) {
    add_vm(name, {2048, 1});
  }
  settle();
  EXPECT_EQ(get_host("r1-h2").vm_ids->size(), 4U);
  EXPECT_EQ(get_host("r1-h1").vm_ids->size(), 1U);
}

}  // namespace
}  // namespace qfence

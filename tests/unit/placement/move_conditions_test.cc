#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class MoveConditionsTest : public ClusterFixture {
 protected:
  MoveConditionsTest() : ClusterFixture(4, 1, {16384, 64}) {}

  std::ptrdiff_t count_active_migrations() const {
    return std::ranges::count(get_state().get_vms(), VmState::kMigrating, &Vm::get_reported_state);
  }
};

TEST_F(MoveConditionsTest, DisarmedClusterMovesNoVmForALostLinkOrLostStorage) {
  start_vm("a", "r1-h1");
  start_vm("b", "r2-h1");
  execute("disarm {}");
  get_health().hosts_without_service_link = {get_host("r1-h1").id};
  get_health().service_handover_hosts = {get_host("r1-h1").id};
  submit_for_host("report_storage", "r2-h1", "is_reachable: false");
  advance_time(60'000);
  EXPECT_TRUE(run_planner().commands.empty());
  execute("arm {}");
  EXPECT_EQ(run_planner().commands.size(), 2U);
}

TEST_F(MoveConditionsTest, DrainDoesNotDelayAMigrationThatReclaimsCapacity) {
  update_settings("max_migrations_per_cluster: 1");
  start_vm("drained", "r1-h1", 128, "live_migration: true");
  for (const std::string host : {"r2-h1", "r3-h1", "r4-h1"}) {
    start_vm("on-" + host, host, 4096, "live_migration: true");
  }
  execute("drain_host { host: 'r1-h1' }");
  run_planner();
  add_vm("db", {16000, 1});
  run_planner();
  EXPECT_EQ(count_active_migrations(), 2);
}

TEST_F(MoveConditionsTest, MigrationNeitherEndsNorRestartsTheBootWindow) {
  update_settings("boot_window_ms: 20000");
  start_vm("db", "r1-h1", 1024, "live_migration: true");
  add_vm("app", {1024, 1}, 500, "r3-h1");
  set_rule("name: 'order' kind: START_AFTER vms: 'app' after: 'db'");
  advance_time(15'000);
  execute("migrate_vm { vm: 'db' to: 'r2-h1' }");
  settle();
  EXPECT_EQ(locate_vm("app"), "waiting");
  advance_time(5000);
  settle();
  EXPECT_EQ(locate_vm("app"), "r3-h1");
}

TEST_F(MoveConditionsTest, DrainKeepsAVmWhoseDependencyIsOnASilentHost) {
  start_vm("db", "r1-h1", 1024, "ha: false");
  start_vm("app", "r2-h1");
  set_rule("name: 'order' kind: START_AFTER vms: 'app' after: 'db'");
  mark_host_unreachable("r1-h1");
  execute("drain_host { host: 'r2-h1' }");
  settle();
  EXPECT_EQ(locate_vm("app"), "r2-h1");
  EXPECT_THAT(explain_vm("app"), HasSubstr("could not start again"));
}

TEST_F(MoveConditionsTest, ThrottleAppliesAfterALongTimeInTheQueue) {
  update_settings("max_starts_per_cluster: 2 boot_window_ms: 2000");
  for (int index = 0; index < 20; ++index) {
    add_vm(fmt::format("vm-{}", index), {128, 1});
  }
  advance_time(200'000);
  for (const std::size_t expected_count : {2U, 4U}) {
    settle();
    EXPECT_EQ(get_state().count_vms(VmState::kRunning), expected_count);
    advance_time(2000);
  }
}

TEST_F(MoveConditionsTest, AffinityGroupLeavesWithinTheMigrationLimit) {
  update_settings("max_migrations_per_host: 2");
  for (int index = 0; index < 6; ++index) {
    start_vm(fmt::format("vm-{}", index), "r1-h1", 1024, "live_migration: true tags: 'x'");
  }
  set_rule("name: 'together' kind: AFFINITY tags: 'x'");
  submit_for_host("leave", "r1-h1");
  for (int round = 0; round < 12; ++round) {
    run_planner();
    EXPECT_LE(count_active_migrations(), 2);
    EXPECT_EQ(get_state().count_vms(VmState::kStopping), 0U);
    run_agents();
  }
  EXPECT_NE(locate_vm("vm-0"), "r1-h1");
  EXPECT_EQ(get_host(locate_vm("vm-0")).vm_ids->size(), 6U);
}

TEST_F(MoveConditionsTest, RunningMembersMigrateToWhereTheirQueuedMemberFits) {
  start_vm("filler", "r1-h1", 8192);
  start_vm("db", "r1-h1", 8192, "live_migration: true");
  add_vm("app", {4096, 1});
  set_rule("name: 'together' kind: AFFINITY vms: ['app', 'db']");
  settle();
  EXPECT_EQ(locate_vm("app"), locate_vm("db"));
}

TEST_F(MoveConditionsTest, NewRuleMovesTheVmThatIsNotPinned) {
  start_vm("a", "r1-h1");
  start_vm("b", "r1-h1");
  set_rule("name: 'pin' kind: REQUIRED_LOCATION vms: 'b' hosts: 'r1-h1'");
  set_rule("name: 'apart' kind: HOST_ANTI_AFFINITY vms: ['a', 'b']");
  settle();
  EXPECT_NE(locate_vm("a"), "r1-h1");
  EXPECT_EQ(locate_vm("b"), "r1-h1");
}

TEST_F(MoveConditionsTest, AntiAffinityMovesThePeerOfAMisplacedVmWithoutADestination) {
  start_vm("a", "r1-h1");
  start_vm("b", "r1-h1");
  execute("drain_host { host: 'r4-h1' }");
  set_rule("name: 'pin' kind: REQUIRED_LOCATION vms: 'b' hosts: 'r4-h1'");
  set_rule("name: 'apart' kind: HOST_ANTI_AFFINITY vms: ['a', 'b']");
  settle();
  EXPECT_NE(locate_vm("a"), "r1-h1");
  EXPECT_EQ(locate_vm("b"), "r1-h1");
  execute("undrain_host { host: 'r4-h1' }");
  settle();
  EXPECT_EQ(locate_vm("b"), "r4-h1");
}

TEST_F(MoveConditionsTest, AntiAffinityKeepsThePeerOfAMisplacedVmThatCanMove) {
  start_vm("a", "r1-h1");
  start_vm("b", "r1-h1");
  set_rule("name: 'pin' kind: REQUIRED_LOCATION vms: 'b' hosts: 'r4-h1'");
  set_rule("name: 'apart' kind: HOST_ANTI_AFFINITY vms: ['a', 'b']");
  settle();
  EXPECT_EQ(get_vm("a").epoch, Epoch(1));
  EXPECT_EQ(locate_vm("b"), "r4-h1");
}

TEST_F(MoveConditionsTest, AbortedReturnIsRepeated) {
  start_vm("a", "r1-h1", 1024, "live_migration: true");
  execute("drain_host { host: 'r1-h1' }");
  settle();
  execute("undrain_host { host: 'r1-h1' restore: true }");
  run_planner();
  fence_host("r1-h1");
  join_host("r1-h1");
  advance_time(get_state().get_settings().failback_delay_ms());
  settle();
  EXPECT_EQ(locate_vm("a"), "r1-h1");
  EXPECT_FALSE(get_vm("a").drained_from.is_set());
}

class ColdReturnTest : public MoveConditionsTest {
 protected:
  // Leaves "a" in kStarting on its home.
  ColdReturnTest() {
    start_vm("a", "r1-h1", 1024, "max_restart: 0");
    execute("drain_host { host: 'r1-h1' }");
    settle();
    const std::string host = locate_vm("a");
    execute("undrain_host { host: 'r1-h1' restore: true }");
    run_planner();
    report_instance(host, "a", InstancePhase::kStopped, StopCause::kRequested);
    run_planner();
    EXPECT_EQ(get_vm("a").host, get_host("r1-h1").id);
    EXPECT_EQ(get_vm("a").state, VmState::kStarting);
  }
};

TEST_F(ColdReturnTest, IsRepeatedIfTheHomeIsFencedBeforeTheVmRuns) {
  execute("undrain_host { host: 'r1-h1' restore: true }");  // A repetition ends no return.
  fence_host("r1-h1");
  advance_time(60'000);
  settle();
  join_host("r1-h1");
  advance_time(get_state().get_settings().failback_delay_ms());
  settle();
  EXPECT_EQ(locate_vm("a"), "r1-h1");
  EXPECT_FALSE(get_vm("a").drained_from.is_set());
}

TEST_F(ColdReturnTest, EndsIfTheStartFails) {
  report_instance("r1-h1", "a", InstancePhase::kStopped, StopCause::kStartFailed);
  advance_time(60'000);
  settle();
  EXPECT_NE(locate_vm("a"), "r1-h1");
  EXPECT_FALSE(get_vm("a").drained_from.is_set());
}

TEST_F(MoveConditionsTest, RebalancingUsesReservedCapacityLast) {
  start_vm("large", "r1-h1", 8192);
  for (int index = 8; index < 48; ++index) {
    start_vm(fmt::format("vm-{}", index), fmt::format("r{}-h1", 1 + index / 16), 1024,
             "live_migration: true");
  }
  execute("rebalance { mode: WITH_RESTARTS }");
  settle();
  EXPECT_EQ(get_host("r4-h1").vm_ids->size(), 12U);
}

TEST_F(MoveConditionsTest, QuarantineExplainsABlockedDrainUntilItEnds) {
  start_vm("a", "r1-h1");
  set_rule("name: 'zone' kind: REQUIRED_LOCATION vms: 'a' racks: ['r1', 'r2']");
  for (int count = 0; count < 3; ++count) {
    fence_host("r2-h1");
    join_host("r2-h1");
  }
  execute("drain_host { host: 'r1-h1' }");
  settle();
  EXPECT_THAT(explain_vm("a"), HasSubstr("quarantined"));
  get_health().cluster_time_ms = get_host("r2-h1").quarantine_end_ms;
  EXPECT_FALSE(explain_blocked_move(get_state(), get_health(), get_vm("a")));
}

}  // namespace
}  // namespace qfence

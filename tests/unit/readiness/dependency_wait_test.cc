#include "unit/readiness/readiness_fixture.h"

namespace qfence {
namespace {

// db, app and web run on r1-h1 and are ready. Each starts after the one before it.
class DependencyWaitTest : public ReadinessFixture {
 protected:
  DependencyWaitTest() {
    for (const char* name : {"db", "app", "web"}) {
      start_vm(name, "r1-h1", 1024, fmt::format("{} tags: '{}'", kCheck, name));
      report_readiness(name);
    }
    set_rule("name: 'app' kind: START_AFTER tags: 'app' after_tags: 'db'");
    set_rule("name: 'web' kind: START_AFTER vms: 'web' after: 'app'");
  }

  void restart_all_vms() {
    for (const char* action : {"DISABLE", "ENABLE"}) {
      execute(fmt::format("change_vms {{ action: {} vms: '*' }}", action));
      settle();
    }
  }
};

TEST_F(DependencyWaitTest, StartsEachVmOnceItsDependencyIsReady) {
  update_settings("boot_window_ms: 60000");  // A check replaces it.
  fence_host("r1-h1");
  settle();
  advance_time(40'000);
  settle();
  EXPECT_EQ(explain_vm("app"), "it starts after VM db, which is still booting");
  report_readiness("db");
  EXPECT_EQ(get_vm("app").state, VmState::kRunning);
  EXPECT_FALSE(get_vm("web").host.is_set());
  report_readiness("app");
  EXPECT_EQ(get_vm("web").state, VmState::kRunning);
}

TEST_F(DependencyWaitTest, YieldsSoThatTheWholeChainRunsWithinP3) {
  fence_host("r1-h1");
  const std::int64_t fault_time_ms = get_failure(0).fault_time_ms();
  EXPECT_THAT(run_until_running("app") - fault_time_ms,
              AllOf(testing::Ge(90'000), testing::Le(90'500)));
  EXPECT_THAT(run_until_running("web") - fault_time_ms,
              AllOf(testing::Ge(95'000), testing::Le(95'500)));
}

TEST_F(DependencyWaitTest, SchedulesAPlanForTheEndOfTheWait) {
  fence_host("r1-h1");
  settle();
  EXPECT_EQ(compute_plan().replan_time_ms, get_failure(0).fault_time_ms() + 90'000);
}

TEST_F(DependencyWaitTest, KeepsTheOrderOfVmsThatGetTheirHostsTooLateForP3) {
  set_rule("name: 'home' kind: REQUIRED_LOCATION hosts: 'r1-h1' vms: ['db', 'app', 'web']");
  fence_host("r1-h1");
  settle();
  advance_time(600'000);
  join_host("r1-h1");
  settle();
  advance_time(60'000);
  settle();
  EXPECT_FALSE(get_vm("app").host.is_set());
}

TEST_F(DependencyWaitTest, WithoutAFaultWaitsForTheReadyTimeout) {
  set_vm("db", "ready_timeout_ms: 200000");
  restart_all_vms();
  EXPECT_EQ(run_until_running("app") - get_vm("db").running_since_ms, 200'000);
}

TEST_F(DependencyWaitTest, WaitsForADependencyWhoseCheckHasBegunToFail) {
  report_readiness("db", "connection refused");
  crash_vm("app");
  EXPECT_EQ(explain_vm("app"), "it starts after VM db, which is not ready");
  EXPECT_EQ(get_vm("web").state, VmState::kRunning);
  report_readiness("db");
  EXPECT_EQ(get_vm("app").state, VmState::kRunning);
}

TEST_F(DependencyWaitTest, AVmThatGainsTheTagBecomesADependency) {
  start_vm("db-2", "r1-h2", 1024, kCheck);
  execute("change_vms { action: SET vms: 'db-2' add_tags: 'db' }");
  crash_vm("app");
  EXPECT_EQ(explain_vm("app"), "it starts after VM db-2, which is still booting");
  execute("remove_vm { vm: 'db-2' }");
  settle();
  EXPECT_EQ(get_vm("app").state, VmState::kRunning);
}

TEST_F(DependencyWaitTest, RefusesATagThatClosesACycle) {
  EXPECT_THAT(get_refusal("change_vms { action: SET vms: 'web' add_tags: 'db' }"),
              HasSubstr("cycle"));
}

TEST_F(DependencyWaitTest, AThrottleCountsAVmUntilItIsReady) {
  execute("remove_rule { name: 'app' }");
  execute("remove_rule { name: 'web' }");
  update_settings("max_starts_per_cluster: 2");
  restart_all_vms();
  advance_time(20'000);
  settle();
  EXPECT_EQ(explain_vm("web"), "a start throttle applies");
  report_readiness("app");
  EXPECT_EQ(get_vm("web").state, VmState::kRunning);
}

}  // namespace
}  // namespace qfence

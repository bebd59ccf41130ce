#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

// Hosts r1-h1 to r5-h1 with 16 GiB each. r2-h1 and r3-h1 have 4 GiB free, and one migration between
// them frees 8 GiB.
class CapacityReclaimerTest : public ClusterFixture {
 protected:
  CapacityReclaimerTest() : ClusterFixture(5, 1, {16384, 16}) {
    for (const std::string host : {"r2-h1", "r3-h1"}) {
      limit_free_memory(host, 8192);
      start_vm("on-" + host, host, 4096, "priority: 500 live_migration: true");
    }
  }

  void limit_free_memory(const std::string& host, int memory_mib) {
    start_vm("filler-" + host, host, 16384 - memory_mib, "priority: 1000 ha: false");
  }

  void fill_spare_hosts(int free_memory_mib = 0) {
    limit_free_memory("r4-h1", free_memory_mib);
    limit_free_memory("r5-h1", 0);
  }

  bool is_running(const std::string& name) const { return get_vm(name).state == VmState::kRunning; }
};

TEST_F(CapacityReclaimerTest, LowerPrioritiesYieldTheDestinationOfAMigration) {
  fill_spare_hosts();
  start_vm("db", "r1-h1", 8192, "priority: 1000");
  start_vm("test-1", "r1-h1", 3072, "priority: 0");
  start_vm("test-2", "r1-h1", 3072, "priority: 0");
  fence_host("r1-h1");
  run_planner();
  EXPECT_TRUE(run_planner().commands.empty());
  settle();
  EXPECT_TRUE(is_running("db"));
}

TEST_F(CapacityReclaimerTest, QueuedLowerPrioritiesCauseNoPreemption) {
  update_settings("preemption: true");
  fill_spare_hosts();
  start_vm("db", "r1-h1", 8192, "priority: 1000");
  start_vm("test-1", "r1-h1", 3072, "priority: 0");
  start_vm("test-2", "r1-h1", 3072, "priority: 0");
  fence_host("r1-h1");
  run_planner();
  EXPECT_EQ(get_state().count_vms(VmState::kStopping), 0U);
  settle();
  EXPECT_TRUE(is_running("db"));
}

TEST_F(CapacityReclaimerTest, KeepsFragmentedCapacityForAHostThatIsFencedLater) {
  limit_free_memory("r5-h1", 0);
  start_vm("db", "r1-h1", 8192, "priority: 1000");
  start_vm("test", "r4-h1", 3072, "priority: 0");
  mark_host_unreachable("r1-h1");
  fence_host("r4-h1");
  EXPECT_TRUE(run_planner().commands.empty());
  fence_host("r1-h1");
  settle();
  EXPECT_TRUE(is_running("db"));
}

TEST_F(CapacityReclaimerTest, DisplacedVmTakesTheHostOfALowerPriority) {
  fill_spare_hosts(3072);
  start_vm("db", "r1-h1", 8192, "priority: 1000");
  start_vm("app", "r1-h1", 3072, "priority: 900");
  start_vm("test", "r1-h1", 3072, "priority: 0");
  set_rule("name: 'zone' kind: REQUIRED_LOCATION vms: 'test' racks: ['r1', 'r4']");
  fence_host("r1-h1");
  settle();
  EXPECT_TRUE(is_running("db"));
  EXPECT_EQ(locate_vm("app"), "r4-h1");
}

TEST_F(CapacityReclaimerTest, DependentKeepsItsCapacityWhileCapacityIsReclaimedForItsDependency) {
  fill_spare_hosts(3072);
  start_vm("db", "r1-h1", 8192, "priority: 1000");
  start_vm("app", "r1-h1", 3072, "priority: 900");
  start_vm("test", "r1-h1", 3072, "priority: 0");
  set_rule("name: 'zone' kind: REQUIRED_LOCATION vms: ['app', 'test'] racks: ['r1', 'r4']");
  set_rule("name: 'order' kind: START_AFTER vms: 'app' after: 'db'");
  fence_host("r1-h1");
  settle();
  EXPECT_TRUE(is_running("db"));
  EXPECT_EQ(locate_vm("app"), "r4-h1");
}

TEST_F(CapacityReclaimerTest, AffinityGroupStartsWhereAllOfItCanFit) {
  fill_spare_hosts(5000);
  start_vm("db", "r1-h1", 5000, "priority: 1000");
  start_vm("app", "r1-h1", 3000, "priority: 900");
  set_rule("name: 'together' kind: AFFINITY vms: ['app', 'db']");
  fence_host("r1-h1");
  settle();
  EXPECT_TRUE(is_running("db"));
  EXPECT_EQ(locate_vm("app"), locate_vm("db"));
}

TEST_F(CapacityReclaimerTest, ReclaimsCapacityForAVmWhoseHostHasLostItsServiceLink) {
  fill_spare_hosts();
  start_vm("db", "r1-h1", 8192, "priority: 1000");
  get_health().hosts_without_service_link = {get_host("r1-h1").id};
  get_health().service_handover_hosts = {get_host("r1-h1").id};
  settle();
  EXPECT_THAT(locate_vm("db"), testing::AnyOf("r2-h1", "r3-h1"));
}

TEST_F(CapacityReclaimerTest, CapacityReservedForASilentHostCausesNoPreemption) {
  update_settings("preemption: true");
  start_vm("high", "r1-h1", 16384, "priority: 900");
  start_vm("low", "r4-h1", 16384, "priority: 100");
  mark_host_unreachable("r1-h1");
  add_vm("middle", {16384, 1}, 500);
  EXPECT_TRUE(run_planner().commands.empty());
  revoke_host("r1-h1");
  settle();
  EXPECT_TRUE(is_running("middle"));
}

TEST_F(CapacityReclaimerTest, LiveHandoverAwaitsASilentDestination) {
  limit_free_memory("r5-h1", 0);
  start_vm("db", "r1-h1", 16384, "live_migration: true");
  ASSERT_TRUE(submit_for_host("leave", "r1-h1").status);
  mark_host_unreachable("r4-h1");
  EXPECT_TRUE(run_planner().commands.empty());
  fence_host("r4-h1");
  settle();
  EXPECT_EQ(locate_vm("db"), "queued");
}

}  // namespace
}  // namespace qfence

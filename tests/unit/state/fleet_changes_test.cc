#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class FleetChangesTest : public ClusterFixture {
 protected:
  std::size_t count_migration_targets() const {
    return std::ranges::count_if(get_state().get_vms(), [&](const Vm& vm) {
      return get_state().get_desired_instance(vm.target_host, vm.id).has_value();
    });
  }

  std::string get_latest_changes() const {
    return std::string(get_state().list_audit_records().back().changes);
  }
};

TEST_F(FleetChangesTest, BulkMigrationObeysBothLimits) {
  for (int index = 0; index < 6; ++index) {
    start_vm(fmt::format("vm{}", index), index < 4 ? "r1-h1" : "r1-h2");
  }
  submit_for_host("report_hypervisor", "r1-h1", "is_responsive: true link_mbit_s: 1000");
  update_settings("max_migrations_per_cluster: 3");
  execute("change_vms { action: MIGRATE vms: 'vm*' to: 'r2-h1' }");
  EXPECT_EQ(get_host("r2-h1").reserved.vcpus, 6);
  run_planner();
  run_planner();
  EXPECT_EQ(count_migration_targets(), 3U);
  EXPECT_EQ(get_goal("r2-h1", "vm2"), std::nullopt);
  EXPECT_EQ(get_goal("r2-h1", "vm4"), InstanceGoal::kReceive);
  settle();
  EXPECT_EQ(get_state().count_vms(VmState::kRunning), 6U);
  EXPECT_EQ(get_host("r2-h1").vm_ids->size(), 6U);
}

TEST_F(FleetChangesTest, CancelledQueuedMigrationReleasesItsTargetAtOnce) {
  start_vm("web", "r1-h1");
  execute("change_vms { action: MIGRATE vms: 'web' to: 'r2-h1' }");
  execute("cancel_migration { vm: 'web' }");
  EXPECT_EQ(get_vm("web").state, VmState::kRunning);
  EXPECT_TRUE(get_host("r2-h1").vm_ids->empty());
}

TEST_F(FleetChangesTest, SelectionCancelsBegunAndQueuedMigrations) {
  for (int index = 0; index < 5; ++index) {
    start_vm(fmt::format("vm{}", index), "r1-h1");
  }
  execute("change_vms { action: MIGRATE vms: ['vm0', 'vm1', 'vm2', 'vm3'] to: 'r2-h1' }");
  run_planner();
  const std::string cancellation = "change_vms { action: CANCEL_MIGRATION vms: 'vm*' }";
  execute(cancellation);
  settle();
  EXPECT_EQ(get_host("r1-h1").vm_ids->size(), 5U);
  EXPECT_TRUE(get_host("r2-h1").vm_ids->empty());
  EXPECT_EQ(get_refusal(cancellation), "no selected VM is migrating");
}

TEST_F(FleetChangesTest, RestartKeepsItsCapacityFromAQueuedVmOfHigherPriority) {
  for (const char* host : {"r1-h1", "r1-h2", "r2-h1", "r2-h2"}) {
    start_vm(fmt::format("on-{}", host), host, 8192);
  }
  execute("apply_vms { vms { name: 'urgent' memory_mib: 8192 vcpus: 1 priority: 900 } }");
  const Epoch epoch = get_vm("on-r1-h1").epoch;
  execute("apply_vms { vms { name: 'on-r1-h1' memory_mib: 8192 vcpus: 2 } }");
  execute("restart_vm { vm: 'on-r1-h1' }");
  settle();
  EXPECT_EQ(locate_vm("on-r1-h1"), "r1-h1");
  EXPECT_GT(get_vm("on-r1-h1").epoch, epoch);
  EXPECT_EQ(get_host("r1-h1").reserved.vcpus, 2);
}

TEST_F(FleetChangesTest, VmFollowsTheLabelThatItsRuleRequires) {
  start_vm("render", "r1-h1");
  execute("set_host { host: 'r2-h1' labels: ['gpu', 'ssd'] }");
  set_rule("name: 'on-gpu' kind: REQUIRED_LOCATION vms: 'render' labels: 'gpu'");
  settle();
  EXPECT_EQ(locate_vm("render"), "r2-h1");
  EXPECT_THAT(get_refusal("set_host { host: 'r2-h1' remove_labels: 'gpu' }"), HasSubstr("on-gpu"));
  execute("set_host { host: 'r1-h2' add_labels: 'gpu' }");
  execute("set_host { host: 'r2-h1' remove_labels: 'gpu' }");
  settle();
  EXPECT_EQ(locate_vm("render"), "r1-h2");
}

TEST_F(FleetChangesTest, VmWithoutAPermittedHostDoesNotBlockItsSpreadRule) {
  execute("apply_vms { vms { name: 'render' memory_mib: 1024 vcpus: 1 tags: 'web' } }");
  execute("set_host { host: 'r2-h2' labels: 'gpu' }");
  set_rule("name: 'on-gpu' kind: REQUIRED_LOCATION vms: 'render' labels: 'gpu'");
  set_rule("name: 'spread' kind: RACK_SPREAD tags: 'web'");
  execute("retire_host { host: 'r2-h2' }");
  fence_host("r2-h2");
  execute("remove_host { host: 'r2-h2' }");
  execute("apply_vms { vms { name: 'web1' memory_mib: 1024 vcpus: 1 tags: 'web' } }");
  EXPECT_EQ(get_state().get_rule_set().find_rule("spread")->vms.size(), 2U);
}

TEST_F(FleetChangesTest, AuditRecordHasOldAndNewValues) {
  start_vm("web1", "r1-h1");
  start_vm("web2", "r1-h2");
  execute("change_vms { action: SET vms: 'web?' fields { priority: 900 } }");
  EXPECT_EQ(get_latest_changes(),
            R"({"changes":[{"kind":"vm","field":"priority","old":500,"new":900,)"
            R"("name":"web1, web2","count":2}],"is_truncated":false})");
  const std::pair<const char*, const char*> cases[] = {
      {"relocate_vm { vm: 'web1' to: 'r2-h1' }", R"("host","old":"r1-h1","new":"r2-h1")"},
      {"disable_vm { vm: 'web2' }", R"("enabled","old":true,"new":false)"},
      {"remove_vm { vm: 'web2' }", R"("exists","old":true,"new":false)"},
      {"update_settings { settings { io_drain_ms: 5 } }", R"("io_drain_ms","old":10000,"new":5)"},
      {"set_host { host: 'r2-h2' labels: 'gpu' }", R"("labels","old":null,"new":["gpu"])"},
      {"set_rule { rule { name: 'home' kind: PREFERRED_LOCATION vms: 'web1' racks: 'r1' } }",
       R"("exists","old":false,"new":true,"name":"home")"},
      {"set_rule { rule { name: 'home' kind: PREFERRED_LOCATION vms: 'web1' racks: 'r2' } }",
       R"("racks","old":["r1"],"new":["r2"])"}};
  for (const auto& [command, expected] : cases) {
    execute(command);
    EXPECT_THAT(get_latest_changes(), HasSubstr(expected));
  }
}

}  // namespace
}  // namespace qfence

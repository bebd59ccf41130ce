#include "core/placement/admission.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

// Hosts r1-h1 to r5-h1 with 8 GiB each.
class PredictionInputsTest : public ClusterFixture {
 protected:
  PredictionInputsTest() : ClusterFixture(5, 1, {8192, 64}) {}

  // Returns the refusal's message, or "admitted".
  std::string check_request(const std::string& command) {
    update_settings("admission_control: true");
    const Status status = check_admission(get_state(), get_health(), parse_command(command));
    return status ? "admitted" : status.error().message;
  }

  // Only r5-h1 has room for the VM "large".
  void start_fragmented_fleet() {
    start_vm("large", "r1-h1", 7000);
    for (const std::string host : {"r2-h1", "r3-h1", "r4-h1"}) {
      start_vm("on-" + host, host, 2048);
    }
  }
};

TEST_F(PredictionInputsTest, DrainIsJudgedAfterItsLastMigration) {
  for (int index = 0; index < 193; ++index) {
    start_vm(fmt::format("vm-{}", index), fmt::format("r{}-h1", 1 + index % 5), 128,
             "live_migration: true");
  }
  EXPECT_THAT(check_request("drain_host { host: 'r1-h1' }"), HasSubstr("the loss of"));
}

TEST_F(PredictionInputsTest, PlanIncludesTheMigrationsThatReclaimCapacity) {
  start_vm("db", "r1-h1", 8192);
  for (const std::string host : {"r2-h1", "r3-h1", "r4-h1", "r5-h1"}) {
    start_vm("on-" + host, host, 4096, "live_migration: true");
  }
  EXPECT_EQ(predict_failure(get_state(), {}, {"r1-h1"})->queued_vm_count, 0U);
}

TEST_F(PredictionInputsTest, SilentHostIsNoCapacity) {
  for (const std::string host : {"r1-h1", "r2-h1", "r3-h1"}) {
    start_vm("on-" + host, host, 6144);
  }
  const std::string add = "apply_vms { vms { name: 'extra' memory_mib: 6144 vcpus: 1 } }";
  EXPECT_EQ(check_request(add), "admitted");
  mark_host_unreachable("r1-h1");
  EXPECT_THAT(check_request(add), HasSubstr("the loss of"));
}

TEST_F(PredictionInputsTest, RebalancingIsChecked) {
  start_fragmented_fleet();
  start_vm("web", "r2-h1", 2048, "live_migration: true");
  set_rule("name: 'home' kind: PREFERRED_LOCATION vms: 'web' hosts: 'r5-h1'");
  EXPECT_THAT(check_request("rebalance { mode: WITH_RESTARTS }"),
              HasSubstr("the loss of host r1-h1"));
}

TEST_F(PredictionInputsTest, ReturnAfterADrainIsChecked) {
  start_fragmented_fleet();
  start_vm("web", "r5-h1", 2048, "live_migration: true");
  execute("drain_host { host: 'r5-h1' }");
  settle();
  EXPECT_EQ(check_request("undrain_host { host: 'r5-h1' }"), "admitted");
  EXPECT_THAT(check_request("undrain_host { host: 'r5-h1' restore: true }"),
              HasSubstr("the loss of host r1-h1"));
}

TEST_F(PredictionInputsTest, RestartThatActivatesALargerSizeIsChecked) {
  start_fragmented_fleet();
  start_vm("web", "r5-h1", 1024);
  execute("apply_vms { vms { name: 'web' memory_mib: 2048 vcpus: 1 } }");
  EXPECT_THAT(check_request("restart_vm { vm: 'web' }"), HasSubstr("the loss of host r1-h1"));
}

TEST_F(PredictionInputsTest, DisablingADependencyIsChecked) {
  start_vm("db", "r1-h1");
  start_vm("app", "r2-h1");
  set_rule("name: 'order' kind: START_AFTER vms: 'app' after: 'db'");
  EXPECT_THAT(check_request("disable_vm { vm: 'db' }"), HasSubstr("blocking rules: order"));
  EXPECT_THAT(check_request("change_vms { action: DISABLE vms: 'd*' }"), HasSubstr("order"));
  EXPECT_EQ(check_request("change_vms { action: DISABLE vms: '*' }"), "admitted");
}

TEST_F(PredictionInputsTest, DatastoreChangeIsChecked) {
  update_settings("admission_control: true");
  EXPECT_TRUE(is_admission_check_needed(get_state(), parse_command("set_datastore {}")));
}

TEST_F(PredictionInputsTest, MisplacedPeerBindsTheLostMemberOfItsGroup) {
  start_vm("db", "r1-h1", 6144, "priority: 900");
  start_vm("app", "r2-h1", 4096);
  set_rule("name: 'together' kind: AFFINITY vms: ['app', 'db']");
  EXPECT_THAT(compute_headroom(get_state()).host_shortfalls,
              testing::Contains(testing::Field(&HeadroomShortfall::name, "r1-h1")));
}

TEST_F(PredictionInputsTest, TagsAndLabelsMayNotEnlargeAShortfall) {
  for (const char* name : {"pinned", "web", "render"}) {
    start_vm(name, "r1-h1");
  }
  execute("set_host { host: 'r1-h1' labels: 'gpu' }");
  execute("set_host { host: 'r2-h1' labels: 'gpu' }");
  set_rule("name: 'pin' kind: REQUIRED_LOCATION vms: 'pinned' tags: 'pin' hosts: 'r1-h1'");
  set_rule("name: 'gpu' kind: REQUIRED_LOCATION vms: 'render' labels: 'gpu'");
  EXPECT_THAT(check_request("change_vms { action: SET vms: 'web' add_tags: 'pin' }"),
              HasSubstr("up from"));
  EXPECT_THAT(check_request("set_host { host: 'r2-h1' labels: 'other' }"), HasSubstr("up from"));
}

using TaggedRulesTest = ClusterFixture;

TEST_F(TaggedRulesTest, TagMayNotMakeRulesContradict) {
  for (const char* name : {"a", "b", "c"}) {
    add_vm(name, {1024, 1});
  }
  set_rule("name: 'ab' kind: RACK_ANTI_AFFINITY vms: ['a', 'b']");
  set_rule("name: 'bc' kind: RACK_ANTI_AFFINITY vms: ['b', 'c']");
  set_rule("name: 'ac' kind: RACK_ANTI_AFFINITY vms: 'a' tags: 'x'");
  for (const char* text : {"change_vms { action: SET vms: 'c' add_tags: 'x' }",
                           "apply_vms { vms { name: 'c' memory_mib: 1024 vcpus: 1 tags: 'x' } }"}) {
    EXPECT_TRUE(is_admission_check_needed(get_state(), parse_command(text))) << text;
    EXPECT_FALSE(check_admission(get_state(), {}, parse_command(text))) << text;
  }
}

TEST_F(PredictionInputsTest, SilentWitnessAndFailingDisksDoNotVote) {
  execute("add_host { host { name: 'witness' is_witness: true } }");
  get_health().disk_fault_hosts = {get_host("r2-h1").id};
  EXPECT_TRUE(compute_headroom(get_state(), get_health()).host_shortfalls.empty());
  mark_host_unreachable("witness");
  EXPECT_EQ(compute_headroom(get_state(), get_health()).host_shortfalls.size(), 4U);
  EXPECT_FALSE(predict_failure(get_state(), get_health(), {"r1-h1"})->has_quorum);
}

TEST(PredictionTest, GivesTheLeaderAsFewStartsAsTheRecovery) {
  ClusterModel cluster(make_uniform_hosts(8, 1, {32768, 64}));
  for (int index = 0; index < 13; ++index) {
    cluster.add_vm(fmt::format("vm-{}", index), {1024 + 128 * index, 1}, 500, "r1-h1");
  }
  cluster.settle();
  const HostId leader = cluster.get_host("r2-h1").id;
  const auto prediction = predict_failure(cluster.get_state(), {.leader = leader}, {"r1-h1"});
  cluster.fence_host("r1-h1");
  cluster.apply_plan(
      compute_plan(cluster.get_state(), {}, cluster.get_time_ms(), {.leader = leader}));
  ASSERT_EQ(prediction->placements.size(), 13U);
  for (const PredictedPlacement& placement : prediction->placements) {
    EXPECT_EQ(cluster.get_state().find_vm(placement.vm)->host, placement.destination);
  }
}

using AutomaticRebalancingTest = ClusterFixture;

TEST_F(AutomaticRebalancingTest, AdmissionControlChecksEachMove) {
  start_vm("large", "r1-h1", 7000);
  start_vm("a", "r1-h2", 2048);
  start_vm("b", "r2-h1", 2048);
  start_vm("web", "r2-h1", 2048, "live_migration: true");
  start_vm("small", "r2-h1", 256, "live_migration: true");
  set_rule("name: 'home' kind: PREFERRED_LOCATION vms: ['web', 'small'] hosts: 'r2-h2'");
  update_settings("admission_control: true auto_rebalance: true");
  ASSERT_TRUE(compute_headroom(get_state()).host_shortfalls.empty());
  const auto run_rebalancing = [&] {
    for (int step = 0; step < 4; ++step) {
      advance_time(10'000);
      settle();
    }
  };
  run_rebalancing();
  EXPECT_TRUE(compute_headroom(get_state()).host_shortfalls.empty());
  EXPECT_EQ(locate_vm("small"), "r2-h2");
  execute("disable_vm { vm: 'large' }");
  run_rebalancing();
  EXPECT_EQ(locate_vm("web"), "r2-h2");
}

}  // namespace
}  // namespace qfence

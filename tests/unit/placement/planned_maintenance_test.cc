// The check of a drain, the timing of its stops, the stop of all VMs, and the steps of a roll.

#include "cluster_model/command_builders.h"
#include "core/placement/admission.h"
#include "core/placement/roll_preview.h"
#include "core/state/roll.h"
#include "unit/placement/random_operations.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class PlannedMaintenanceTest : public ClusterFixture {
 protected:
  PlannedMaintenanceTest() : ClusterFixture(/*rack_count=*/5, /*hosts_per_rack=*/1) {}

  std::string check_command(const std::string& text) {
    const Status status = check_admission(get_state(), get_health(), parse_command(text));
    return status ? "accepted" : status.error().message;
  }

  // Returns the names of the VMs that one plan begins to stop.
  std::set<std::string> run_stop_round() {
    run_planner();
    std::set<std::string> names;
    for (const VmId id : get_state().list_vm_ids(VmState::kStopping)) {
      names.insert(get_state().find_vm(id)->get_name());
    }
    return names;
  }

  std::string take_step(const std::string& action, const std::string& runner = "first") {
    const Status status =
        submit(fmt::format("change_roll {{ runner: '{}' action: {} }}", runner, action)).status;
    settle();
    return status ? "accepted" : status.error().message;
  }

  void start_dependent_pair(const std::string& db_host, const std::string& app_host) {
    start_vm("db", db_host);
    start_vm("app", app_host);
    set_rule("name: 'order' kind: START_AFTER vms: 'app' after: 'db'");
  }
};

using Names = std::set<std::string>;

TEST_F(PlannedMaintenanceTest, MajorityCountsDrainedLeavingAndSilentHosts) {
  execute("drain_host { host: 'r1-h1' }");
  EXPECT_EQ(check_command("drain_host { host: 'r2-h1' }"), "accepted");
  submit_for_host("leave", "r3-h1");
  EXPECT_THAT(check_command("drain_host { host: 'r2-h1' }"), HasSubstr("the majority needs"));
  submit_for_host("leave", "r3-h1", "cancel: true");
  mark_host_unreachable("r3-h1");
  EXPECT_THAT(check_command("drain_host { host: 'r2-h1' }"), HasSubstr("(r1-h1, r2-h1, r3-h1)"));
  EXPECT_EQ(check_command("drain_host { host: 'r2-h1' force: true }"), "accepted");
  EXPECT_EQ(check_command("drain_host { host: 'r3-h1' }"), "accepted");
}

TEST_F(PlannedMaintenanceTest, DrainMayNotTakeTheCapacityOfARecoveryOrOfAnotherDrain) {
  for (const char* host : {"r1-h1", "r2-h1", "r3-h1", "r4-h1"}) {
    start_vm(fmt::format("on-{}", host), host, 8192);
  }
  EXPECT_EQ(check_command("drain_host { host: 'r5-h1' }"), "accepted");
  mark_host_unreachable("r1-h1");
  EXPECT_THAT(check_command("drain_host { host: 'r5-h1' }"), HasSubstr("on-r1-h1 would find no"));
  EXPECT_THAT(check_command("drain_host { host: 'r2-h1' }"), HasSubstr("on-r2-h1 would find no"));
  get_health() = {};
  execute("drain_host { host: 'r1-h1' }");
  EXPECT_THAT(check_command("drain_host { host: 'r5-h1' }"), HasSubstr("on-r1-h1 would find no"));
}

TEST_F(PlannedMaintenanceTest, DrainPreemptsNoVm) {
  update_settings("preemption: true");
  start_vm("db", "r1-h1", 8192, "priority: 900");
  for (const char* host : {"r2-h1", "r3-h1", "r4-h1", "r5-h1"}) {
    start_vm(fmt::format("on-{}", host), host, 5000, "priority: 100");
  }
  execute("drain_host { host: 'r1-h1' }");
  EXPECT_TRUE(compute_plan().commands.empty());
}

TEST_F(PlannedMaintenanceTest, DependentKeepsRunningUntilItsDependencyHasBooted) {
  start_dependent_pair("r1-h1", "r1-h1");
  update_settings("boot_window_ms: 5000");
  advance_time(5000);
  execute("drain_host { host: 'r1-h1' }");
  EXPECT_EQ(run_stop_round(), Names{"db"});
  settle();
  EXPECT_EQ(locate_vm("app"), "r1-h1");
  advance_time(5000);
  EXPECT_EQ(run_stop_round(), Names{"app"});
}

TEST_F(PlannedMaintenanceTest, DependencyKeepsRunningUntilItsMovingDependentHasStarted) {
  start_dependent_pair("r1-h1", "r2-h1");
  execute("drain_host { host: 'r2-h1' }");
  EXPECT_EQ(run_stop_round(), Names{"app"});
  execute("drain_host { host: 'r1-h1' }");
  EXPECT_EQ(run_stop_round(), Names{"app"});
  settle();
  EXPECT_TRUE(get_host("r1-h1").vm_ids->empty());
}

TEST_F(PlannedMaintenanceTest, ThrottleAlsoPacesTheStopsOfAReturn) {
  start_vm("a", "r1-h1");
  start_vm("b", "r1-h1");
  execute("drain_host { host: 'r1-h1' }");
  settle();
  update_settings("max_starts_per_host: 1");
  execute("undrain_host { host: 'r1-h1' restore: true }");
  EXPECT_EQ(run_stop_round().size(), 1);
  settle();
  EXPECT_EQ(get_host("r1-h1").vm_ids->size(), 2);
}

TEST_F(PlannedMaintenanceTest, DependentOnASilentHostDelaysNoStopAndReturnsWithoutHa) {
  start_vm("db", "r1-h1");
  start_vm("app", "r2-h1", 1024, "ha: false");
  set_rule("name: 'order' kind: START_AFTER vms: 'app' after: 'db'");
  execute("stop_vms {}");
  EXPECT_EQ(run_stop_round(), Names{"app"});
  mark_host_unreachable("r2-h1");
  EXPECT_EQ(run_stop_round(), (Names{"app", "db"}));
  fence_host("r2-h1");
  settle();
  execute("start_vms {}");
  settle();
  EXPECT_EQ(get_state().count_vms(VmState::kRunning), 2);
}

TEST_F(PlannedMaintenanceTest, RequestsDuringTheStopDecideWhatStarts) {
  start_vm("kept", "r1-h1");
  start_vm("disabled", "r1-h1");
  execute("stop_vms {}");
  settle();
  execute("disable_vm { vm: 'disabled' }");
  add_vm("added", {1024, 1});
  settle();
  EXPECT_EQ(get_state().count_vms(VmState::kStopped), 3);
  EXPECT_THAT(explain_vm("added"), HasSubstr("start-vms"));
  execute("start_vms {}");
  settle();
  EXPECT_EQ(locate_vm("kept"), "r1-h1");
  EXPECT_EQ(get_vm("added").state, VmState::kRunning);
  EXPECT_EQ(locate_vm("disabled"), "stopped");
}

TEST_F(PlannedMaintenanceTest, StartServesTheHighestPriorityFirstOnFewerHosts) {
  for (int number = 1; number <= 5; ++number) {
    start_vm(fmt::format("vm-{}", number), fmt::format("r{}-h1", number), 8192,
             fmt::format("priority: {}", 100 * number));
  }
  execute("stop_vms {}");
  settle();
  fence_host("r5-h1");
  update_settings("max_starts_per_cluster: 1");
  execute("start_vms {}");
  run_planner();
  EXPECT_EQ(locate_vm("vm-5"), "starting");
  EXPECT_EQ(locate_vm("vm-4"), "waiting");
  EXPECT_EQ(locate_vm("vm-1"), "queued");
}

TEST_F(PlannedMaintenanceTest, StartIncludesAVmWithoutHaWhoseHostIsFencedLater) {
  start_vm("app", "r1-h1", 1024, "ha: false");
  execute("stop_vms {}");
  run_planner();
  execute("start_vms {}");
  fence_host("r1-h1");
  settle();
  EXPECT_EQ(get_vm("app").state, VmState::kRunning);
}

TEST_F(PlannedMaintenanceTest, StartWaitsForAHostThatRejoinsButNotForOneThatIsOff) {
  start_vm("db", "r1-h1");
  start_vm("app", "r2-h1");
  execute("stop_vms {}");
  settle();
  fence_host("r1-h1");
  fence_host("r2-h1");
  get_health().live_hosts = {get_host("r1-h1").id};
  execute("start_vms {}");
  settle();
  EXPECT_EQ(get_state().count_vms(VmState::kQueued), 2);
  join_host("r1-h1");
  settle();
  EXPECT_EQ(locate_vm("db"), "r1-h1");
  EXPECT_EQ(get_vm("app").state, VmState::kRunning);
}

TEST_F(PlannedMaintenanceTest, AdmissionControlCountsTheStoppedVms) {
  for (const char* host : {"r1-h1", "r2-h1", "r3-h1", "r4-h1"}) {
    start_vm(fmt::format("on-{}", host), host, 8192);
  }
  update_settings("admission_control: true");
  execute("stop_vms {}");
  settle();
  EXPECT_THAT(check_command("apply_vms { vms { name: 'new' memory_mib: 8192 vcpus: 1 } }"),
              HasSubstr("refused by admission control"));
}

TEST(ClusterStopTest, StartActivatesExactlyTheVmsThatWereActiveInAnyState) {
  for (std::uint64_t seed = 1; seed <= 100 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomOperations operations(seed);
    ClusterModel& cluster = operations.get_cluster();
    const auto collect_active_vms = [&] {
      Names names;
      for (const Vm& vm : cluster.get_state().get_vms()) {
        if (vm.is_active()) {
          names.insert(vm.get_name());
        }
      }
      return names;
    };
    for (int step = 0; step < 120; ++step) {
      operations.apply_next_operation();
    }
    const Names expected_names = collect_active_vms();
    cluster.execute("stop_vms {}");
    EXPECT_TRUE(predict_failure(cluster.get_state(), cluster.get_health(), {"r1"}));
    compute_headroom(cluster.get_state(), cluster.get_health());
    cluster.settle();
    operations.heal_and_settle();
    for (const Host& host : cluster.get_state().get_hosts()) {
      EXPECT_TRUE(host.vm_ids->empty());
    }
    cluster.execute("start_vms {}");
    EXPECT_EQ(collect_active_vms(), expected_names);
    EXPECT_TRUE(cluster.get_state().check_invariants());
  }
}

TEST_F(PlannedMaintenanceTest, OnlyTheLatestRunnerAdvancesARoll) {
  execute("start_roll { by: HOST runner: 'first' }");
  EXPECT_THAT(get_refusal("start_roll { by: RACK runner: 'second' }"), HasSubstr("unfinished"));
  EXPECT_EQ(take_step("RESUME", "second"), "accepted");
  EXPECT_THAT(take_step("DRAIN"), HasSubstr("another runner"));
  EXPECT_FALSE(get_host("r1-h1").is_drained);
  EXPECT_EQ(take_step("DRAIN", "second"), "accepted");
  EXPECT_THAT(take_step("DRAIN", "second"), HasSubstr("needs phase PENDING"));
  const auto decoded = ClusterState::decode_snapshot(get_state().encode_snapshot());
  EXPECT_EQ(find_roll(*decoded)->DebugString(), find_roll(get_state())->DebugString());
}

TEST_F(PlannedMaintenanceTest, StopDuringADrainReturnsTheBatchToServiceAndKeepsThePlacement) {
  start_vm("db", "r1-h1");
  execute("start_roll { by: HOST runner: 'first' }");
  take_step("DRAIN");
  fence_host("r5-h1");
  EXPECT_THAT(take_step("SERVICE"), HasSubstr("host r5-h1 was revoked"));
  take_step("STOP");
  EXPECT_FALSE(get_host("r1-h1").is_drained);
  for (const char* action : {"RESUME", "DRAIN", "SERVICE", "SERVICED hosts: 'r1-h1'", "RESTORE"}) {
    EXPECT_EQ(take_step(action), "accepted") << action;
  }
  EXPECT_EQ(locate_vm("db"), "r1-h1");
}

TEST_F(PlannedMaintenanceTest, RollServicesNoOccupiedHostAndKeepsAnOperatorsDrain) {
  start_vm("db", "r1-h1");
  execute("drain_host { host: 'r1-h1' }");
  execute("start_roll { by: HOST selectors: 'r1' runner: 'first' }");
  execute("change_roll { runner: 'first' action: DRAIN }");
  EXPECT_EQ(take_step("SERVICE"), "host r1-h1 is not empty");
  for (const char* action : {"SERVICE", "SERVICED hosts: 'r1-h1'", "RESTORE", "FINISH"}) {
    EXPECT_EQ(take_step(action), "accepted") << action;
  }
  EXPECT_EQ(find_roll(get_state()), nullptr);
  EXPECT_TRUE(get_host("r1-h1").is_drained);
}

TEST(RollPreviewTest, SplitsRacksAndRefusesOneThatTheMajorityNeeds) {
  const ClusterModel cluster(make_uniform_hosts(2, 3, {8192, 8}));
  const auto describe_batches = [&](const std::string& text) {
    std::string description;
    const auto batches = preview_roll(cluster.get_state(), {}, parse_command(text).start_roll());
    for (const BatchPreview& batch : *batches) {
      description += fmt::format("{}{} ", batch.hosts.size(), batch.refusal.empty() ? "" : "!");
    }
    return description;
  };
  EXPECT_EQ(describe_batches("start_roll { by: RACK }"), "3! 3! ");
  EXPECT_EQ(describe_batches("start_roll { by: RACK max_hosts: 2 }"), "2 1 2 1 ");
}

}  // namespace
}  // namespace qfence

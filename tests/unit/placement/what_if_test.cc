#include "core/placement/what_if.h"

#include "cluster_model/fleet.h"
#include "core/placement/admission.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

// Three racks of two hosts, of which four hosts are full.
class WhatIfTest : public ClusterFixture {
 protected:
  WhatIfTest() : ClusterFixture(3, 2) {}

  void SetUp() override {
    for (const std::string host : {"r1-h1", "r1-h2", "r2-h1", "r3-h1"}) {
      start_vm("on-" + host, host, 8192);
    }
  }

  Status check_request(const std::string& command) {
    return check_admission(get_state(), {}, parse_command(command));
  }

  Warnings list_warnings(const std::string& command) {
    return list_request_warnings(get_state(), {}, parse_command(command));
  }
};

TEST_F(WhatIfTest, HeadroomSaysWhatIsMissing) {
  EXPECT_TRUE(compute_headroom(get_state()).rack_shortfalls.empty());
  start_vm("batch", "r2-h2", 1024, "ha: false");
  const Headroom headroom = compute_headroom(get_state());
  EXPECT_TRUE(headroom.host_shortfalls.empty());
  ASSERT_EQ(headroom.rack_shortfalls.size(), 2U);
  EXPECT_EQ(describe_shortfall("rack", headroom.rack_shortfalls[0]),
            "the loss of rack r1 would leave 1 VM queued (memory_mib=8192, vcpus=1)");
}

TEST(LargeWhatIfTest, LongQueueIsPredictedWithinThreePercent) {
  ClusterModel cluster = start_fleet(
      generate_fleet({.hosts_per_rack = 60, .utilization_after_loss = 1.2, .vm_count = 12'000}));
  const auto predicted_count =
      static_cast<double>(predict_failure(cluster.get_state(), {}, {"r1"})->queued_vm_count);
  cluster.fence_rack("r1");
  cluster.settle();
  const auto queued_count = static_cast<double>(cluster.get_state().count_vms(VmState::kQueued));
  EXPECT_GT(queued_count, 1000);
  EXPECT_NEAR(predicted_count, queued_count, 0.03 * queued_count);
}

TEST_F(WhatIfTest, HeadroomRespectsHardRules) {
  set_rule("name: 'pin' kind: REQUIRED_LOCATION vms: 'on-r2-h1' hosts: 'r2-h1'");
  const Headroom headroom = compute_headroom(get_state());
  ASSERT_EQ(headroom.host_shortfalls.size(), 1U);
  EXPECT_EQ(headroom.host_shortfalls[0].name, "r2-h1");
}

TEST_F(WhatIfTest, HeadroomCountsAVmWhoseDependencyIsNotRecovered) {
  execute("apply_vms { vms { name: 'on-r1-h1' memory_mib: 8192 vcpus: 1 ha: false } }");
  set_rule("name: 'order' kind: START_AFTER vms: 'on-r1-h2' after: 'on-r1-h1'");
  const Headroom headroom = compute_headroom(get_state());
  EXPECT_TRUE(headroom.host_shortfalls.empty());
  ASSERT_EQ(headroom.rack_shortfalls.size(), 1U);
  EXPECT_THAT(describe_shortfall("rack", headroom.rack_shortfalls[0]),
              HasSubstr("blocking rules: order"));
  EXPECT_EQ(predict_failure(get_state(), {}, {"r1"})->missing, headroom.rack_shortfalls[0].missing);
}

TEST_F(WhatIfTest, AdmissionControlProtectsARackWhoseLossARuleAlreadyMakesUnsurvivable) {
  execute("disable_vm { vm: 'on-r1-h2' }");
  settle();
  for (const std::string host : {"r1-h2", "r2-h2", "r3-h2"}) {
    start_vm("replica-" + host, host, 1024);
  }
  set_rule(
      "name: 'apart' kind: RACK_ANTI_AFFINITY vms: ['replica-r1-h2', 'replica-r2-h2', "
      "'replica-r3-h2']");
  for (const char* host : {"r1-h1", "r2-h1", "r3-h1"}) {
    execute(fmt::format(
        "apply_vms {{ vms {{ name: 'on-{}' memory_mib: 8192 vcpus: 1 ha: false }} }}", host));
  }
  start_vm("first", "r1-h2", 4096);
  start_vm("second", "r2-h2", 4096);
  update_settings("admission_control: true");
  EXPECT_EQ(compute_headroom(get_state()).rack_shortfalls.size(), 3U);
  EXPECT_TRUE(check_request("apply_vms { vms { name: 'small' memory_mib: 1024 vcpus: 1 } }"));
  EXPECT_FALSE(check_request("apply_vms { vms { name: 'third' memory_mib: 4096 vcpus: 1 } }"));
}

TEST_F(WhatIfTest, RuleThatARunningVmCannotSatisfyIsWarnedOf) {
  EXPECT_THAT(
      list_warnings(
          "set_rule { rule { name: 'pin' kind: REQUIRED_LOCATION vms: 'on-r2-h1' racks: 'r1' } }"),
      testing::Contains(HasSubstr("cannot move: host r2-h1 is excluded by rule pin")));
}

TEST_F(WhatIfTest, PredictionReportsLostQuorumAndUnknownNames) {
  EXPECT_TRUE(predict_failure(get_state(), {}, {"r1"})->has_quorum);
  EXPECT_FALSE(predict_failure(get_state(), {}, {"r1", "r2-h2"})->has_quorum);
  EXPECT_EQ(predict_failure(get_state(), {}, {"r9"}).error().code, ErrorCode::kNotFound);
}

TEST_F(WhatIfTest, WitnessBreaksAnEvenSplitWithoutJoining) {
  execute("add_host { host { name: 'witness' is_witness: true } }");
  EXPECT_TRUE(predict_failure(get_state(), {}, {"r1", "r2-h2"})->has_quorum);
  EXPECT_FALSE(predict_failure(get_state(), {}, {"r1", "r2-h2", "witness"})->has_quorum);
}

TEST_F(WhatIfTest, PredictionWorksWhileDisarmed) {
  execute("disarm {}");
  const FailurePrediction prediction = predict_failure(get_state(), {}, {"r1-h1"}).value();
  ASSERT_EQ(prediction.placements.size(), 1U);
  EXPECT_GT(prediction.placements[0].destination, get_host("r1-h1").id);
}

TEST_F(WhatIfTest, PredictionIncludesPreemptedVms) {
  update_settings("preemption: true");
  start_vm("dev", "r2-h2", 1024, "priority: 100");
  const FailurePrediction prediction = predict_failure(get_state(), {}, {"r1"}).value();
  ASSERT_EQ(prediction.placements.size(), 3U);
  EXPECT_EQ(prediction.placements[2].vm, get_vm("dev").id);
  EXPECT_EQ(prediction.missing, (Resources{1024, 1}));
}

TEST_F(WhatIfTest, RequestThatEndsTheHeadroomIsWarnedOfOrRefused) {
  const std::string add = "apply_vms { vms { name: 'extra' memory_mib: 1024 vcpus: 1 } }";
  EXPECT_THAT(list_warnings(add), testing::ElementsAre(HasSubstr("the loss of rack r1")));
  EXPECT_EQ(list_warnings("relocate_vm { vm: 'on-r1-h1' }"), Warnings());
  EXPECT_TRUE(check_request(add));
  update_settings("admission_control: true");
  EXPECT_EQ(check_request(add).error().code, ErrorCode::kNoCapacity);
  EXPECT_FALSE(check_request("drain_host { host: 'r2-h2' }"));
  EXPECT_TRUE(check_request("disable_vm { vm: 'on-r1-h1' }"));
}

TEST_F(WhatIfTest, RequestThatEnlargesAShortfallIsWarnedOfOrRefused) {
  start_vm("excess", "r2-h2", 8192);
  update_settings("admission_control: true");
  for (const char* command : {"apply_vms { vms { name: 'extra' memory_mib: 1024 vcpus: 1 } }",
                              "drain_host { host: 'r3-h2' }"}) {
    EXPECT_THAT(list_warnings(command), testing::ElementsAre(HasSubstr("the loss of"))) << command;
    EXPECT_FALSE(check_request(command)) << command;
  }
}

TEST_F(WhatIfTest, ShortfallDoesNotPreventMovingOrShrinkingAVm) {
  start_vm("excess", "r2-h2", 1024);
  update_settings("admission_control: true");
  for (const char* command :
       {"relocate_vm { vm: 'excess' to: 'r3-h2' }",
        "apply_vms { vms { name: 'excess' memory_mib: 512 vcpus: 1 } }",
        "apply_vms { vms { name: 'excess' memory_mib: 1024 vcpus: 1 priority: 900 } }"}) {
    EXPECT_TRUE(check_request(command)) << command;
  }
}

TEST_F(WhatIfTest, VmMayUseCapacityThatTheQueuedVmsOfAShortfallCannot) {
  start_vm("excess", "r2-h2", 1024);
  update_settings("admission_control: true");
  EXPECT_TRUE(check_request(
      "apply_vms { vms { name: 'extra' memory_mib: 1024 vcpus: 1 initial_hosts: 'r2-h2' } }"));
}

TEST(AdmissionTest, ClusterOfOneRackAdmitsVms) {
  ClusterModel cluster(make_uniform_hosts(1, 3, {8192, 8}));
  ASSERT_TRUE(cluster.submit("update_settings { settings { admission_control: true } }").status);
  EXPECT_TRUE(
      check_admission(cluster.get_state(), {},
                      parse_command("apply_vms { vms { name: 'db' memory_mib: 1024 vcpus: 1 } }")));
}

TEST_F(WhatIfTest, AdmissionControlCountsTheNewSizeOfARunningVm) {
  execute("disable_vm { vm: 'on-r3-h1' }");
  settle();
  start_vm("small", "r3-h1", 1024);
  start_vm("neighbor", "r3-h1", 1024);
  update_settings("admission_control: true");
  EXPECT_TRUE(check_request("apply_vms { vms { name: 'small' memory_mib: 2048 vcpus: 1 } }"));
  EXPECT_FALSE(check_request("apply_vms { vms { name: 'small' memory_mib: 9000 vcpus: 1 } }"));
}

TEST_F(WhatIfTest, RequestThatCannotReduceTheHeadroomNeedsNoCheck) {
  update_settings("admission_control: true");
  execute("disable_vm { vm: 'on-r3-h1' }");
  const auto needs_check = [&](const std::string& command) {
    return is_admission_check_needed(get_state(), parse_command(command));
  };
  EXPECT_TRUE(needs_check("enable_vm { vm: 'on-r3-h1' }"));
  EXPECT_TRUE(needs_check("relocate_vm { vm: 'on-r1-h1' }"));
  for (const char* command : {"enable_vm { vm: 'on-r1-h1' }", "enable_vm { vm: 'unknown' }",
                              "relocate_vm { vm: 'on-r3-h1' }", "disable_vm { vm: 'on-r1-h1' }"}) {
    EXPECT_FALSE(needs_check(command)) << command;
  }
}

TEST_F(WhatIfTest, VmWithoutAHostIsWarnedOf) {
  EXPECT_EQ(
      list_warnings("apply_vms { vms { name: 'huge' memory_mib: 9000 vcpus: 1 enabled: false } }"),
      Warnings{"VM huge fits no host, even an empty one: it needs memory_mib=9000 and vcpus=1"});
  start_vm("a", "r2-h2", 1024);
  start_vm("b", "r3-h2", 1024);
  EXPECT_THAT(list_warnings("apply_vms { vms { name: 'large' memory_mib: 8192 vcpus: 1 } }"),
              testing::ElementsAre(HasSubstr("VM large stays queued: no capacity")));
}

TEST_F(WhatIfTest, DrainKeepsAVmRunningWhoseNewSizeFitsNowhere) {
  execute("apply_vms { vms { name: 'on-r1-h1' memory_mib: 9000 vcpus: 1 } }");
  execute("drain_host { host: 'r1-h1' }");
  settle();
  EXPECT_EQ(locate_vm("on-r1-h1"), "r1-h1");
}

TEST(PredictionTest, AgreesWithTheHeadroomOfEveryHostAsTheClusterFills) {
  ClusterModel cluster(make_uniform_hosts(4, 3, {8192, 8}));
  for (int index = 0; index < 30; ++index) {
    cluster.add_vm(fmt::format("vm-{}", index), {1024L * (1 + index % 5), 1 + index % 3});
    cluster.settle();
    const Headroom headroom = compute_headroom(cluster.get_state());
    for (const Host& host : cluster.get_state().get_hosts()) {
      EXPECT_EQ(std::ranges::count(headroom.host_shortfalls, host.get_name(),
                                   &HeadroomShortfall::name) > 0,
                predict_failure(cluster.get_state(), {}, {host.get_name()})->queued_vm_count > 0);
    }
  }
  EXPECT_FALSE(compute_headroom(cluster.get_state()).host_shortfalls.empty());
}

TEST(PredictionTest, MatchesTheActualRecoveryInAShortage) {
  ClusterModel cluster =
      start_fleet(generate_fleet({.hosts_per_rack = 5, .utilization_after_loss = 1.1}));
  const FailurePrediction prediction = predict_failure(cluster.get_state(), {}, {"r1"}).value();
  cluster.fence_rack("r1");
  EXPECT_EQ(cluster.get_state().count_vms(VmState::kQueued), prediction.placements.size());
  cluster.settle();
  EXPECT_GT(prediction.queued_vm_count, 0U);
  EXPECT_EQ(cluster.get_state().count_vms(VmState::kQueued), prediction.queued_vm_count);
  for (const PredictedPlacement& placement : prediction.placements) {
    EXPECT_EQ(cluster.get_state().find_vm(placement.vm)->host, placement.destination);
  }
}

}  // namespace
}  // namespace qfence

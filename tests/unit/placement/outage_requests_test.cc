#include "core/placement/admission.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

// Hosts r1-h1 to r5-h1 with 8 GiB each. The VM "large" fills r1-h1, and fits on no other host.
class OutageRequestsTest : public ClusterFixture {
 protected:
  OutageRequestsTest() : ClusterFixture(5, 1, {8192, 64}) {
    start_vm("large", "r1-h1", 8192, "priority: 800");
    for (const std::string host : {"r2-h1", "r3-h1", "r4-h1", "r5-h1"}) {
      start_vm("on-" + host, host, 2048, "priority: 1 live_migration: true");
    }
    update_settings("admission_control: true max_migrations_per_cluster: 0");
  }

  bool is_admitted(const std::string& command) {
    return static_cast<bool>(check_admission(get_state(), get_health(), parse_command(command)));
  }
};

TEST_F(OutageRequestsTest, DependencyWithoutActiveDependentsCanBeDisabled) {
  set_rule("name: 'order' kind: START_AFTER vms: 'on-r3-h1' after: 'on-r2-h1'");
  start_vm("resident", "r3-h1");
  fence_host("r1-h1");
  settle();
  EXPECT_FALSE(is_admitted("disable_vm { vm: 'on-r2-h1' }"));
  EXPECT_TRUE(is_admitted("change_vms { action: DISABLE vms: ['on-r2-h1', 'on-r3-h1'] }"));
  execute("disable_vm { vm: 'on-r3-h1' }");
  EXPECT_TRUE(is_admitted("disable_vm { vm: 'on-r2-h1' }"));
}

TEST_F(OutageRequestsTest, SettingThatEnlargesAShortfallNeedsAdmissionControlOff) {
  fence_host("r1-h1");
  settle();
  EXPECT_FALSE(is_admitted("update_settings { settings { preemption: true } }"));
  update_settings("admission_control: false");
  EXPECT_TRUE(is_admitted("update_settings { settings { preemption: true } }"));
}

TEST_F(OutageRequestsTest, PlanIncludesPreemptionsWhileAnotherHostIsSilent) {
  update_settings("preemption: true");
  start_vm("urgent", "r2-h1", 1024, "priority: 900");
  mark_host_unreachable("r2-h1");
  const FailurePrediction prediction =
      predict_failure(get_state(), get_health(), {"r1-h1"}).value();
  ASSERT_EQ(prediction.placements.size(), 2U);
  EXPECT_EQ(prediction.placements[0].vm, get_state().find_vm("large")->id);
  EXPECT_TRUE(prediction.placements[0].destination.is_set());
  EXPECT_EQ(prediction.failed_hosts.size(), 1U);
}

}  // namespace
}  // namespace qfence

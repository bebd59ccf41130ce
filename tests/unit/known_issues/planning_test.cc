// Open bugs of admission control and of the failure prediction.

#include "core/placement/admission.h"
#include "core/placement/what_if.h"
#include "unit/known_issues/known_issue.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class PlanningKnownIssueTest : public ClusterFixture {
 protected:
  PlanningKnownIssueTest() : ClusterFixture(5, 1) {}
};

TEST_F(PlanningKnownIssueTest, DependencyOfDisabledVmsCanBeDisabled) {
  start_vm("db", "r1-h1", 2048);
  for (const std::string host : {"r2-h1", "r3-h1", "r4-h1", "r5-h1"}) {
    start_vm("on-" + host, host, 2048);
  }
  start_vm("app", "r1-h1", 2048);
  set_rule("name: 'order' kind: START_AFTER vms: 'app' after: 'db'");
  execute("disable_vm { vm: 'app' }");
  add_vm("large", {7168, 1});
  settle();
  update_settings("admission_control: true");
  CHECK_KNOWN_ISSUE(check_admission(get_state(), {}, parse_command("disable_vm { vm: 'db' }")),
                    "admission control refuses a request that only frees capacity");
}

TEST_F(PlanningKnownIssueTest, PreemptionCanBeEnabledForAQueuedVm) {
  for (const char* host : {"r3-h1", "r4-h1", "r5-h1"}) {
    execute(fmt::format("set_host {{ host: '{}' memory_mib: 4096 }}", host));
  }
  start_vm("db", "r1-h1", 8192, "priority: 1000");
  start_vm("low", "r2-h1", 2048, "priority: 0");
  update_settings("admission_control: true");
  fence_host("r1-h1");
  settle();
  ASSERT_EQ(locate_vm("db"), "queued");
  CHECK_KNOWN_ISSUE(
      check_admission(get_state(), {},
                      parse_command("update_settings { settings { preemption: true } }")),
      "admission control counts a queued VM as a new shortfall");
}

TEST_F(PlanningKnownIssueTest, PredictionIncludesPreemptionsWhileAHostIsSilent) {
  update_settings("preemption: true");
  start_vm("first", "r1-h1", 1024, "priority: 900");
  start_vm("db", "r2-h1", 8192, "priority: 800");
  for (const std::string host : {"r3-h1", "r4-h1", "r5-h1"}) {
    start_vm("on-" + host, host, 6144, "priority: 0");
  }
  const auto is_recovery_predicted = [&](const std::vector<std::string>& failed_hosts) {
    return std::ranges::any_of(
        predict_failure(get_state(), get_health(), failed_hosts).value().placements,
        [&](const PredictedPlacement& placement) {
          return placement.vm == get_vm("db").id && placement.state == VmState::kStarting;
        });
  };
  mark_host_unreachable("r1-h1");
  ASSERT_TRUE(is_recovery_predicted({"r1-h1", "r2-h1"}));
  CHECK_KNOWN_ISSUE(is_recovery_predicted({"r2-h1"}),
                    "`plan` leaves a VM queued that would preempt another");
}

}  // namespace
}  // namespace qfence

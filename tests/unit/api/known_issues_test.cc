// Open bugs of the status, the recovery counts and the webhook.

#include "daemon/api/notification.h"
#include "unit/api/api_assertions.h"
#include "unit/known_issues/known_issue.h"

namespace qfence {
namespace {

TEST(ViewKnownIssueTest, HostsThatOnlyThisHostCannotReachAwaitNoFence) {
  ApiHarness api;
  api.backend.mark_rack_unreachable("r1");
  api.advance_time(5min);
  api.backend.lease_report_time = MonotonicTime(5min);
  const std::string metrics = api.send_request("GET /metrics").body;
  ASSERT_THAT(metrics, testing::HasSubstr("\nqfence_vms_awaiting_fence "));
  CHECK_KNOWN_ISSUE(metrics.find("\nqfence_vms_awaiting_fence 0") != std::string::npos,
                    "a host reports a fence for peers that the cluster does not revoke");
}

TEST(ViewKnownIssueTest, RecoveredCountDoesNotFallDuringAnOutage) {
  ApiHarness api;
  ClusterModel& model = api.backend.model;
  const auto count_recovered_vms = [&] {
    return request_json(api, "GET /v1/recovery")["counts"]["recovered"].get<int>();
  };
  const auto report_start = [&](VmId id) {
    const Vm& vm = *model.get_state().find_vm(id);
    model.report_instance(model.get_state().find_host(vm.host)->get_name(), vm.get_name(),
                          InstancePhase::kRunning);
  };
  model.fence_rack("r1");
  model.run_planner();
  std::vector<VmId> starting_vms;
  for (const Vm& vm : model.get_state().get_vms()) {
    if (vm.state == VmState::kStarting) {
      starting_vms.push_back(vm.id);
    }
  }
  ASSERT_GE(starting_vms.size(), 2U);
  report_start(starting_vms.back());
  starting_vms.pop_back();
  model.advance_time(120'000);
  model.revoke_host("r3-h1");
  ASSERT_EQ(count_recovered_vms(), 1);
  std::ranges::for_each(starting_vms, report_start);
  api.advance_time(5s);
  CHECK_KNOWN_ISSUE(count_recovered_vms() >= 1, "the counts drop an incident when it finishes");
}

TEST(ViewKnownIssueTest, WebhookReportsAVmThatReturnedBetweenTwoAttempts) {
  ModelBackend backend(4, 2, 8);
  ClusterModel& model = backend.model;
  const Headroom headroom;
  const auto is_message_due = [&] {
    return compose_notification({backend.get_local_view(), {}, false}, &headroom).has_value();
  };
  model.execute(R"(set_webhook { url: "http://127.0.0.1/" })");
  model.execute(
      "apply_vms { vms { name: 'db' memory_mib: 1 vcpus: 1 max_restart: 0 max_relocate: 0 } }");
  model.settle();
  model.report_instance(model.locate_vm("db"), "db", InstancePhase::kStopped, StopCause::kCrashed);
  model.advance_time(121'000);
  ASSERT_TRUE(is_message_due());
  model.execute("enable_vm { vm: 'db' }");
  model.settle();
  CHECK_KNOWN_ISSUE(is_message_due(), "a condition that ends before an attempt is not reported");
}

}  // namespace
}  // namespace qfence

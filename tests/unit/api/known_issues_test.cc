// Open bugs of the status, the recovery counts and the webhook.

#include "daemon/api/notification.h"
#include "unit/api/api_assertions.h"
#include "unit/known_issues/known_issue.h"

namespace qfence {
namespace {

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

TEST(ViewKnownIssueTest, HostThatOnlyThisHostCannotReachHasNotFailed) {
  ApiHarness api;
  api.backend.mark_rack_unreachable("r1");
  api.advance_time(5min);
  api.backend.lease_report_time = MonotonicTime(5min);
  CHECK_KNOWN_ISSUE(
      request_json(api, "GET /v1/vms?rack=r1")["vms"].at(0).at("host_failed") == false,
      "a host reports the failure of peers that the cluster does not revoke");
}

}  // namespace
}  // namespace qfence

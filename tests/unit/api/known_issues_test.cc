// Open bugs of the status, the recovery counts and the webhook.

#include "daemon/api/notification.h"
#include "unit/api/api_assertions.h"
#include "unit/known_issues/known_issue.h"

namespace qfence {
namespace {

TEST(ViewKnownIssueTest, WebhookReportsAShortageThatEndedBetweenTwoAttempts) {
  ModelBackend backend(4, 2, 8);
  ClusterModel& model = backend.model;
  const auto is_message_due = [&] {
    const Headroom headroom = compute_headroom(model.get_state(), {});
    return compose_notification({backend.get_local_view(), {}, false}, &headroom).has_value();
  };
  model.execute(R"(set_webhook { url: "http://127.0.0.1/" })");
  ASSERT_FALSE(is_message_due());
  for (const char* verb : {"drain", "undrain"}) {
    for (const char* host : {"r1-h1", "r1-h2", "r2-h1", "r2-h2", "r3-h1", "r3-h2"}) {
      model.execute(fmt::format("{}_host {{ host: '{}' }}", verb, host));
    }
    model.settle();
    ASSERT_TRUE(is_message_due() || verb == std::string_view("undrain"));
  }
  CHECK_KNOWN_ISSUE(is_message_due(), "a shortage that ends before an attempt is not reported");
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

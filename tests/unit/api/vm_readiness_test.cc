#include "core/state/readiness/readiness.h"
#include "daemon/api/notification.h"
#include "unit/api/api_assertions.h"

namespace qfence {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// vm-1 runs on r1-h1, and has passed its check.
class VmReadinessTest : public testing::Test {
 protected:
  VmReadinessTest() {
    model_.execute(R"(set_webhook { url: "http://127.0.0.1/" })");
    model_.execute(R"(change_vms { action: SET vms: "vm-1"
                                   fields { ready_check: "agent" ready_timeout_ms: 60000 } })");
    report_readiness("");
  }

  void report_readiness(const std::string& failure) {
    model_.execute(make_readiness_report(model_.get_vm("vm-1"), failure));
  }

  Json fetch_readiness() { return request_json(api_, "GET /v1/vms/vm-1")["vm"]["readiness"]; }

  // Delivers the due message, and returns the types of its events.
  std::vector<std::string> deliver_message() {
    std::vector<std::string> types;
    if (const auto notification =
            compose_notification({api_.backend.get_local_view(), {}, false}, nullptr)) {
      cluster_pb::Command command;
      cluster_pb::RecordNotification& record = *command.mutable_record_notification();
      record.set_delivered_count(model_.get_state().get_data().metadata->webhook.delivered_count());
      *record.mutable_notified() = notification->conditions;
      model_.execute(command);
      events_ = Json::parse(notification->body)["events"];
      std::ranges::transform(events_, std::back_inserter(types),
                             [](const Json& event) { return event["type"]; });
    }
    return types;
  }

  ApiHarness api_;
  ClusterModel& model_ = api_.backend.model;
  Json events_;
};

TEST_F(VmReadinessTest, NoVmIsReadyUnlessItsHostCanConfirmIt) {
  EXPECT_EQ(fetch_readiness(), "ready");
  model_.submit_for_host("report_hypervisor", "r1-h1", "is_responsive: false");
  EXPECT_EQ(fetch_readiness(), "unknown");
  model_.submit_for_host("report_hypervisor", "r1-h1", "is_responsive: true");
  EXPECT_EQ(fetch_readiness(), "ready");
  model_.revoke_host("r1-h1");
  EXPECT_EQ(fetch_readiness(), "unknown");
  model_.fence_host("r1-h1");
  EXPECT_EQ(fetch_readiness(), "not_ready");
  model_.run_planner();
  EXPECT_EQ(fetch_readiness(), "booting");
}

TEST_F(VmReadinessTest, TheWebhookEndsARecoveryOnlyOnceTheVmIsReady) {
  model_.fence_host("r1-h1");
  model_.settle();
  EXPECT_THAT(deliver_message(), ElementsAre("hosts_fenced"));
  EXPECT_EQ(events_[0]["recovered_count"], 0);
  EXPECT_EQ(events_[0]["ready_ms"], nullptr);
  EXPECT_THAT(deliver_message(), IsEmpty());

  model_.advance_time(60'000);
  report_readiness("the agent is not connected");
  EXPECT_THAT(deliver_message(), ElementsAre("vms_unrecovered"));
  EXPECT_EQ(events_[0]["vms"][0]["reason"], "it is not ready: the agent is not connected");
  model_.execute(R"(restart_vm { vm: "vm-1" })");
  model_.settle();
  EXPECT_THAT(deliver_message(), IsEmpty());

  model_.advance_time(5000);
  report_readiness("");
  EXPECT_THAT(deliver_message(), ElementsAre("vms_recovered"));
  EXPECT_EQ(events_[0]["ready_ms"], events_[0]["running_ms"].get<int>() + 65'000);
}

TEST_F(VmReadinessTest, ARestartDoesNotEndTheReportOfAFailingCheck) {
  report_readiness("the agent is not connected");
  EXPECT_THAT(deliver_message(), ElementsAre("vms_not_ready"));
  EXPECT_EQ(request_json(api_, "GET /v1/status")["unready_vms"], Json::array({"vm-1"}));
  model_.execute(R"(restart_vm { vm: "vm-1" })");
  model_.settle();
  EXPECT_THAT(deliver_message(), IsEmpty());
  report_readiness("");
  EXPECT_THAT(deliver_message(), ElementsAre("vms_ready"));
}

TEST_F(VmReadinessTest, RefusesAMisspelledFilter) {
  EXPECT_EQ(api_.send_request("GET /v1/vms?readiness=redy").status, 400);
  EXPECT_EQ(request_json(api_, "GET /v1/vms?readiness=booting")["total_count"], 0);
}

}  // namespace
}  // namespace qfence

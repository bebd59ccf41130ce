#include "daemon/api/notification.h"

#include "unit/api/api_assertions.h"

namespace qfence {
namespace {

using testing::HasSubstr;

class NotificationTest : public testing::Test {
 protected:
  NotificationTest() { model_.execute(R"(set_webhook { url: "http://127.0.0.1/" })"); }

  // Records an attempt with the outcome `error`. Returns its text, or "" if no message is due.
  std::string attempt_delivery(const std::string& error = {}) {
    const std::optional<Notification> notification =
        compose_notification({backend_.get_local_view(), {}, false}, &headroom_);
    if (!notification) {
      return "";
    }
    cluster_pb::Command command;
    cluster_pb::RecordNotification& record = *command.mutable_record_notification();
    record.set_delivered_count(model_.get_state().get_data().metadata->webhook.delivered_count());
    *record.mutable_notified() = notification->conditions;
    record.set_error(error);
    record.set_undelivered_body(error.empty() ? "" : notification->body);
    model_.execute(command);
    return Json::parse(notification->body)["text"];
  }

  ModelBackend backend_{4, 2, 8};
  ClusterModel& model_ = backend_.model;
  Headroom headroom_;
};

TEST_F(NotificationTest, ReportsEachErrorOnceEvenIfItEndsBeforeAnAttempt) {
  const auto crash_vm = [&] {
    model_.report_instance(model_.locate_vm("db"), "db", InstancePhase::kStopped,
                           StopCause::kCrashed);
  };
  const auto enable_vm = [&] {
    model_.execute("enable_vm { vm: 'db' }");
    model_.settle();
  };
  model_.execute(
      "apply_vms { vms { name: 'db' memory_mib: 1 vcpus: 1 max_restart: 0 max_relocate: 0 } }");
  model_.settle();
  crash_vm();
  enable_vm();
  EXPECT_THAT(attempt_delivery("refused"), HasSubstr("were in the error state: db"));
  EXPECT_THAT(attempt_delivery(), HasSubstr("were in the error state: db"));
  EXPECT_EQ(attempt_delivery(), "");

  crash_vm();
  EXPECT_THAT(attempt_delivery(), testing::EndsWith(": VMs that are still down: db"));
  enable_vm();
  EXPECT_THAT(attempt_delivery(), testing::EndsWith(": no VM is down any more"));
  EXPECT_EQ(attempt_delivery(), "");

  model_.execute("remove_webhook {}");
  model_.execute(R"(set_webhook { url: "http://127.0.0.1/" })");
  EXPECT_EQ(attempt_delivery(), "");
}

TEST_F(NotificationTest, ReportsEachHostAtItsFenceInAnyOrder) {
  model_.revoke_host("r1-h1");
  EXPECT_EQ(attempt_delivery(), "");
  for (const std::string host : {"r2-h1", "r1-h1"}) {
    model_.fence_host(host);
    model_.settle();
    EXPECT_THAT(attempt_delivery(), HasSubstr("fenced " + host + "; 1 of 1 VMs run again"));
    EXPECT_EQ(attempt_delivery(), "");
  }
}

TEST_F(NotificationTest, ReportsTheEndOfARecoveryThatOutlastsTheFenceMessage) {
  model_.fence_host("r1-h1");
  model_.run_planner();
  EXPECT_THAT(attempt_delivery(), HasSubstr("0 of 1 VMs run again"));
  EXPECT_EQ(attempt_delivery(), "");
  model_.settle();
  EXPECT_THAT(attempt_delivery(), HasSubstr("no VM is down any more"));
  EXPECT_EQ(attempt_delivery(), "");
}

TEST_F(NotificationTest, RepeatsAFailedMessageAfterTheHeadroomHasReturned) {
  headroom_.rack_shortfalls.push_back({.name = "r1"});
  const std::string text = attempt_delivery("HTTP status 503");
  headroom_ = {};
  EXPECT_EQ(attempt_delivery(), text);
  EXPECT_THAT(attempt_delivery(), HasSubstr("survivable again"));
  EXPECT_EQ(attempt_delivery(), "");
}

TEST_F(NotificationTest, RepeatsAFailedMessageAfterItsVmHasReturned) {
  model_.fence_host("r1-h1");
  model_.advance_time(121'000);
  EXPECT_THAT(attempt_delivery("HTTP status 503"), HasSubstr("still down"));
  model_.settle();
  EXPECT_THAT(attempt_delivery(), HasSubstr("still down"));
  EXPECT_THAT(attempt_delivery(), HasSubstr("no VM is down any more"));
  EXPECT_EQ(attempt_delivery(), "");
}

}  // namespace
}  // namespace qfence

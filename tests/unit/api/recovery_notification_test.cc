#include "daemon/api/notification.h"
#include "unit/api/api_assertions.h"

namespace qfence {
namespace {

// The parameter is the first VM's downtime in ms at the first message.
using RecoveryNotificationTest = testing::TestWithParam<int>;

TEST_P(RecoveryNotificationTest, RecoveryEndsOnlyAfterThatOfALaterFailure) {
  ModelBackend backend(4, 2, 8);
  ClusterModel& model = backend.model;
  model.execute(R"(set_webhook { url: "http://127.0.0.1/" })");
  const auto deliver_message = [&]() -> std::string {
    const auto notification = compose_notification({backend.get_local_view(), {}, false}, nullptr);
    if (!notification) {
      return "";
    }
    cluster_pb::Command command;
    cluster_pb::RecordNotification& record = *command.mutable_record_notification();
    record.set_delivered_count(model.get_state().get_data().metadata->webhook.delivered_count());
    *record.mutable_notified() = notification->conditions;
    model.execute(command);
    return notification->body;
  };
  const auto reports_end = testing::HasSubstr("no VM is down any more");
  model.fence_host("r1-h1");
  model.run_planner();
  model.advance_time(GetParam());
  EXPECT_THAT(deliver_message(), testing::HasSubstr("0 of 1 VMs run again"));

  model.settle();
  model.revoke_host("r3-h2");
  EXPECT_EQ(deliver_message(), "");
  model.fence_host("r3-h2");
  model.run_planner();
  EXPECT_THAT(deliver_message(), testing::Not(reports_end));
  model.settle();
  EXPECT_THAT(deliver_message(), reports_end);
  EXPECT_EQ(deliver_message(), "");
}

INSTANTIATE_TEST_SUITE_P(Downtimes, RecoveryNotificationTest, testing::Values(1000, 121'000));

}  // namespace
}  // namespace qfence

#include "core/state/readiness/readiness.h"
#include "unit/api/api_assertions.h"

namespace qfence {
namespace {

using testing::Contains;
using testing::HasSubstr;

// vm-1 runs on r1-h1, and its check has not passed yet.
class ObjectiveTest : public testing::Test {
 protected:
  ObjectiveTest() {
    model_.execute(R"(change_vms { action: SET vms: "vm-1" fields { ready_check: "agent" } })");
  }

  void set_objective(int objective_ms) {
    model_.execute(fmt::format("update_settings {{ settings {{ recovery_objective_ms: {} }} }}",
                               objective_ms));
  }

  void restart_after_fence() {
    model_.fence_host("r1-h1");
    model_.settle();
  }

  Json fetch_incident() { return request_json(api_, "GET /v1/incidents/latest")["incident"]; }

  ApiHarness api_;
  ClusterModel& model_ = api_.backend.model;
};

TEST_F(ObjectiveTest, StatusPlanAndMetricsNameTheLateVm) {
  set_objective(30'000);
  const Json status = request_json(api_, "GET /v1/status");
  EXPECT_EQ(status["forecast"]["unmeasured_vm_count"], 1);
  EXPECT_EQ(status["forecast"]["rack"]["late_vm_count"], 1);
  const Json late_vm = status["forecast"]["host"]["late_vms"].at(0);
  EXPECT_EQ(late_vm["vm"], "vm-1");
  EXPECT_EQ(late_vm["lost"], "r1-h1");
  EXPECT_EQ(late_vm["reason"], "failover 8.5 s, boot 30.0 s");
  EXPECT_THAT(status["warnings"].get<std::vector<std::string>>(),
              Contains(HasSubstr("VM vm-1 would be ready after 38.5 s (unmeasured)")));
  EXPECT_THAT(api_.send_request("GET /metrics").body,
              HasSubstr("qfence_forecast_late_vms{domain=\"host\"} 1\n"));
  const Json plan = request_json(api_, "POST /v1/plan", R"({"fail": ["r1-h1"]})");
  EXPECT_EQ(plan["placements"].at(0)["predicted_ready_ms"], 38'500);
  EXPECT_EQ(plan["placements"].at(0)["basis"], "unmeasured");
  EXPECT_EQ(plan["forecast"]["late_vm_count"], 1);
}

TEST_F(ObjectiveTest, CostlyForecastIsReusedUntilItsPauseEnds) {
  const auto fetch_objective = [&] {
    return request_json(api_, "GET /v1/status")["forecast"]["objective_ms"];
  };
  api_.cpu_time_step = 1s;
  EXPECT_EQ(fetch_objective(), 120'000);
  set_objective(30'000);
  api_.advance_time(29s);
  EXPECT_EQ(fetch_objective(), 120'000);
  api_.advance_time(1s);
  EXPECT_EQ(fetch_objective(), 30'000);
}

TEST_F(ObjectiveTest, LossOfEveryHostHasNoForecast) {
  const Json plan = request_json(api_, "POST /v1/plan", R"({"fail": ["r1", "r2", "r3", "r4"]})");
  EXPECT_EQ(plan["forecast"], nullptr);
}

TEST_F(ObjectiveTest, RefusesAnObjectiveOfZero) {
  const ApplyResult result =
      model_.submit("update_settings { settings { recovery_objective_ms: 0 } }");
  ASSERT_FALSE(result.status);
  EXPECT_THAT(result.status.error().message, HasSubstr("recovery_objective_ms=0"));
}

TEST_F(ObjectiveTest, VerdictIsPendingUntilTheLastVmIsReady) {
  restart_after_fence();
  EXPECT_EQ(fetch_incident()["verdict"], "pending");
  model_.execute(make_readiness_report(model_.get_vm("vm-1"), ""));
  EXPECT_EQ(fetch_incident()["verdict"], "met");
}

TEST_F(ObjectiveTest, MissSurvivesANewObjectiveAndTheRemovalOfTheLateVm) {
  set_objective(30'000);
  restart_after_fence();
  model_.advance_time(60'000);
  set_objective(600'000);
  EXPECT_EQ(fetch_incident()["verdict"], "missed");
  model_.execute(R"(remove_vm { vm: "vm-1" })");
  model_.settle();
  EXPECT_EQ(fetch_incident()["verdict"], "missed");
  EXPECT_EQ(fetch_incident()["objective_ms"], 30'000);
}

}  // namespace
}  // namespace qfence

#include "unit/api/api_assertions.h"

namespace qfence {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Only r1-h1 is on the short lease. It runs the stand-in VM "covered" and the guest "uefi".
class ApiFailoverTest : public testing::Test {
 protected:
  ApiFailoverTest() {
    request_json(api, "PATCH /v1/settings", R"({"lease_ms": 45000})");
    request_json(api, "PATCH /v1/settings",
                 R"({"failover_delay_ms": 10000, "on_lease_loss": "pause"})");
    model.add_vm("covered", {1024, 1}, 500, "r1-h1");
    model.execute(R"(apply_vms { vms { name: 'uefi' initial_hosts: 'r1-h1' memory_mib: 1 vcpus: 1
                                       libvirt_xml: '<domain><os firmware="efi"/></domain>' } })");
    model.settle();
    submit("enable_short_lease", "generation: 1 length_ms: 11500 stores {}");
  }

  void submit(std::string_view operation, std::string_view fields,
              std::string_view host = "r1-h1") {
    ASSERT_TRUE(model.submit_for_host(operation, host, fields).status);
  }

  Json get_host_failover(const std::string& name) {
    return request_json(api, "GET /v1/hosts/" + name)["host"]["failover"];
  }

  ApiHarness api{0};
  ClusterModel& model = api.backend.model;
};

TEST_F(ApiFailoverTest, NamesEachHostAndVmOnTheLongLeaseWithItsCause) {
  submit("report_long_lease", "cause { kind: SLOT_FAILED detail: 'shard 0' }", "r2-h1");
  request_json(api, "PUT /v1/racks/r3", R"({"failover_delay_ms": 0})");
  EXPECT_EQ(get_host_failover("r1-h1")["failover_ms"], 12'000);
  EXPECT_EQ(get_host_failover("r1-h1")["uncovered_vm_count"], 1);
  EXPECT_EQ(get_host_failover("r2-h1")["failover_ms"], 45'500);
  EXPECT_EQ(get_host_failover("r2-h1")["long_lease"]["detail"], "shard 0");
  EXPECT_EQ(get_host_failover("r3-h1")["long_lease"]["cause"], "no_failover_delay");
  const Json status = request_json(api, "GET /v1/status");
  EXPECT_EQ(status["failover"]["uncovered_vms"][0]["cause"], "state_outside_disks");
  EXPECT_EQ(status["failover"]["uncovered_vms"][0]["names"], Json{"uefi"});
  EXPECT_THAT(status["warnings"].get<std::vector<std::string>>(),
              Contains(HasSubstr("its slot cannot be written in time: r2-h1")));
  EXPECT_THAT(api.send_request("GET /metrics").body,
              HasSubstr("qfence_long_lease_hosts{cause=\"slot_failed\"} 1\n"));
  const Json plan = request_json(api, "POST /v1/plan", R"({"fail": ["r1"]})");
  ASSERT_EQ(plan["placements"].size(), 2U);
  for (const Json& row : plan["placements"]) {
    EXPECT_EQ(row["failover_ms"], row["vm"] == "covered" ? 12'000 : 45'500);
  }
}

TEST_F(ApiFailoverTest, HostWithOnlyUncoveredVmsOrAHoldHasTheLongTimeAndADisarmedOneNone) {
  request_json(api, "POST /v1/vms/covered/disable");
  model.settle();
  EXPECT_EQ(get_host_failover("r1-h1")["failover_ms"], 45'500);
  request_json(api, "POST /v1/cluster/hold", R"({"selectors": ["r1"], "duration_ms": 5000})");
  EXPECT_EQ(get_host_failover("r1-h1")["long_lease"]["cause"], "held");
  EXPECT_EQ(get_host_failover("r1-h1")["hold"]["is_complete"], false);
  request_json(api, "POST /v1/cluster/disarm");
  EXPECT_EQ(get_host_failover("r1-h1")["failover_ms"], nullptr);
}

TEST_F(ApiFailoverTest, ToleratedBlackoutIsThatOfTheShortLeaseUntilItsDisable) {
  const auto get_blackout_ms = [&](Duration announced) {
    api.backend.tolerated_blackout = announced;
    const Json status = request_json(api, "GET /v1/status");
    EXPECT_EQ(status["tolerated_network_blackout_ms"], to_milliseconds(announced));
    return status["tolerated_blackout_ms"];
  };
  EXPECT_EQ(get_blackout_ms(38250ms), 4750);
  EXPECT_EQ(get_blackout_ms(35750ms), 4250);
  submit("disable_short_lease", "generation: 1");
  EXPECT_EQ(get_blackout_ms(38250ms), 38'250);
}

TEST_F(ApiFailoverTest, HostThatIsReleasedInTwoStepsExplainsBothVms) {
  submit("revoke", "marked_generation: 1");
  submit("fenced", "is_early: true");
  model.settle();
  EXPECT_THAT(request_json(api, "GET /v1/vms/uefi")["vm"]["reason"].get<std::string>(),
              HasSubstr("the short lease does not release it while it writes UEFI variables"));
  const Json counts = request_json(api, "GET /v1/status")["recovery"];
  EXPECT_EQ(counts["recovered"], 1);
  EXPECT_EQ(counts["waiting"], 1);
  const Json host = request_json(api, "GET /v1/incidents/latest")["hosts"][0];
  EXPECT_TRUE(host["early_fence_time_ms"].is_number() && host["fenced_time_ms"].is_null());
  const auto get_fence_time_ms = [&](const std::string& vm) {
    const Json history = request_json(api, "GET /v1/vms/" + vm + "/explain")["history"];
    const auto entry = std::ranges::find(
        history, "fenced", [](const Json& element) { return element["event"].get<std::string>(); });
    return entry != history.end() ? (*entry)["time_ms"].get<std::int64_t>() : 0;
  };
  const std::int64_t early_time_ms = get_fence_time_ms("covered");
  EXPECT_NE(early_time_ms, 0);
  model.advance_time(33'500);
  model.fence_host("r1-h1");
  EXPECT_EQ(get_fence_time_ms("covered"), early_time_ms);
  EXPECT_EQ(get_fence_time_ms("uefi"), early_time_ms + 33'500);
}

TEST_F(ApiFailoverTest, RefusesBadDelaysAndHolds) {
  EXPECT_THAT(api.send_request("PUT /v1/racks/r1", R"({"failover_delay_ms": 100})"),
              is_refusal(400, "failover_delay_ms=100"));
  EXPECT_THAT(api.send_request("PUT /v1/racks/r1-h1", "{}"), is_refusal(404, "does not exist"));
  EXPECT_THAT(api.send_request("POST /v1/cluster/hold", R"({"selectors": ["r1"]})"),
              is_refusal(400, "duration_ms=0"));
  EXPECT_THAT(api.send_request("POST /v1/cluster/unhold", R"({"selectors": ["r1", "r9"]})"),
              is_refusal(404, "r9"));
}

}  // namespace
}  // namespace qfence

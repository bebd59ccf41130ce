#include "daemon/api/vm_formatter.h"
#include "unit/api/api_assertions.h"

namespace qfence {
namespace {

bool is_stream_open_after(ApiHarness& api, const HttpResponse& stream, Duration duration) {
  for (Duration elapsed{}; elapsed < duration; elapsed += 500ms) {
    api.advance_time(500ms);
    if (!stream.read_next_chunk()) {
      return false;
    }
  }
  return true;
}

TEST(StaleViewTest, HostThatIsBehindIsNotReadyAndMarksItsEvents) {
  ApiHarness api;
  EXPECT_EQ(request_json(api, "GET /v1/events")["stale"], false);
  api.backend.is_behind = true;
  EXPECT_EQ(request_json(api, "GET /v1/events")["stale"], true);
  for (const char* request_line : {"GET /readyz", "GET /v1/events?follow=true"}) {
    EXPECT_THAT(api.send_request(request_line), is_refusal(503, "no_quorum"));
  }
  api.backend.is_behind = false;
  EXPECT_EQ(api.send_request("GET /readyz").status, 200);
}

TEST(StaleViewTest, StreamOutlastsAShortStallAndEndsInALongOne) {
  ApiHarness api;
  const HttpResponse stream = api.send_request("GET /v1/events?follow=true");
  api.backend.is_behind = true;
  EXPECT_TRUE(is_stream_open_after(api, stream, 5s));
  api.backend.is_behind = false;
  EXPECT_TRUE(is_stream_open_after(api, stream, 60s));
  api.backend.is_behind = true;
  EXPECT_FALSE(is_stream_open_after(api, stream, 13s));
}

TEST(StaleViewTest, StreamSinceATimeStartsWithItsGap) {
  ApiHarness api;
  api.service.publish_snapshot(LogIndex(9));
  EXPECT_THAT(api.send_request("GET /v1/events?follow=true&since_ms=0").body,
              testing::HasSubstr(R"("gap")"));
  EXPECT_EQ(request_json(api, "GET /v1/events?follow=false")["has_gap"], true);
  EXPECT_EQ(api.send_request("GET /v1/events?follow=true").body, "");
}

TEST(StaleViewTest, CountdownEndsForAHostThatTheClusterDoesNotRevoke) {
  ApiHarness api;
  api.backend.mark_rack_unreachable("r1");
  api.advance_time(31s);
  api.backend.lease_report_time = MonotonicTime(31s);
  const Json status = request_json(api, "GET /v1/status");
  EXPECT_EQ(status["fences"][0]["fence_in_ms"], nullptr);
  EXPECT_THAT(status["warnings"].dump(), testing::HasSubstr("this host cannot reach r1-h1, r1-h2"));
}

TEST(StaleViewTest, StatusAndMetricsCountInferredGuestStates) {
  ApiHarness api;
  api.backend.presumed_alive_hosts = {api.backend.model.get_vm("vm-1").host};
  EXPECT_EQ(request_json(api, "GET /v1/status")["guests_not_executing"], 1);
  EXPECT_THAT(api.send_request("GET /metrics").body,
              testing::HasSubstr("qfence_guests_not_executing 1"));
}

TEST(StaleViewTest, NewOutageIsNotShownOnTheTimelineOfAFinishedOne) {
  ApiHarness api;
  api.backend.model.fence_rack("r1");
  api.backend.model.settle();
  api.backend.model.advance_time(120'000);
  EXPECT_EQ(request_json(api, "GET /v1/recovery")["incident"], 1);
  api.backend.mark_rack_unreachable("r2");
  const Json recovery = request_json(api, "GET /v1/recovery");
  EXPECT_EQ(recovery["incident"], nullptr);
  EXPECT_EQ(recovery["counts"]["recovered"], 0);
}

// The leader may be unable to commit the revocation.
TEST(StaleViewTest, VmsOfASilentHostAwaitAFenceAfterTheCountdown) {
  ApiHarness api;
  api.backend.mark_rack_unreachable("r1");
  api.advance_time(5min);
  api.backend.lease_report_time = MonotonicTime(5min);
  const std::string metrics = api.send_request("GET /metrics").body;
  EXPECT_THAT(metrics, testing::HasSubstr("\nqfence_vms_awaiting_fence 2"));
}

TEST(StaleViewTest, SilentHostThatStartsAVmAfterTheCountdownHasNotFailed) {
  ModelBackend backend(4, 2, 8);
  ClusterModel& model = backend.model;
  const std::string host = model.locate_vm("vm-1");
  const auto has_host_failed = [&] {
    const ClusterView view(backend.get_local_view(), backend.lease_report_time, false);
    return Json::parse(VmFormatter(view).format_vm(model.get_vm("vm-1"))).at("host_failed");
  };
  model.advance_time(300'000);
  backend.lease_report_time = MonotonicTime(5min);
  model.execute("restart_vm { vm: 'vm-1' }");
  model.settle();
  model.mark_host_unreachable(host);
  EXPECT_EQ(has_host_failed(), false);
  model.advance_time(300'000);  // The start now precedes the end of the countdown.
  EXPECT_EQ(has_host_failed(), true);
}

TEST(StaleViewTest, RecoveredCountDoesNotFallDuringAnOutage) {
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
  EXPECT_GE(count_recovered_vms(), 2);
}

}  // namespace
}  // namespace qfence

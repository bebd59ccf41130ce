#include "core/state/backup.h"
#include "core/state/commands.h"
#include "core/state/founding.h"
#include "unit/api/api_assertions.h"

namespace qfence {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> collect_field(const Json& objects, const char* field) {
  std::vector<std::string> values;
  for (const Json& object : objects) {
    values.push_back(object[field]);
  }
  return values;
}

void fail_rack(ApiHarness& api, std::string_view rack) {
  api.backend.mark_rack_unreachable(rack);
  api.backend.model.fence_rack(rack);
  api.backend.model.settle();
}

TEST(ApiReadTest, PagingNeitherSkipsNorRepeatsWhileVmsAreRemoved) {
  ApiHarness api(4);
  const Json first = request_json(api, "GET /v1/vms?limit=2");
  EXPECT_THAT(collect_field(first["vms"], "name"), ElementsAre("vm-1", "vm-2"));
  request_json(api, "DELETE /v1/vms/vm-2");
  api.backend.model.settle();

  const Json second =
      request_json(api, "GET /v1/vms?limit=2&cursor=" + first["next_cursor"].get<std::string>());
  EXPECT_THAT(collect_field(second["vms"], "name"), ElementsAre("vm-3", "vm-4"));
  EXPECT_EQ(second["next_cursor"], nullptr);
  EXPECT_EQ(second["total_count"], 3);
}

TEST(ApiReadTest, FiltersCombine) {
  ApiHarness api(16);
  request_json(api, "POST /v1/vms/vm-12/disable");
  api.backend.model.settle();
  EXPECT_EQ(request_json(api, "GET /v1/vms?search=VM-1&state=running")["total_count"], 7);
  EXPECT_THAT(collect_field(request_json(api, "GET /v1/vms?enabled=false")["vms"], "name"),
              ElementsAre("vm-12"));
  EXPECT_EQ(request_json(api, "GET /v1/vms?host=r2-h1")["total_count"],
            api.backend.model.get_host("r2-h1").vm_ids->size());
  EXPECT_THAT(collect_field(request_json(api, "GET /v1/hosts?rack=r2")["hosts"], "name"),
              ElementsAre("r2-h1", "r2-h2"));
}

TEST(ApiReadTest, MinorityAnswersOnlyWhatIsMarkedStale) {
  ApiHarness api;
  api.backend.mark_rack_unreachable("r1");
  api.backend.mark_rack_unreachable("r2");
  for (const char* request_line : {"GET /v1/vms", "GET /readyz", "POST /v1/vms/vm-1/enable"}) {
    EXPECT_THAT(api.send_request(request_line), is_refusal(503, "no_quorum"));
  }
  EXPECT_EQ(request_json(api, "GET /v1/vms?stale=true")["stale"], true);
  const Json status = request_json(api, "GET /v1/status");
  EXPECT_EQ(status["stale"], true);
  EXPECT_EQ(status["quorum"]["reached"], 4);
  EXPECT_EQ(status["quorum"]["needed"], 5);
  EXPECT_EQ(status["fences"][0]["fence_in_ms"], nullptr);
}

TEST(ApiReadTest, StatusFollowsARackFailure) {
  ApiHarness api(400);
  api.backend.mark_rack_unreachable("r1");
  api.advance_time(10s);
  Json status = request_json(api, "GET /v1/status");
  EXPECT_THAT(collect_field(status["fences"], "host"), ElementsAre("r1-h1", "r1-h2"));
  EXPECT_EQ(status["fences"][0]["fence_in_ms"], 20'000);
  EXPECT_EQ(status["recovery"]["waiting"], 100);
  EXPECT_EQ(status["headroom"]["rack"]["shortfalls"][0]["vm_count"], 16);
  EXPECT_EQ(request_json(api, "POST /v1/plan", R"({"fail": ["r1"]})")["queued"].size(), 16U);

  fail_rack(api, "r1");
  api.backend.model.advance_time(700);
  status = request_json(api, "GET /v1/status");
  EXPECT_EQ(
      status["recovery"],
      Json({{"waiting", 0}, {"starting", 0}, {"queued", 16}, {"stopped", 0}, {"recovered", 84}}));
  EXPECT_EQ(status["queue"][9]["queue_position"], 10);
  EXPECT_EQ(status["queue"][9]["waiting_ms"], 700);
  EXPECT_THAT(status["queue"][9]["reason"].dump(), HasSubstr("no capacity"));
  EXPECT_EQ(request_json(api, "GET /v1/vms/" + status["queue"][9]["name"].get<std::string>())["vm"],
            status["queue"][9]);
}

TEST(ApiReadTest, VmThatDoesNotStartAgainIsCountedAndNamed) {
  ApiHarness api(0);
  ClusterModel& model = api.backend.model;
  model.add_vm("db", {1024, 1}, 500, "r1-h1");
  model.add_vm("web", {1024, 1}, 500, "r1-h1");
  model.settle();
  model.fence_host("r1-h1");
  model.run_planner();
  const Vm& vm = model.get_vm("db");
  model.execute(make_report_command(
      vm.host, model.get_state().find_host(vm.host)->incarnation,
      {vm.id, vm.epoch, InstancePhase::kStopped, StopCause::kDiskLocked, "held"}));
  model.settle();
  const Json status = request_json(api, "GET /v1/status");
  EXPECT_EQ(status["recovery"]["recovered"], 1);
  EXPECT_EQ(status["recovery"]["starting"], 1);
  EXPECT_THAT(status["down_vms"][0]["reason"].dump(), HasSubstr("lock on its disk: held"));
  const Json incident = request_json(api, "GET /v1/incidents/latest");
  EXPECT_THAT(collect_field(incident["vms"], "outcome"), ElementsAre("down", "recovered"));
  EXPECT_EQ(incident["vms"][0]["reason"], status["down_vms"][0]["reason"]);
  const auto metrics = api.start_request("GET /metrics");
  api.advance_time(200ms);
  EXPECT_THAT(metrics->value().body, HasSubstr("qfence_vm_down_seconds{vm=\"db\",cause=\"another"));
}

TEST(ApiReadTest, RunningVmShowsThatItsHostIsUnheardOrLacksStorage) {
  ApiHarness api(0);
  ClusterModel& model = api.backend.model;
  model.add_vm("db", {1024, 1}, 500, "r1-h1");
  model.settle();
  const auto get_vm = [&] { return request_json(api, "GET /v1/vms/db")["vm"]; };
  api.backend.presumed_alive_hosts = {model.get_host("r1-h1").id};
  EXPECT_EQ(get_vm()["guest_state"], "unknown");
  api.backend.presumed_alive_hosts.clear();
  EXPECT_FALSE(get_vm().contains("guest_state"));
  model.submit_for_host("report_storage", "r1-h1", "is_reachable: false");
  EXPECT_EQ(get_vm()["guest_state"], "io_blocked");
  EXPECT_EQ(get_vm()["reason"], "its host has lost its storage");
}

TEST(ApiReadTest, RecoveryCoversOnlyTheLatestSeriesOfFences) {
  ApiHarness api(96);
  fail_rack(api, "r1");
  api.backend.model.advance_time(to_milliseconds(5min));
  const std::size_t vm_count = api.backend.model.get_host("r2-h1").vm_ids->size();
  api.backend.model.fence_host("r2-h1");
  api.backend.model.settle();
  request_json(api, "POST /v1/hosts/r3-h1/drain", R"({"force": true})");
  api.backend.model.settle();

  const Json recovery = request_json(api, "GET /v1/recovery");
  EXPECT_THAT(collect_field(recovery["racks"], "name"), ElementsAre("r2"));
  EXPECT_EQ(recovery["progress"].back()["recovered"], vm_count);
  api.backend.model.advance_time(to_milliseconds(11min));
  EXPECT_EQ(request_json(api, "GET /v1/recovery")["racks"], Json::array());
}

TEST(ApiReadTest, ExplanationShowsTheFenceBetweenTwoEpochs) {
  ApiHarness api(0);
  api.backend.model.add_vm("db", {1024, 1}, 500, "r1-h1");
  api.backend.model.settle();
  api.backend.model.revoke_host("r1-h1");
  api.backend.model.advance_time(1500);
  fail_rack(api, "r1");
  const Json history = request_json(api, "GET /v1/vms/db/explain")["history"];
  ASSERT_THAT(collect_field(history, "event"),
              ElementsAre("queued", "starting", "running", "last_renewal", "revoked",
                          "lease_expired", "fenced", "queued", "starting", "running"));
  EXPECT_EQ(history[6]["host"], "r1-h1");
  EXPECT_EQ(history[6]["time_ms"], history[5]["time_ms"].get<std::int64_t>() + 500);
  EXPECT_GT(history[9]["epoch"], history[2]["epoch"]);
}

TEST(ApiReadTest, StatusDoesNotWaitForASlowHeadroomComputation) {
  ApiHarness api;
  api.is_background_paused = true;
  const auto first = api.start_request("GET /v1/status");
  api.start_request("GET /metrics");
  api.advance_time(200ms);
  EXPECT_EQ(Json::parse(first->value().body)["headroom"], nullptr);

  api.is_background_paused = false;
  api.advance_time({});
  EXPECT_EQ(request_json(api, "GET /v1/status")["headroom"]["rack"]["survivable"], true);
  EXPECT_EQ(api.background_task_count, 2U) << "one headroom and one forecast";
}

TEST(ApiReadTest, HeadroomIsNeitherComputedNorOutdatedWhileARecoveryStartsVms) {
  ApiHarness api;
  api.cpu_time_step = 500ms;
  request_json(api, "GET /v1/status");
  ClusterModel& model = api.backend.model;
  model.fence_rack("r1");
  model.run_planner();
  api.service.publish_events({{ClusterEventKind::kHostFenced, model.get_state().get_revision()}});
  EXPECT_EQ(request_json(api, "GET /v1/status")["headroom"], nullptr);
  EXPECT_EQ(api.background_task_count, 2U) << "one headroom and one forecast";
  model.settle();
  EXPECT_EQ(request_json(api, "GET /v1/status")["headroom"]["rack"]["survivable"], false);
}

TEST(ApiReadTest, BackupDecodes) {
  ApiHarness api(5);
  EXPECT_EQ(decode_backup(api.send_request("GET /v1/backup").body).value().vms_size(), 5);
}

TEST(ApiEventTest, LimitDoesNotSplitARevision) {
  ApiHarness api;
  api.service.publish_events({{.revision = LogIndex(5), .vm = "a"},
                              {.revision = LogIndex(5), .vm = "b"},
                              {.revision = LogIndex(7), .vm = "c"}});
  const Json page = request_json(api, "GET /v1/events?after=0&limit=1");
  EXPECT_THAT(collect_field(page["events"], "vm"), ElementsAre("a", "b"));
  EXPECT_EQ(page["revision"], 5);
  for (const char* query : {"after=5", "limit=1", "vm=c"}) {
    EXPECT_THAT(
        collect_field(request_json(api, fmt::format("GET /v1/events?{}", query))["events"], "vm"),
        ElementsAre("c"));
  }
}

TEST(ApiEventTest, SnapshotIsReportedAsOneGap) {
  ApiHarness api;
  const HttpResponse stream = api.send_request("GET /v1/events?follow=true&after=5");
  api.service.publish_snapshot(LogIndex(9));
  api.advance_time(50ms);
  EXPECT_EQ(Json::parse(*stream.read_next_chunk())["event"], "gap");
  EXPECT_EQ(stream.read_next_chunk(), "");
  EXPECT_EQ(request_json(api, "GET /v1/events?after=9")["has_gap"], false);
}

TEST(ApiEventTest, StreamSendsEachEventOnceAndReportsAGap) {
  ApiHarness api;
  const HttpResponse stream = api.send_request("GET /v1/events?follow=true");
  api.service.publish_events({{.revision = LogIndex(5), .vm = "a"}});
  api.advance_time(50ms);
  EXPECT_EQ(Json::parse(*stream.read_next_chunk())["vm"], "a");
  EXPECT_EQ(stream.read_next_chunk(), "");
  api.advance_time(2s);
  EXPECT_EQ(stream.read_next_chunk(), "\n");

  EventList events;
  while (events.size() <= EventBuffer::kCapacity) {
    events.push_back({.revision = LogIndex(6), .vm = "b"});
  }
  api.service.publish_events(events);
  api.advance_time(50ms);
  const std::string lines = *stream.read_next_chunk();
  EXPECT_EQ(Json::parse(lines.substr(0, lines.find('\n')))["event"], "gap");
  EXPECT_EQ(request_json(api, "GET /v1/events?after=5&vm=a")["has_gap"], true);
}

}  // namespace
}  // namespace qfence

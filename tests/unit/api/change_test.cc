#include "unit/api/api_assertions.h"

namespace qfence {
namespace {

using testing::HasSubstr;

constexpr int kVmCountAtRackHeadroom = 384;
constexpr const char* kExtraVm = R"({"name": "extra", "memory_mib": 1024, "vcpus": 1})";

std::uint64_t get_revision(const ApiHarness& api) {
  return api.backend.model.get_state().get_revision().get_value();
}

TEST(ApiChangeTest, BadInputNamesItsCauseAndReachesNoLog) {
  struct Case {
    std::string request_line;
    std::string body;
    int status;
    std::string message_part;
  };
  std::string wide_object = "{";
  for (int index = 0; index < 300; ++index) {
    wide_object += fmt::format("\"{}\": 0,", index);
  }
  const Case cases[] = {
      {"POST /v1/vms", "{\n\"name\": }", 400, "line 2, column 9"},
      {"POST /v1/vms", "[]", 400, "expected an object, found an array"},
      {"POST /v1/vms", R"({"memory": 1})", 400, "unknown field 'memory'"},
      {"POST /v1/vms", R"({"vcpus": -1})", 400, "vcpus: expected an integer"},
      {"POST /v1/vms", R"({"vcpus": 4294967297})", 400, "vcpus: expected an integer"},
      {"POST /v1/vms", R"({"memory_mib": 1.5})", 400, "memory_mib: expected"},
      {"POST /v1/vms", R"({"memory_mib": 1e999})", 400, "number overflow"},
      {"POST /v1/vms", R"({"ha": "no"})", 400, "ha: expected true or false"},
      {"POST /v1/vms", R"({"ha": true, "ha": false})", 400, "duplicate JSON field 'ha'"},
      {"POST /v1/vms", R"({"initial_hosts": ["r1", 2]})", 400,
       "initial_hosts[1]: expected a string"},
      {"POST /v1/vms", R"({"name": "a", "vcpus": 1})", 400, "memory_mib"},
      {"POST /v1/vms", std::string(100'000, '['), 413, "nesting exceeds 16"},
      {"POST /v1/vms", wide_object, 413, "more than 256 fields"},
      {"POST /v1/vms/apply", R"({"vms": {}})", 400, "vms: expected an array"},
      {"POST /v1/vms/vm-1/disable", R"({"vm": "vm-2"})", 400, "differs from 'vm-1'"},
      {"POST /v1/vms/vm-1/disable?dryrun=true", "", 400, "unknown query parameter 'dryrun'"},
      {"POST /v1/vms/vm-1/disable?dry_run", "", 400, "dry_run: expected true or false"},
      {"POST /v1/vms/a%0Ab/disable", "", 400, "name"},
      {"PATCH /v1/settings", R"({"on_lease_loss": "halt"})", 400, "one of kill, pause"},
      {"PATCH /v1/settings", R"({"lease_ms": 10})", 400, "lease_ms"},
      {"POST /v1/tokens", R"({"name": "a", "secret_hash": "x"})", 400,
       "unknown field 'secret_hash'"},
      {"POST /v1/plan", R"({"fail": "r1"})", 400, "host or rack names"},
      {"POST /v1/plan", R"({"fail": ["r9"]})", 404, "r9"},
      {"GET /v1/vms?state=runing", "", 400, "expected one of stopped, queued"},
      {"GET /v1/vms?rack=r9", "", 404, "rack r9 does not exist"},
      {"GET /v1/vms?limit=0", "", 400, "limit: expected an integer of at least 1"},
      {"GET /v1/vms?cursor=x", "", 400, "cursor: expected an integer"},
      {"GET /v1/vms/absent", "", 404, "VM absent does not exist"}};
  ApiHarness api;
  const std::uint64_t revision = get_revision(api);
  for (const auto& [request_line, body, status, message_part] : cases) {
    EXPECT_THAT(api.send_request(request_line, body), is_refusal(status, message_part));
  }
  EXPECT_EQ(get_revision(api), revision);
}

TEST(ApiChangeTest, OnlyAnUnknownOutcomeIsNotARefusal) {
  const HttpResponse response = make_error_response({ErrorCode::kUnknownOutcome, "timeout"});
  EXPECT_EQ(response.status, 504);
  EXPECT_EQ(Json::parse(response.body)["error"]["outcome"], "unknown");
}

TEST(ApiChangeTest, RelocationMovesTheVmAndIsAudited) {
  ApiHarness api(0);
  api.backend.model.add_vm("db", {1024, 1}, 500, "r1-h1");
  api.backend.model.settle();
  const Json change = request_json(api, "POST /v1/vms/db/relocate", R"({"to": "r3-h2"})");
  EXPECT_EQ(request_json(api, "GET /v1/vms/db")["vm"]["target_host"], "r3-h2");
  api.backend.model.settle();
  EXPECT_EQ(api.backend.model.locate_vm("db"), "r3-h2");

  const Json record = request_json(api, "GET /v1/audit?limit=1")["records"][0];
  EXPECT_EQ(record["revision"], change["revision"]);
  EXPECT_EQ(record["actor"], "root");
  EXPECT_THAT(record["action"].get<std::string>(), testing::StartsWith("relocate_vm db"));
}

TEST(ApiChangeTest, ApplyNamesEveryBadVmAndAddsNone) {
  ApiHarness api(0);
  const HttpResponse response = api.send_request(
      "POST /v1/vms/apply", fmt::format(R"({{"vms": [{0}, {{"name": "b"}}, {0}, 7]}})", kExtraVm));
  EXPECT_THAT(response, is_refusal(400, "3 of 4 VMs are invalid"));
  const Json details = Json::parse(response.body)["error"]["details"];
  ASSERT_EQ(details.size(), 3U);
  EXPECT_EQ(
      details[1],
      Json({{"field", "vms"}, {"index", 2}, {"message", "VM extra is already defined by vms[0]"}}));
  EXPECT_EQ(api.backend.model.get_state().get_vms().size(), 0U);
}

TEST(ApiChangeTest, DryRunReportsTheDifferenceAndStoresNothing) {
  ApiHarness api(3);
  Json specs = request_json(api, "GET /v1/vms?view=spec")["vms"];
  specs[0]["priority"] = 900;
  specs[1]["enabled"] = false;
  specs.push_back(Json::parse(kExtraVm));
  const std::uint64_t revision = get_revision(api);

  const Json change =
      request_json(api, "POST /v1/vms/apply?dry_run=true", Json({{"vms", specs}}).dump());
  EXPECT_EQ(change["added"], Json::array({"extra"}));
  EXPECT_EQ(change["updated"], Json::array({"vm-1", "vm-2"}));
  EXPECT_EQ(change["unchanged_count"], 1);
  EXPECT_THAT(api.send_request("DELETE /v1/vms/absent?dry_run=true"), is_refusal(404, "absent"));
  EXPECT_FALSE(
      request_json(api, "POST /v1/tokens?dry_run=true", R"({"name": "a"})").contains("token"));
  EXPECT_EQ(get_revision(api), revision);
}

TEST(ApiChangeTest, ValidationAloneOmitsTheWarningsOfADryRunButNotItsRefusal) {
  ApiHarness api(3);
  const char* request = "POST /v1/vms/apply?dry_run=true";
  const char* body = R"({"vms": [{"name": "huge", "memory_mib": 9999999, "vcpus": 1}]})";
  EXPECT_FALSE(request_json(api, request, body)["warnings"].empty());
  api.prefers_validation_only = true;
  const Json change = request_json(api, request, body);
  EXPECT_EQ(change["added"], Json::array({"huge"}));
  EXPECT_TRUE(change["warnings"].empty());
  EXPECT_THAT(api.send_request("DELETE /v1/vms/absent?dry_run=true"), is_refusal(404, "absent"));
}

TEST(ApiChangeTest, SettingsAndRulesRoundTrip) {
  ApiHarness api;
  Json settings = request_json(api, "GET /v1/settings")["settings"];
  settings["preemption"] = true;
  request_json(api, "PATCH /v1/settings", settings.dump());
  settings["lease_ms"] = 9000;
  EXPECT_THAT(api.send_request("PATCH /v1/settings", settings.dump()).body, HasSubstr("lease_ms"));
  request_json(api, "PATCH /v1/settings", R"({"lease_ms": 9000})");
  EXPECT_EQ(request_json(api, "GET /v1/settings")["settings"], settings);

  request_json(api, "PUT /v1/rules/apart",
               R"({"kind": "rack_anti_affinity", "vms": ["vm-1", "vm-2"]})");
  const Json rule = request_json(api, "GET /v1/rules")["rules"][0];
  EXPECT_EQ(rule["kind"], "rack_anti_affinity");
  request_json(api, "PUT /v1/rules/apart", rule.dump());
  request_json(api, "DELETE /v1/rules/apart");
  EXPECT_EQ(request_json(api, "GET /v1/rules")["rules"], Json::array());
}

TEST(ApiChangeTest, ApplyListsChangedRulesFieldsAndMovedVms) {
  ApiHarness api(3);
  const Json rule = {{"name", "pin"}, {"kind", "required_location"}, {"vms", {"vm-1"}}};
  const std::string rack = request_json(api, "GET /v1/vms/vm-1")["vm"]["rack"];
  Json inventory = {{"vms", Json::array()}, {"rules", Json::array({rule})}};
  inventory["rules"][0]["racks"] = {rack};
  const Json first = request_json(api, "POST /v1/vms/apply", inventory.dump());
  EXPECT_EQ(first["added_rules"], Json::array({"pin"}));
  EXPECT_FALSE(first.contains("moved"));

  inventory["rules"][0]["racks"] = {rack == "r1" ? "r2" : "r1"};
  for (const char* request_line : {"POST /v1/vms/apply?dry_run=true", "POST /v1/vms/apply"}) {
    const Json change = request_json(api, request_line, inventory.dump());
    EXPECT_EQ(change["updated_rules"], Json::array({"pin"}));
    EXPECT_EQ(change["moved"], Json::array({"vm-1"}));
    ASSERT_EQ(change["changed_fields"].size(), 1U);
    EXPECT_EQ(change["changed_fields"][0]["old"], Json::array({rack}));
  }
}

TEST(ApiChangeTest, ReplayedApplyReportsNoChange) {
  ApiHarness api;
  api.idempotency_key = "first";
  const std::string inventory = Json({{"vms", Json::array({Json::parse(kExtraVm)})}}).dump();
  const Json first = request_json(api, "POST /v1/vms/apply", inventory);
  api.backend.model.execute("remove_vm { vm: 'extra' }");
  api.backend.model.settle();
  const Json second = request_json(api, "POST /v1/vms/apply", inventory);
  EXPECT_EQ(second["revision"], first["revision"]);
  EXPECT_EQ(second["added"], Json::array());
  EXPECT_EQ(second["replayed"], true);
}

TEST(ApiChangeTest, IfMatchRefusesAChangeOfAChangedResource) {
  for (const auto& [read, change, body] :
       {std::tuple("GET /v1/vms/vm-1", "POST /v1/vms/vm-1/disable", ""),
        std::tuple("GET /v1/settings", "PATCH /v1/settings", R"({"preemption": true})"),
        std::tuple("GET /v1/rules", "PUT /v1/rules/a",
                   R"({"kind": "affinity", "vms": ["vm-1", "vm-2"]})")}) {
    ApiHarness api;
    api.if_match = api.send_request(read).headers.at(0).second;
    api.idempotency_key = "first";
    const Json first = request_json(api, change, body);
    EXPECT_EQ(request_json(api, change, body)["revision"], first["revision"]);
    api.idempotency_key = "second";
    EXPECT_THAT(api.send_request(change, body), is_refusal(412, "another request has changed"));
  }
}

TEST(ApiAdmissionTest, CheckUnderLoadRunsIfPreferredAndIsOtherwiseReportedAsSkipped) {
  for (const bool is_preferred : {false, true}) {
    ApiHarness api(kVmCountAtRackHeadroom);
    for (int count = 0; count < 20; ++count) {
      EXPECT_FALSE(
          request_json(api, "POST /v1/vms/vm-1/enable").contains("headroom_check_skipped"));
    }
    api.prefers_headroom_check = is_preferred;
    const Json response = request_json(api, "POST /v1/vms", kExtraVm);
    EXPECT_EQ(response.contains("headroom_check_skipped"), !is_preferred);
    EXPECT_EQ(response["warnings"].size(), is_preferred ? 1U : 0U);
  }
}

void add_disabled_vms(ApiHarness& api) {
  cluster_pb::Command command;
  for (int index = 0; index < 10'000; ++index) {
    cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms();
    spec.set_name(fmt::format("disabled-{}", index));
    spec.set_memory_mib(1);
    spec.set_vcpus(1);
    spec.set_enabled(false);
  }
  api.backend.model.execute(command);
}

TEST(ApiStatusTest, LargeClusterListsANewProblemLaterAndAnEndedOneAtOnce) {
  ApiHarness api;
  add_disabled_vms(api);
  ClusterModel& model = api.backend.model;
  for (const Host& host : ChunkedTable(model.get_state().get_hosts())) {
    model.submit_for_host("report_hypervisor", host.get_name(),
                          "is_responsive: true offers: 'bridge' offers: 'bridge br1'");
  }
  const auto list_problem_vms = [&] { return request_json(api, "GET /v1/status")["problem_vms"]; };
  EXPECT_EQ(list_problem_vms(), Json::array());
  model.execute(parse_command(
      "apply_vms { vms { name: 'web' memory_mib: 1024 vcpus: 1 libvirt_xml: \"<domain type='kvm'>"
      "<devices><interface type='bridge'><source bridge='br0'/></interface></devices></domain>\" "
      "} }"));
  EXPECT_EQ(list_problem_vms(), Json::array());
  api.advance_time(2s);
  EXPECT_EQ(list_problem_vms(), Json::array({"web"}));
  model.execute(parse_command("disable_vm { vm: 'web' }"));
  EXPECT_EQ(list_problem_vms(), Json::array());
}

TEST(ApiAdmissionTest, CheckOfALargeClusterRunsOnlyIfPreferred) {
  ApiHarness api(kVmCountAtRackHeadroom);
  add_disabled_vms(api);
  EXPECT_TRUE(
      request_json(api, "POST /v1/vms/disabled-1/enable").contains("headroom_check_skipped"));
  api.prefers_headroom_check = true;
  EXPECT_FALSE(
      request_json(api, "POST /v1/vms/disabled-2/enable").contains("headroom_check_skipped"));
}

TEST(ApiAdmissionTest, PreferredCheckOfAVmChangeIsSkippedWhileRecoveredVmsStart) {
  ApiHarness api(48);
  api.prefers_headroom_check = true;
  const auto is_check_skipped = [&](int priority) {
    const std::string body = fmt::format(
        R"({{"action": "set", "vms": ["vm-1"], "fields": {{"priority": {}}}}})", priority);
    return request_json(api, "POST /v1/vms/change", body).contains("headroom_check_skipped");
  };
  ClusterModel& model = api.backend.model;
  model.fence_rack("r1");
  model.run_planner();
  api.service.publish_events({{ClusterEventKind::kHostFenced, model.get_state().get_revision()}});
  EXPECT_TRUE(is_check_skipped(100));
  model.settle();
  EXPECT_FALSE(is_check_skipped(200));
}

TEST(ApiAdmissionTest, OnlyTheRequestThatEndsTheHeadroomGetsAWarning) {
  ApiHarness api(kVmCountAtRackHeadroom);
  request_json(api, "POST /v1/vms/vm-1/disable");
  api.backend.model.settle();
  EXPECT_EQ(request_json(api, "POST /v1/vms", kExtraVm)["warnings"], Json::array());
  api.backend.model.settle();
  EXPECT_THAT(request_json(api, "POST /v1/vms/vm-1/enable")["warnings"].dump(),
              HasSubstr("the loss of rack"));
  EXPECT_TRUE(api.backend.model.get_vm("vm-1").is_enabled);
}

TEST(ApiAdmissionTest, AdmissionControlRefusesTheSecondOfTwoConcurrentRequests) {
  ApiHarness api(kVmCountAtRackHeadroom - 1);
  request_json(api, "PATCH /v1/settings", R"({"admission_control": true})");
  api.is_background_paused = true;
  const auto first = api.start_request("POST /v1/vms", kExtraVm);
  const auto second =
      api.start_request("POST /v1/vms", R"({"name": "last", "memory_mib": 1024, "vcpus": 1})");
  api.is_background_paused = false;
  api.advance_time({});
  EXPECT_EQ(first->value().status, 200);
  EXPECT_THAT(second->value(), is_refusal(409, "refused by admission control"));
  EXPECT_EQ(api.backend.model.get_state().find_vm("last"), nullptr);
}

TEST(ApiAdmissionTest, RetryReturnsTheFirstRevisionAlthoughTheRequestWouldNowBeRefused) {
  ApiHarness api(kVmCountAtRackHeadroom);
  request_json(api, "PATCH /v1/settings", R"({"admission_control": true})");
  api.idempotency_key = "first";
  const Json change = request_json(api, "POST /v1/vms/vm-1/enable");
  api.backend.model.execute("disable_vm { vm: 'vm-1' }");
  api.backend.model.add_vm("extra", {1024, 1});
  api.backend.model.settle();

  EXPECT_EQ(request_json(api, "POST /v1/vms/vm-1/enable")["revision"], change["revision"]);
  api.idempotency_key = "second";
  EXPECT_THAT(api.send_request("POST /v1/vms/vm-1/enable"), is_refusal(409, "admission control"));
  EXPECT_FALSE(api.backend.model.get_vm("vm-1").is_enabled);
}

TEST(ApiAdmissionTest, EveryAddedVmThatFitsNoHostGetsAWarning) {
  ApiHarness api(kVmCountAtRackHeadroom);
  api.cpu_time_step = 20ms;
  for (int index = 0; index < 50; ++index) {
    const Json vm = {
        {"name", fmt::format("huge-{}", index)}, {"memory_mib", 1 << 20}, {"vcpus", 1}};
    EXPECT_THAT(request_json(api, "POST /v1/vms", vm.dump())["warnings"].dump(),
                HasSubstr("fits no host"));
  }
}

TEST(ApiAdmissionTest, LargeInventoryGetsItsWarnings) {
  ApiHarness api;
  Json inventory;
  for (int index = 0; index < 1000; ++index) {
    inventory["vms"].push_back(
        {{"name", fmt::format("new-{}", index)}, {"memory_mib", 1024}, {"vcpus", 1}});
  }
  EXPECT_THAT(api.send_request("POST /v1/vms/apply", inventory.dump()).body,
              HasSubstr("stays queued"));
  EXPECT_NE(api.backend.model.get_state().find_vm("new-0"), nullptr);
}

TEST(ApiAdmissionTest, RefusalOfALargeInventoryNamesTheElement) {
  ApiHarness api;
  Json inventory;
  for (int index = 0; index < 1000; ++index) {
    inventory["vms"].push_back({{"name", std::to_string(index)}, {"memory_mib", 1}, {"vcpus", 1}});
  }
  inventory["vms"][700]["initial_hosts"] = {"unknown"};
  const Json response = Json::parse(api.send_request("POST /v1/vms/apply", inventory.dump()).body);
  EXPECT_EQ(response.at("error").at("details").at(0).at("index"), 700);
}

TEST(ApiAdmissionTest, FrequentRequestsCauseFewAnalyses) {
  // At 1,000 requests/s the checks stop. At 100 requests/s their CPU time is limited.
  for (const auto& [interval, cost] : {std::pair(1ms, 0ms), std::pair(10ms, 20ms)}) {
    ApiHarness api(kVmCountAtRackHeadroom);
    api.cpu_time_step = cost;
    for (int index = 0; index < 1000; ++index) {
      request_json(api, "POST /v1/vms/vm-1/enable");
      api.advance_time(interval);
      api.backend.model.advance_time(interval.count());
    }
    EXPECT_LE(api.background_task_count, 20U) << "interval_ms=" << interval.count();
  }
}

}  // namespace
}  // namespace qfence

#include <regex>
#include <set>

#include "unit/api/api_assertions.h"

namespace qfence {
namespace {

std::string make_request_line(const Route& route) {
  return route.method + ' ' + std::regex_replace(route.path, std::regex("\\{name\\}"), "x");
}

std::string describe_route(const Route& route) {
  const std::set parameters(route.query_parameters.begin(), route.query_parameters.end());
  return fmt::format("{} {} access={} query={}", route.method, route.path,
                     static_cast<int>(route.access), fmt::join(parameters, ","));
}

Route parse_operation(const Json& document, std::string method, const std::string& path,
                      const Json& operation) {
  std::ranges::transform(method, method.begin(), ::toupper);
  Route route{method, path, Access::kReadOnly};
  if (operation.contains("security")) {
    route.access = std::array{Access::kPublic, Access::kAdmin, Access::kOperator}.at(
        operation["security"].size());
  }
  for (const Json& entry : operation.value("parameters", Json::array())) {
    const Json& parameter =
        entry.contains("$ref")
            ? document.at(Json::json_pointer(entry["$ref"].get<std::string>().substr(1)))
            : entry;
    if (parameter["in"] == "query") {
      route.query_parameters.push_back(parameter["name"]);
    }
  }
  return route;
}

TEST(ApiAccessTest, OpenApiDocumentHasEachRouteWithItsAccessAndParameters) {
  ApiHarness api;
  const Json document = request_json(api, "GET /openapi.json");
  std::set<std::string> documented;
  for (const auto& [path, operations] : document["paths"].items()) {
    for (const auto& [method, operation] : operations.items()) {
      if (!operation.contains("tags")) {  // The daemon adds the routes that are tagged "setup".
        documented.insert(describe_route(parse_operation(document, method, path, operation)));
      }
    }
  }
  std::set<std::string> served;
  for (const Route& route : api.service.get_routes()) {
    if (!std::regex_match(route.path, std::regex("/|.*\\.(css|js|svg)"))) {
      served.insert(describe_route(route));
    }
  }
  EXPECT_THAT(documented, testing::ContainerEq(served));
}

TEST(ApiAccessTest, EveryClusterRouteNeedsAValidToken) {
  ApiHarness api;
  for (const char* token : {"", "wrong"}) {
    api.token = token;
    for (const Route& route : api.service.get_routes()) {
      const bool is_protected = route.path.starts_with("/v1/") || route.path == "/metrics";
      EXPECT_EQ(api.send_request(make_request_line(route)).status, is_protected ? 401 : 200)
          << route.path;
    }
  }
}

TEST(ApiAccessTest, ReadOnlyTokenChangesNothing) {
  ApiHarness api;
  api.token = ModelBackend::kReadOnlyToken;
  const LogIndex revision = api.backend.model.get_state().get_revision();
  for (const Route& route : api.service.get_routes()) {
    const bool is_permitted = route.path == "/v1/plan" || route.path == "/v1/roll/preview" ||
                              (route.method == "GET" && route.path != "/v1/backup" &&
                               route.path != "/v1/tokens" && route.path != "/v1/webhook");
    EXPECT_EQ(api.send_request(make_request_line(route)).status != 403, is_permitted) << route.path;
  }
  EXPECT_EQ(api.backend.model.get_state().get_revision(), revision);
}

TEST(ApiAccessTest, RemovalOfATokenEndsItsAccessAndItsStream) {
  ApiHarness api;
  const std::string secret = request_json(api, "POST /v1/tokens", R"({"name": "ci"})")["token"];
  for (const char* request_line : {"GET /v1/tokens", "GET /v1/audit"}) {
    EXPECT_EQ(api.send_request(request_line).body.find(secret), std::string::npos);
  }
  api.token = secret;
  EXPECT_THAT(api.send_request("POST /v1/cluster/disarm"),
              is_refusal(403, "token ci is read-only"));
  const HttpResponse stream = api.send_request("GET /v1/events?follow=true");
  EXPECT_EQ(stream.read_next_chunk(), "");

  api.token = ModelBackend::kAdminToken;
  request_json(api, "DELETE /v1/tokens/ci");
  api.token = secret;
  EXPECT_THAT(api.send_request("GET /v1/status"), is_refusal(401, "was removed"));
  EXPECT_EQ(stream.read_next_chunk(), std::nullopt);
}

TEST(ApiAccessTest, LaggingHostServesNoReadToARemovedToken) {
  for (const char* request_line :
       {"GET /v1/vms", "GET /v1/status", "GET /v1/incidents", "GET /v1/drains", "GET /v1/backup",
        "GET /v1/cluster/rebalance", "POST /v1/cluster/disarm?dry_run=true"}) {
    ApiHarness api;
    api.token = request_json(api, "POST /v1/tokens", R"({"name": "ci", "role": "admin"})")["token"];
    api.backend.unapplied_command.emplace().mutable_remove_api_token()->set_name("ci");
    EXPECT_THAT(api.send_request(request_line), is_refusal(401, "was removed")) << request_line;
  }
}

TEST(ApiAccessTest, HostWithoutQuorumCannotTellThatATokenIsUnknown) {
  ApiHarness api;
  api.backend.mark_rack_unreachable("r1");
  api.backend.mark_rack_unreachable("r2");
  api.token = "created-by-the-majority";
  EXPECT_THAT(api.send_request("GET /v1/status"), is_refusal(503, "not current"));
}

TEST(ApiLoadTest, RateLimitAppliesToEachTokenSeparately) {
  ApiHarness api(8, {.requests_per_second = 10});
  api.token = "wrong";
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(api.send_request("GET /v1/settings").status, index < 10 ? 401 : 429);
  }
  api.token = ModelBackend::kAdminToken;
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(api.send_request("GET /v1/settings").status, index < 10 ? 200 : 429);
  }
  api.advance_time(1s);
  request_json(api, "GET /v1/settings");
}

TEST(ApiLoadTest, ListsAreShedBeforeStatusAndChanges) {
  ApiHarness api(8, {.list_time_fraction = 0.01});
  api.time_step = 2s;
  request_json(api, "GET /v1/vms");
  request_json(api, "GET /v1/vms");
  api.time_step = {};
  EXPECT_THAT(api.send_request("GET /v1/vms"), is_refusal(429, "lists take more than 1%"));
  request_json(api, "GET /v1/status");
  request_json(api, "POST /v1/vms/vm-1/disable");
  api.advance_time(200s);
  request_json(api, "GET /v1/vms");
}

TEST(ApiLoadTest, PendingRequestsAndAnalysesAreBounded) {
  for (const ApiLimits& limits :
       {ApiLimits{.max_pending_requests = 1}, ApiLimits{.max_pending_analyses = 1}}) {
    ApiHarness api(8, limits);
    api.is_background_paused = true;
    const auto first = api.start_request("POST /v1/plan", R"({"fail": ["r1"]})");
    EXPECT_THAT(api.send_request("POST /v1/plan", R"({"fail": ["r2"]})"),
                is_refusal(429, "pending"));
    api.is_background_paused = false;
    api.advance_time({});
    EXPECT_EQ(first->value().status, 200);
    request_json(api, "POST /v1/plan", R"({"fail": ["r2"]})");
  }
}

TEST(ApiLoadTest, ClosedStreamFreesItsSlot) {
  ApiHarness api(8, {.max_event_streams = 1});
  HttpResponse stream = api.send_request("GET /v1/events?follow=true");
  EXPECT_EQ(stream.status, 200);
  EXPECT_THAT(api.send_request("GET /v1/events?follow=true"), is_refusal(429, "event streams"));
  stream = {};
  EXPECT_EQ(api.send_request("GET /v1/events?follow=true").status, 200);
}

}  // namespace
}  // namespace qfence

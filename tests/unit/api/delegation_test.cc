#include <regex>

#include "unit/api/api_assertions.h"

namespace qfence {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// vm-1 and vm-2 are in the operator's scope.
class ApiDelegationTest : public testing::Test {
 protected:
  ApiDelegationTest() {
    set_tag("vm-1", "web");
    set_tag("vm-2", "cache");
    operator_token_ =
        create_token(R"({"name": "team", "role": "operator", "scope_tags": ["web", "cache"]})");
  }

  std::string create_token(const std::string& body) {
    return request_json(api_, "POST /v1/tokens", body)["token"];
  }
  void set_tag(const std::string& vm, const std::string& tag) {
    request_json(api_, "POST /v1/vms/change",
                 Json{{"action", "set"}, {"vms", {vm}}, {"add_tags", {tag}}}.dump());
  }
  std::vector<std::string> list_disabled_vms() {
    const Json response = request_json(api_, "GET /v1/vms?enabled=false");
    std::vector<std::string> names;
    for (const Json& vm : response["vms"]) {
      names.push_back(vm["name"]);
    }
    return names;
  }

  ApiHarness api_;
  std::string operator_token_;
};

TEST_F(ApiDelegationTest, PatternSelectsOnlyTheScope) {
  api_.token = operator_token_;
  const std::string body = R"({"action": "disable", "vms": ["*"]})";
  EXPECT_EQ(request_json(api_, "POST /v1/vms/change?dry_run=true", body)["selected"],
            Json({"vm-1", "vm-2"}));
  request_json(api_, "POST /v1/vms/change", body);
  EXPECT_THAT(list_disabled_vms(), ElementsAre("vm-1", "vm-2"));
  EXPECT_THAT(api_.send_request("POST /v1/vms/change", R"({"action": "disable", "vms": ["*3"]})"),
              is_refusal(404, "token's tags"));
  request_json(api_, "POST /v1/vms/vm-1/enable");
  EXPECT_THAT(list_disabled_vms(), ElementsAre("vm-2"));
}

TEST_F(ApiDelegationTest, RequestOutsideTheScopeIsRefusedAsAWholeAndAudited) {
  api_.token = operator_token_;
  for (const auto& [request_line, body] : std::vector<std::pair<std::string, std::string>>{
           {"POST /v1/vms/vm-3/disable", ""},
           {"POST /v1/vms/vm-3/restart?dry_run=true", ""},
           {"POST /v1/vms/change", R"({"action": "disable", "vms": ["vm-1", "vm-3"]})"},
           {"POST /v1/vms/change", R"({"action": "remove", "vms": ["vm-1"]})"},
           {"POST /v1/vms/change", R"({"action": "release", "vms": ["vm-1"]})"},
           {"POST /v1/vms/change", R"({"action": "set", "vms": ["vm-1"], "add_tags": ["x"]})"},
           {"POST /v1/vms/vm-1/migrate", R"({"bandwidth_mib_s": 9000})"},
           {"POST /v1/cluster/disarm", ""}}) {
    EXPECT_THAT(api_.send_request(request_line, body), is_refusal(403, "token team")) << body;
    const Json record = request_json(api_, "GET /v1/audit?limit=1")["records"][0];
    EXPECT_EQ(record["actor"], "team");
    EXPECT_EQ(record["action"], "record_refusal " + request_line);
    EXPECT_THAT(record["error"].get<std::string>(), HasSubstr("token team"));
  }
  EXPECT_THAT(api_.send_request("POST /v1/vms/change",
                                R"({"action": "disable", "vms": ["*"], "scope_tags": ["db"]})"),
              is_refusal(400, "scope_tags"));
  EXPECT_THAT(list_disabled_vms(), ElementsAre());
}

TEST_F(ApiDelegationTest, OnlyTheRoutesThatStartStopOrMoveVmsAcceptChanges) {
  api_.token = operator_token_;
  const std::regex permitted(
      "/v1/(plan|roll/preview|vms/\\{name\\}/"
      "(enable|disable|restart|relocate|migrate|cancel-migration))");
  for (const Route& route : api_.service.get_routes()) {
    if (route.method != "GET") {
      const std::string path = std::regex_replace(route.path, std::regex("\\{name\\}"), "vm-1");
      EXPECT_EQ(api_.send_request(route.method + ' ' + path).status != 403,
                std::regex_match(route.path, permitted))
          << route.path;
    }
  }
}

TEST_F(ApiDelegationTest, MoveOfAnAffinityGroupNeedsEveryMemberInTheScope) {
  request_json(api_, "PUT /v1/rules/pair", R"({"kind": "affinity", "vms": ["vm-1", "vm-3"]})");
  api_.token = operator_token_;
  EXPECT_THAT(api_.send_request("POST /v1/vms/vm-1/relocate"),
              is_refusal(403, "VM vm-3, which moves with vm-1,"));
  request_json(api_, "POST /v1/vms/vm-1/disable");
}

TEST_F(ApiDelegationTest, ScopeIsCheckedAtTheRequestsPositionInTheLog) {
  api_.token = operator_token_;
  cluster_pb::ChangeVms& change = *api_.backend.unapplied_command.emplace().mutable_change_vms();
  change.set_action(cluster_pb::ChangeVms::SET);
  change.add_vms("vm-1");
  change.add_remove_tags("web");
  EXPECT_THAT(api_.send_request("POST /v1/vms/change", R"({"action": "disable", "vms": ["vm-1"]})"),
              is_refusal(403, "VM vm-1 lacks"));
}

TEST_F(ApiDelegationTest, TokenExpires) {
  const std::string token = create_token(R"({"name": "ci", "role": "admin", "ttl_s": 60})");
  api_.token = token;
  const HttpResponse stream = api_.send_request("GET /v1/events?follow=true");
  api_.backend.model.advance_time(59000);
  EXPECT_EQ(request_json(api_, "GET /v1/token")["token"]["expired"], false);
  api_.backend.model.advance_time(1000);
  EXPECT_THAT(api_.send_request("GET /v1/status"), is_refusal(401, "token ci has expired"));
  EXPECT_THAT(api_.send_request("POST /v1/cluster/disarm"), is_refusal(401, "has expired"));
  EXPECT_EQ(stream.read_next_chunk(), std::nullopt);

  api_.token = ModelBackend::kAdminToken;
  const std::string admin_name = request_json(api_, "GET /v1/token")["token"]["name"];
  EXPECT_NE(create_token(R"({"name": "ci", "role": "admin", "ttl_s": 60})"), token);
  EXPECT_THAT(api_.send_request("DELETE /v1/tokens/" + admin_name),
              is_refusal(409, "last admin token that does not expire"));
}

TEST_F(ApiDelegationTest, TokenExpiresWhileTheClusterIsDown) {
  api_.token = create_token(R"({"name": "ci", "role": "admin", "ttl_s": 60})");
  api_.backend.local_wall_time_ms = request_json(api_, "GET /v1/token")["token"]["expiry_time_ms"];
  EXPECT_THAT(api_.send_request("POST /v1/cluster/accept-bare-majority"),
              is_refusal(401, "has expired"));
}

TEST_F(ApiDelegationTest, InvalidTokenIsRefused) {
  for (const char* body :
       {R"({"name": "a", "role": "operator"})", R"({"name": "a", "scope_tags": ["web"]})",
        R"({"name": "a", "role": "operator", "scope_tags": ["*"]})",
        R"({"name": "a", "ttl_s": 0})"}) {
    EXPECT_EQ(api_.send_request("POST /v1/tokens", body).status, 400) << body;
  }
}

}  // namespace
}  // namespace qfence

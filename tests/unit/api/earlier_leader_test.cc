#include "core/state/founding.h"
#include "unit/api/api_assertions.h"
#include "unit/known_issues/known_issue.h"

namespace qfence {
namespace {

class EarlierLeaderTest : public testing::Test {
 protected:
  EarlierLeaderTest() {
    cluster_pb::Founding founding;
    *founding.add_hosts() = make_host_spec("h1", "r1", {1024, 1});
    *founding.add_api_tokens() = api_.backend.model.get_state().get_api_tokens().front();
    StateData data = make_founding_state(founding, 1).value().get_data();
    data.metadata.get_mutable().feature_version = 0;
    api_.backend.model = ClusterModel(ClusterState(data));
    api_.backend.model.add_vm("vm-1", {1024, 1});
    api_.backend.ignores_preconditions = true;
  }

  ApiHarness api_;
};

TEST_F(EarlierLeaderTest, LaggingHostRefusesARemovedToken) {
  api_.token = request_json(api_, "POST /v1/tokens", R"({"name": "ci", "role": "admin"})")["token"];
  api_.backend.unapplied_command.emplace().mutable_remove_api_token()->set_name("ci");
  EXPECT_THAT(api_.send_request("POST /v1/vms/vm-1/disable"), is_refusal(401, "was removed"));
  EXPECT_TRUE(api_.backend.model.get_vm("vm-1").is_enabled);
}

TEST_F(EarlierLeaderTest, OutdatedEntityTagIsRefusedExceptInARetry) {
  api_.if_match = api_.send_request("GET /v1/vms/vm-1").headers.at(0).second;
  api_.idempotency_key = "first";
  const Json first = request_json(api_, "POST /v1/vms/vm-1/disable");
  EXPECT_EQ(request_json(api_, "POST /v1/vms/vm-1/disable")["revision"], first["revision"]);
  api_.idempotency_key = "second";
  EXPECT_THAT(api_.send_request("POST /v1/vms/vm-1/enable"), is_refusal(412, "another request"));
}

using EarlierLeaderKnownIssueTest = EarlierLeaderTest;

TEST_F(EarlierLeaderKnownIssueTest, SimultaneousChangeFailsTheEntityTag) {
  api_.if_match = api_.send_request("GET /v1/vms/vm-1").headers.at(0).second;
  api_.backend.concurrent_command =
      parse_command("apply_vms { vms { name: 'vm-1' memory_mib: 1024 vcpus: 1 priority: 7 } }");
  const auto response = api_.send_request("POST /v1/vms/vm-1/disable");
  ASSERT_EQ(api_.backend.model.get_vm("vm-1").get_latest_spec().priority(), 7U);
  CHECK_KNOWN_ISSUE(response.status == 412, "a leader of 0.4.0 ignores If-Match");
}

}  // namespace
}  // namespace qfence

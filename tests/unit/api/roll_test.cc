// What the next step of a roll waits for, and what prevents it.

#include "unit/api/api_assertions.h"

namespace qfence {
namespace {

class ApiRollTest : public testing::Test {
 protected:
  // `fields` are further VmSpec fields of the VM `db` on the first host, in text format.
  void drain_first_host(const std::string& fields) {
    model.execute(fmt::format(
        "apply_vms {{ vms {{ name: 'db' initial_hosts: 'r1-h1' memory_mib: 1 vcpus: 1 {} }} }}",
        fields));
    model.settle();
    request_json(api, "POST /v1/roll", R"({"by": "host", "runner": "test"})");
    take_step("drain");
  }

  void take_step(const std::string& action, const Json& hosts = Json::array()) {
    request_json(api, "PATCH /v1/roll",
                 dump_json({{"action", action}, {"runner", "test"}, {"hosts", hosts}}));
  }

  // Returns "KEY: FIRST REASON" for each list that is not empty.
  std::string describe_roll() {
    const Json roll = request_json(api, "GET /v1/roll")["roll"];
    std::string text;
    for (const char* key : {"failures", "blockers", "waits", "unreturned"}) {
      if (const Json& reasons = roll[key]["reasons"]; !reasons.empty()) {
        text += fmt::format("{}: {}", key, reasons[0].get<std::string>());
      }
    }
    return text;
  }

  ApiHarness api{0};
  ClusterModel& model = api.backend.model;
};

TEST_F(ApiRollTest, MigrationThatEndsInARestartIsAFailureUntilTheResumption) {
  drain_first_host("live_migration: true");
  model.run_planner();
  EXPECT_EQ(describe_roll(), "waits: VM db has yet to move");
  model.report_instance("r1-h1", "db", InstancePhase::kStopped, StopCause::kCrashed);
  model.settle();
  EXPECT_EQ(describe_roll(), "failures: the live migration of VM db has ended in a restart");
  take_step("resume");
  EXPECT_EQ(describe_roll(), "");
}

TEST_F(ApiRollTest, OnlyARebootAfterTheLatestAttemptCounts) {
  request_json(api, "POST /v1/roll", R"({"by": "rack", "runner": "test", "reboot": true})");
  take_step("drain");
  take_step("service");
  take_step("serviced", Json::array({"r1-h1"}));
  model.fence_rack("r1");
  model.join_host("r1-h1");
  take_step("resume");
  EXPECT_EQ(describe_roll(), "waits: host r1-h2 is fenced");
  model.join_host("r1-h2");
  take_step("service");
  take_step("serviced", Json::array({"r1-h2"}));
  EXPECT_EQ(describe_roll(), "waits: host r1-h2 has not rebooted yet");
  model.fence_host("r1-h2");
  model.join_host("r1-h2");
  EXPECT_EQ(describe_roll(), "");
}

TEST_F(ApiRollTest, RestartedVmMustBecomeReady) {
  drain_first_host("boot_ms: 3600000 ready_timeout_ms: 5000");
  model.settle();
  EXPECT_EQ(describe_roll(), "waits: VM db is booting");
  model.advance_time(5000);
  EXPECT_THAT(describe_roll(), testing::StartsWith("failures: VM db is not ready"));
}

TEST_F(ApiRollTest, ServicedHostMustHaveItsStorageAndAnotherHostMustKeepIt) {
  drain_first_host("");
  model.settle();
  model.submit_for_host("report_storage", "r4-h1", "is_reachable: false");
  EXPECT_EQ(describe_roll(), "blockers: host r4-h1 does not reach its storage");
  model.submit_for_host("report_storage", "r4-h1", "is_reachable: true");
  take_step("service");
  take_step("serviced", Json::array({"r1-h1"}));
  model.submit_for_host("report_storage", "r1-h1", "is_reachable: false");
  EXPECT_EQ(describe_roll(), "waits: host r1-h1 does not reach its storage");
}

}  // namespace
}  // namespace qfence

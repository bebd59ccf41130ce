#include "unit/api/api_assertions.h"

namespace qfence {
namespace {

TEST(ChangeOutcomeTest, ResponseNamesTheSelectionAtTheEntrysPositionInTheLog) {
  ApiHarness api;
  api.backend.model.execute("change_vms { action: SET vms: 'vm-1' add_tags: 'web' }");
  api.backend.concurrent_command =
      parse_command("change_vms { action: SET vms: 'vm-2' add_tags: 'web' }");
  const Json response =
      request_json(api, "POST /v1/vms/change", R"({"action": "disable", "tag": "web"})");
  EXPECT_FALSE(api.backend.model.get_vm("vm-2").is_enabled);
  EXPECT_EQ(response["selected"], Json::array({"vm-1", "vm-2"}));
}

TEST(ChangeOutcomeTest, DryRunOfARestartNamesEachVmThatMovesOrStops) {
  for (const bool has_preemption : {false, true}) {
    ApiHarness api(has_preemption ? 512 : 496);
    ClusterModel& model = api.backend.model;
    model.execute(
        fmt::format("update_settings {{ settings {{ preemption: {} }} }}", has_preemption));
    model.execute("change_vms { action: SET vms: '*' fields { live_migration: true } }");
    model.add_vm("vm-1", {5120, 1}, 900);
    model.add_vm("vm-2", {5120, 1}, 900);
    const std::string body = R"({"action": "restart", "vms": ["vm-1", "vm-2"]})";
    const Json preview = request_json(api, "POST /v1/vms/change?dry_run=true", body);

    const ClusterState before = model.get_state();
    request_json(api, "POST /v1/vms/change", body);
    model.settle();
    Json moved_names;
    Json stopped_names;
    for (const Vm& vm : before.get_vms()) {
      if (const HostId host = model.get_vm(vm.get_name()).host; host != vm.host) {
        (host.is_set() ? moved_names : stopped_names).push_back(vm.get_name());
      }
    }
    EXPECT_GT(moved_names.size() + stopped_names.size(), 2U);
    EXPECT_EQ(preview.value("moving_vms", Json()), moved_names);
    EXPECT_EQ(preview.value("stopping_vms", Json()), stopped_names);
  }
}

}  // namespace
}  // namespace qfence

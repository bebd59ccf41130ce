#include "core/state/guests/block_service_disks.h"

#include "core/state/guests/guest_status.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class BlockServiceDisksTest : public ClusterFixture {
 protected:
  static std::string make_definition(const std::vector<std::string>& exports) {
    std::string disks;
    for (const std::string& name : exports) {
      disks += "<disk type='network'><source protocol='nbd' name='" + name + "'/></disk>";
    }
    return wrap_disks(disks);
  }

  static std::string wrap_disks(const std::string& disks) {
    return "libvirt_xml: \"<domain><devices>" + disks + "</devices></domain>\"";
  }
};

TEST_F(BlockServiceDisksTest, OnlyADiskThatAnInstanceHasUsedCountsAsOpened) {
  start_vm("db", "r1-h1", 1024, make_definition({"system"}));
  execute("apply_vms { vms { name: 'db' memory_mib: 1024 vcpus: 1 " +
          make_definition({"system", "data"}) + " } }");
  EXPECT_THAT(*get_vm("db").opened_exports, testing::ElementsAre("system"));
  const auto decoded = ClusterState::decode_snapshot(get_state().encode_snapshot());
  EXPECT_THAT(*decoded.value().find_vm("db")->opened_exports, testing::ElementsAre("system"));
}

TEST_F(BlockServiceDisksTest, UpgradeRecordsTheDisksOfRunningVms) {
  start_vm("db", "r1-h1", 1024, make_definition({"system"}));
  StateData data = get_state().get_data();
  data.metadata.get_mutable().feature_version = 1;
  data.vms.get_mutable(get_vm("db").id.get_value()).opened_exports = {};
  ClusterState state(std::move(data));
  cluster_pb::Entry entry;
  *entry.add_commands() = parse_command("raise_feature_version { version: 2 }");
  ASSERT_TRUE(state.apply(state.get_revision().get_next(), entry).status);
  EXPECT_THAT(*state.find_vm("db")->opened_exports, testing::ElementsAre("system"));
}

TEST_F(BlockServiceDisksTest, StoredVmsThatShareAnExportHaveAProblem) {
  StateData data = get_state().get_data();
  data.metadata.get_mutable().feature_version = 1;
  ClusterState state(std::move(data));
  for (const auto& [name, host] : {std::pair{"db", ""}, {"web", "<host name='127.0.0.1'/>"}}) {
    cluster_pb::Entry entry;  // As a leader of 0.5.0 appends it.
    *entry.add_commands() = parse_command(
        fmt::format("apply_vms {{ vms {{ name: '{}' memory_mib: 1 vcpus: 1 {} }} }}", name,
                    wrap_disks(fmt::format("<disk type='network'><driver cache='none'/><source "
                                           "protocol='nbd' name='data'>{}</source></disk>",
                                           host))));
    ASSERT_TRUE(state.apply(state.get_revision().get_next(), entry).status);
  }
  data = state.get_data();
  data.metadata.get_mutable().feature_version = 2;
  const auto upgraded = ClusterState::decode_snapshot(ClusterState(data).encode_snapshot());
  const Vm* vm = upgraded.value().find_vm("web");
  EXPECT_THAT(list_vms_with_problem(*upgraded), testing::ElementsAre(vm));
  EXPECT_THAT(list_contested_exports(*upgraded, *vm), testing::ElementsAre("data"));
}

}  // namespace
}  // namespace qfence

#include "core/state/guests/block_service_disks.h"

#include "core/state/backup.h"
#include "core/state/guests/guest_status.h"
#include "unit/state/cluster_fixture.h"
#include "unit/state/disk_fixture.h"
#include "unit/state/restored_state.h"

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

  void disable_db() { execute("disable_vm { vm: 'db' }"); }

  // Returns the record of the VM db, if the current state were at feature version 1 and raised.
  std::vector<std::string> list_exports_after_upgrade() {
    StateData data = get_state().get_data();
    data.metadata.get_mutable().feature_version = 1;
    data.disk_table = {};
    ClusterState state(std::move(data));
    cluster_pb::Entry entry;
    *entry.add_commands() = parse_command("raise_feature_version { version: 2 }");
    EXPECT_TRUE(state.apply(state.get_revision().get_next(), entry).status);
    return list_opened_exports(state, "db");
  }

  static std::string wrap_disks(const std::string& disks) {
    return "libvirt_xml: \"<domain><devices>" + disks + "</devices></domain>\"";
  }
};

TEST_F(BlockServiceDisksTest, OnlyADiskThatAnInstanceHasUsedCountsAsOpened) {
  start_vm("db", "r1-h1", 1024, make_definition({"system"}));
  execute("apply_vms { vms { name: 'db' memory_mib: 1024 vcpus: 1 " +
          make_definition({"system", "data"}) + " } }");
  EXPECT_THAT(list_opened_exports(get_state(), "db"), testing::ElementsAre("system"));
  const auto decoded = ClusterState::decode_snapshot(get_state().encode_snapshot());
  EXPECT_THAT(list_opened_exports(decoded.value(), "db"), testing::ElementsAre("system"));
}

TEST_F(BlockServiceDisksTest, UpgradeRecordsTheDisksOfRunningVms) {
  start_vm("db", "r1-h1", 1024, make_definition({"system"}));
  EXPECT_THAT(list_exports_after_upgrade(), testing::ElementsAre("system"));
}

TEST_F(BlockServiceDisksTest, RestoreCountsEachDiskAsOpened) {
  start_vm("db", "r1-h1", 1024, make_definition({"system"}));
  execute("apply_vms { vms { name: 'db' memory_mib: 1024 vcpus: 1 " +
          make_definition({"system", "data"}) + " } vms { name: 'new' memory_mib: 1 vcpus: 1 } }");
  StateData data = get_state().get_data();
  data.metadata.get_mutable().feature_version = 1;
  data.disk_table = {};
  for (const ClusterState& state : {get_state(), ClusterState(data)}) {
    const ClusterState restored = restore_on_same_hosts(encode_backup(state)).value();
    EXPECT_THAT(list_opened_exports(restored, "db"),
                testing::UnorderedElementsAre("system", "data"));
    EXPECT_THAT(list_opened_exports(restored, "new"), testing::ElementsAre("new"));
  }
}

TEST_F(BlockServiceDisksTest, RestoreOfAnEarlierBackupCountsTheDisksOfStartedVmsAsOpened) {
  start_vm("db", "r1-h1", 1024, make_definition({"system"}));
  cluster_pb::Backup backup = decode_backup(encode_backup(get_state())).value();
  const auto restore_exports = [&] {
    return list_opened_exports(restore_on_same_hosts(backup).value(), "db");
  };
  backup.clear_opened_exports();
  backup.clear_disks();
  EXPECT_THAT(restore_exports(), testing::ElementsAre("system"));
  backup.set_last_hosts(0, "");  // As after the removal of that host.
  EXPECT_THAT(restore_exports(), testing::ElementsAre("system"));
  backup.clear_last_hosts();  // As in release 0.4.0.
  EXPECT_THAT(restore_exports(), testing::ElementsAre("system"));
}

TEST_F(BlockServiceDisksTest, RestoreOfAnEarlierBackupCountsEachDiskOfADisabledVm) {
  start_vm("db", "r1-h1", 1024, make_definition({"system", "data"}));
  cluster_pb::Backup backup = decode_backup(encode_backup(get_state())).value();
  backup.clear_opened_exports();
  backup.clear_disks();
  backup.mutable_vms(0)->set_enabled(false);
  EXPECT_THAT(list_opened_exports(restore_on_same_hosts(backup).value(), "db"),
              testing::UnorderedElementsAre("system", "data"));
}

TEST_F(BlockServiceDisksTest, EachDiskOfAVmThatLastRanUnder050CountsAsOpened) {
  start_vm("db", "r1-h1", 1024, make_definition({"system", "data"}));
  disable_db();
  settle();
  StateData data = get_state().get_data();
  data.metadata.get_mutable().feature_version = 2;
  data.disk_table = {};
  ClusterState state(std::move(data));
  ASSERT_TRUE(
      state.apply_speculatively(parse_command("raise_feature_version { version: 3 }"), 0).status);
  EXPECT_THAT(list_opened_exports(state, "db"), testing::UnorderedElementsAre("system", "data"));
}

TEST_F(BlockServiceDisksTest, SoleDiskOfAVmThatHasRunCountsAsOpenedAfterAnUpgrade) {
  start_vm("db", "r1-h1", 1024, make_definition({"system"}));
  execute("apply_vms { vms { name: 'new' memory_mib: 1 vcpus: 1 } }");
  StateData data = get_state().get_data();
  data.metadata.get_mutable().feature_version = 1;
  data.disk_table = {};
  ClusterState state(std::move(data));
  ASSERT_TRUE(
      state.apply_speculatively(parse_command("raise_feature_version { version: 3 }"), 0).status);
  EXPECT_THAT(list_opened_exports(state, "db"), testing::ElementsAre("system"));
  EXPECT_THAT(list_opened_exports(state, "new"), testing::IsEmpty());
}

TEST_F(BlockServiceDisksTest, UpgradeRecordsTheDisksOfAVmThatIsStopping) {
  start_vm("db", "r1-h1", 1024, make_definition({"system", "data"}));
  disable_db();
  ASSERT_EQ(get_vm("db").state, VmState::kStopping);
  EXPECT_THAT(list_exports_after_upgrade(), testing::UnorderedElementsAre("system", "data"));
}

TEST_F(BlockServiceDisksTest, UpgradeRecordsNoDiskThatAStoppedVmHasGained) {
  start_vm("db", "r1-h1", 1024, make_definition({"system"}));
  disable_db();
  settle();
  EXPECT_THAT(list_exports_after_upgrade(), testing::ElementsAre("system"));
  execute("apply_vms { vms { name: 'db' memory_mib: 1024 vcpus: 1 " +
          make_definition({"system", "data"}) + " } }");
  ASSERT_EQ(get_vm("db").state, VmState::kStopped);
  EXPECT_THAT(list_exports_after_upgrade(), testing::Not(testing::Contains("data")));
}

TEST_F(BlockServiceDisksTest, UpgradeRecordsNoDiskOfAVmThatNeverRan) {
  execute("apply_vms { vms { name: 'db' memory_mib: 1024 vcpus: 1 } }");
  run_planner();
  ASSERT_EQ(get_vm("db").state, VmState::kStarting);
  EXPECT_THAT(list_exports_after_upgrade(), testing::IsEmpty());
  disable_db();
  settle();
  EXPECT_THAT(list_exports_after_upgrade(), testing::IsEmpty());
}

TEST_F(BlockServiceDisksTest, BackingExportIsForeignOnceASecondVmHasIt) {
  const auto start_clone = [&](const std::string& name) {
    start_vm(name, "r1-h1", 1024,
             wrap_disks("<disk type='network'><source protocol='nbd'/><backingStore><source "
                        "protocol='nbd' name='template'/></backingStore></disk>"));
  };
  start_clone("db");
  EXPECT_THAT(list_foreign_exports(get_state(), get_vm("db")), testing::IsEmpty());
  start_clone("web");
  EXPECT_THAT(list_foreign_exports(get_state(), get_vm("db")), testing::ElementsAre("template"));
  EXPECT_THAT(list_vms_with_problem(get_state()), testing::IsEmpty());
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
  EXPECT_THAT(list_conflicting_exports(*upgraded, *vm), testing::ElementsAre("data"));
}

TEST_F(BlockServiceDisksTest, UpgradeEndsOneOfTwoWritersOfAnExport) {
  StateData data = restore_on_same_hosts(encode_backup(get_state())).value().get_data();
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
  ClusterModel cluster(state);
  cluster.advance_time(60'000);
  cluster.settle();
  cluster.execute("raise_feature_version { version: 3 }");
  const auto claim_export = [&](const std::string& name, const std::string& key) {
    const Vm& vm = cluster.get_vm(name);
    cluster.execute(make_claim_command(
        vm,
        fmt::format("is_open: true images {{ source: '{}' storage_key: '{}' }}",
                    cluster.get_state().get_data().disk_table.get_disks(vm.id).disks(0).top_image(),
                    key)));
  };
  claim_export("db", "nbd:data");
  claim_export("web", "nbd:data@127.0.0.1:10809");  // That server is no shard.
  ASSERT_EQ(cluster.get_state().count_vms(VmState::kRunning), 2U);
  claim_export("web", "nbd:data");
  EXPECT_EQ(cluster.get_vm("db").state, VmState::kRunning);
  EXPECT_EQ(cluster.get_vm("web").state, VmState::kStopping);
}

}  // namespace
}  // namespace qfence

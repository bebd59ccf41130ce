#include "formats/nbd/epoch_generation.h"
#include "unit/state/cluster_fixture.h"
#include "unit/state/restored_state.h"

namespace qfence {
namespace {

class BackupTest : public ClusterFixture {
 protected:
  ClusterModel restore_and_settle() const {
    ClusterModel restored(restore_on_same_hosts(encode_backup(get_state())).value());
    restored.advance_time(60'000);
    restored.settle();
    return restored;
  }

  void begin_adoption() {
    execute(
        "apply_vms { vms { name: 'db' memory_mib: 1 vcpus: 1 libvirt_xml: '<domain/>' "
        "adopt_host: 'r2-h1' } }");
  }

  void expect_adoption_after_restore() const {
    ClusterModel restored = restore_and_settle();
    EXPECT_FALSE(restored.get_vm("db").is_active());
    restored.execute("enable_vm { vm: 'db' }");
    const auto desired = restored.get_state().get_desired_instance(restored.get_host("r2-h1").id,
                                                                   restored.get_vm("db").id);
    EXPECT_TRUE(desired && desired->is_adoption);
  }
};

TEST_F(BackupTest, VmWithoutHaStaysStoppedAfterItsHostFailed) {
  start_vm("manual", "r1-h1", 1024, "ha: false");
  start_vm("healthy", "r1-h2", 1024, "ha: false");
  revoke_host("r1-h1");
  EXPECT_EQ(restore_and_settle().locate_vm("manual"), "stopped");
  fence_host("r1-h1");
  ClusterModel restored = restore_and_settle();
  EXPECT_EQ(restored.locate_vm("manual"), "stopped");
  EXPECT_EQ(restored.get_vm("manual").cause, VmCause::kHostFenced);
  EXPECT_EQ(restored.locate_vm("healthy"), "r1-h2");
  restored.execute("enable_vm { vm: 'manual' }");
  restored.settle();
  EXPECT_EQ(restored.locate_vm("manual"), "r1-h1");
}

TEST_F(BackupTest, BackupOfAnEarlierReleaseStartsOnlyHaVms) {
  start_vm("manual", "r1-h1", 1024, "ha: false");
  start_vm("db", "r1-h2");
  crash_vm("manual");
  cluster_pb::Backup backup = decode_backup(encode_backup(get_state())).value();
  backup.clear_host_ids();
  backup.clear_inactive_vms();
  backup.clear_local_disks();
  ClusterModel restored(restore_on_same_hosts(backup).value());
  restored.advance_time(60'000);
  restored.settle();
  EXPECT_EQ(restored.locate_vm("manual"), "stopped");
  EXPECT_EQ(restored.locate_vm("db"), "r1-h2");
  restored.execute("enable_vm { vm: 'manual' }");
  restored.settle();
  EXPECT_EQ(restored.locate_vm("manual"), "r1-h1");
}

TEST_F(BackupTest, VmInErrorKeepsItsState) {
  start_vm("db", "r1-h1", 1024, "max_restart: 0 max_relocate: 0");
  crash_vm("db");
  EXPECT_EQ(restore_and_settle().locate_vm("db"), "error");
}

TEST_F(BackupTest, UnadoptedDomainIsNeverLaunched) {
  begin_adoption();
  expect_adoption_after_restore();
  report_instance("r2-h1", "db", InstancePhase::kStopped, StopCause::kStartFailed);
  expect_adoption_after_restore();
  execute("disable_vm { vm: 'db' }");
  expect_adoption_after_restore();
}

TEST_F(BackupTest, AdoptedVmIsLaunched) {
  begin_adoption();
  settle();
  EXPECT_EQ(restore_and_settle().locate_vm("db"), "r2-h1");
}

TEST_F(BackupTest, DatastoreThatLostAllItsHostsGetsNoOthers) {
  execute("apply_vms { datastores { name: 'vms' type: SHARED path: '/vms' hosts: 'r2-h2' } }");
  fence_host("r2-h2");
  execute("remove_host { host: 'r2-h2' }");
  const ClusterModel restored = restore_and_settle();
  EXPECT_THAT(restored.get_state().get_data().datastore_table.find_datastore("vms")->spec.hosts(),
              testing::ElementsAre("r2-h2"));
}

TEST_F(BackupTest, VolumeGroupOnASharedDeviceCannotBeClaimed) {
  execute(R"(apply_vms { datastores { name: 'lun' type: SHARED path: '/srv/lun' volume_group: 'vg' }
      vms { name: 'db' memory_mib: 1 vcpus: 1 libvirt_xml:
      "<domain><devices><disk type='block'><source dev='/dev/vg/db'/></disk></devices></domain>" } })");
  EXPECT_THAT(list_unclaimable_vms(decode_backup(encode_backup(get_state())).value()),
              testing::ElementsAre("db"));
}

TEST(RestoredEpochTest, LaterRestoreOfOneBackupHasAHigherFloor) {
  constexpr std::uint64_t kFirstRestoreMs = 27'000'000 * nbd::kGenerationMs;
  std::uint64_t backup_epoch = 0;
  for (int restore_count = 1; restore_count <= 4; ++restore_count) {
    backup_epoch = nbd::get_restored_epoch_floor(kFirstRestoreMs, backup_epoch);
    std::uint64_t previous_floor = backup_epoch;
    for (std::uint64_t elapsed_ms = 0; elapsed_ms < 400'000; elapsed_ms += 5000) {
      const std::uint64_t floor =
          nbd::get_restored_epoch_floor(kFirstRestoreMs + elapsed_ms, backup_epoch);
      ASSERT_GT(floor, previous_floor + 1000) << restore_count << " " << elapsed_ms;
      previous_floor = floor;
    }
  }
}

}  // namespace
}  // namespace qfence

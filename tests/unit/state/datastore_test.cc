#include "core/state/datastores/storage_access.h"
#include "core/state/datastores/storage_fence.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

// Datastore 1 is the pool "ceph", and datastore 2 the NFS mount "filer".
class DatastoreTest : public ClusterFixture {
 protected:
  DatastoreTest() {
    execute("set_datastore { create_only: true datastore { name: 'ceph' type: RBD pool: 'vms' } }");
    execute(
        "set_datastore { create_only: true datastore { name: 'filer' type: NFS path: '/srv/' } }");
    for (const char* host : {"r1-h1", "r1-h2", "r2-h1", "r2-h2"}) {
      report_health(host, 1, "AVAILABLE");
      report_health(host, 2, "AVAILABLE");
    }
  }

  Status report(const std::string& host, int datastore, const std::string& fields) {
    return submit_for_host("report_datastore", host,
                           fmt::format("datastore: {} {}", datastore, fields))
        .status;
  }

  void report_health(const std::string& host, int datastore, const std::string& health) {
    const auto& attachment = get_datastores(get_state())
                                 .find_datastore(DatastoreId(datastore))
                                 ->get_attachment(get_host(host).id);
    ASSERT_TRUE(report(host, datastore,
                       fmt::format("health {{ attachment {{ health: {} version: {} }} }}", health,
                                   attachment.version())));
  }

  static std::string make_definition(const std::string& devices) {
    return "libvirt_xml: \"<domain><devices>" + devices + "</devices></domain>\"";
  }

  Status inspect_guest() {
    return report(
        "r1-h1", 1,
        "instance { vm: 1 epoch: 1 disks: 'rbd:vms/db' images { id: 'a' clients: '1:0/7' } }");
  }

  void report_fence(const std::string& fields = "") {
    ASSERT_TRUE(report("r2-h1", 1, "fence_result { host: 1 incarnation: 1 " + fields + " }"));
  }

  std::int64_t get_remaining_io_drain_ms() const {
    return std::max<std::int64_t>(0, get_vm("db").io_drain_end_ms - get_time_ms());
  }

  const std::string rbd_disk_ = "<disk><source protocol='rbd' name='vms/db'/></disk>";
  const std::string nfs_disk_ = "<disk><source file='/srv/a.img'/></disk>";
};

TEST_F(DatastoreTest, VmWaitsForTheDatastoreOfItsLastHostAfterARestartOfTheCluster) {
  start_vm("db", "r2-h2", 1024, make_definition(rbd_disk_));
  fence_rack("r1");
  fence_rack("r2");
  for (const char* host : {"r1-h1", "r1-h2", "r2-h1", "r2-h2"}) {
    join_host(host);
  }
  for (const char* host : {"r1-h1", "r2-h2"}) {
    report_health(host, 1, "AVAILABLE");
    settle();
  }
  EXPECT_EQ(get_vm("db").get_assigned_host(), get_host("r2-h2").id);
}

TEST_F(DatastoreTest, OnlyTheVmsOfALostDatastoreMoveAndOnlyAfterTheTimeout) {
  start_vm("db", "r1-h1", 1024, make_definition(rbd_disk_));
  start_vm("web", "r1-h1", 1024, make_definition(nfs_disk_));
  report_health("r1-h1", 1, "LOST");
  advance_time(24'999);
  settle();
  EXPECT_EQ(locate_vm("db"), "r1-h1");
  advance_time(1);
  settle();
  EXPECT_NE(get_vm("db").get_assigned_host(), get_host("r1-h1").id);
  EXPECT_EQ(get_vm("db").cause, VmCause::kStorageLost);
  EXPECT_EQ(locate_vm("web"), "r1-h1");
}

TEST_F(DatastoreTest, MisconfiguredHostKeepsItsVms) {
  start_vm("db", "r1-h1", 1024, make_definition(rbd_disk_));
  report_health("r1-h1", 1, "UNUSABLE");
  advance_time(600'000);
  settle();
  EXPECT_EQ(locate_vm("db"), "r1-h1");
}

TEST_F(DatastoreTest, ConfirmationBeforeFencedSurvivesASnapshotAndReplacesTheDrainTime) {
  start_vm("db", "r1-h1", 1024, make_definition(rbd_disk_));
  ASSERT_TRUE(inspect_guest());
  revoke_host("r1-h1");
  const std::string snapshot = get_state().encode_snapshot();
  EXPECT_TRUE(has_storage_fences(*ClusterState::decode_snapshot(snapshot)));
  EXPECT_EQ(ClusterState::decode_snapshot(snapshot)->encode_snapshot(), snapshot);
  report_fence();
  settle();
  EXPECT_EQ(get_vm("db").epoch, Epoch(1)) << "P2: the lease must end first";
  fence_host("r1-h1");
  EXPECT_EQ(get_remaining_io_drain_ms(), 0);
}

TEST_F(DatastoreTest, FailedFenceKeepsTheDrainTimeUntilItIsConfirmed) {
  start_vm("db", "r1-h1", 1024, make_definition(rbd_disk_));
  ASSERT_TRUE(inspect_guest());
  fence_host("r1-h1");
  report_fence("error: 'timed out'");
  EXPECT_EQ(get_remaining_io_drain_ms(), 10'000);
  report_fence();
  EXPECT_EQ(get_remaining_io_drain_ms(), 0);
}

TEST_F(DatastoreTest, PermissionToTakeAClaimOverIsUsedOnce) {
  const auto get_predecessor = [&] {
    return get_datastores(get_state()).find_datastore("b")->spec.take_over_from();
  };
  execute(
      "set_datastore { create_only: true datastore { name: 'b' type: RBD pool: 'b' take_over_from: "
      "'old' } }");
  report_health("r1-h1", 3, "UNUSABLE");
  EXPECT_EQ(get_predecessor(), "old");
  report_health("r1-h1", 3, "AVAILABLE");
  EXPECT_EQ(get_predecessor(), "");
}

TEST_F(DatastoreTest, InspectionOfOtherDisksIsRefused) {
  start_vm("db", "r1-h1", 1024, make_definition(rbd_disk_));
  EXPECT_FALSE(report("r1-h1", 1, "instance { vm: 1 epoch: 1 disks: 'rbd:vms/other' }"));
  EXPECT_FALSE(has_storage_barrier(get_state(), get_vm("db")));
  ASSERT_TRUE(inspect_guest());
  EXPECT_TRUE(has_storage_barrier(get_state(), get_vm("db")));
}

TEST_F(DatastoreTest, TpmThatIsPersistentByDefaultHasNoBarrier) {
  std::string definition = make_definition(rbd_disk_);
  definition.insert(definition.find("</devices>"), "<tpm><backend type='emulator'/></tpm>");
  start_vm("db", "r1-h1", 1024, definition);
  ASSERT_TRUE(inspect_guest());
  EXPECT_FALSE(has_storage_barrier(get_state(), get_vm("db")));
}

TEST_F(DatastoreTest, ImageWithADataFileHasNoBarrier) {
  start_vm("db", "r1-h1", 1024,
           make_definition("<disk><source protocol='rbd' name='vms/db'><dataStore>"
                           "<source file='/srv2/db.raw'/></dataStore></source></disk>"));
  ASSERT_TRUE(inspect_guest());
  EXPECT_FALSE(has_storage_barrier(get_state(), get_vm("db")));
}

TEST_F(DatastoreTest, InspectionAfterRevokeIsRefused) {
  start_vm("db", "r1-h1", 1024, make_definition(rbd_disk_));
  revoke_host("r1-h1");
  EXPECT_FALSE(inspect_guest());
  fence_host("r1-h1");
  EXPECT_EQ(get_remaining_io_drain_ms(), 10'000);
}

// Datastore 3 is a logical unit that r1-h1 has lost, and whose guest "db" is being stopped.
class LiveHostFenceTest : public DatastoreTest {
 protected:
  void SetUp() override {
    execute(
        "set_datastore { create_only: true datastore { name: 'san' type: SCSI path: '/dev/a' } }");
    report_health("r1-h1", 3, "AVAILABLE");
    report_health("r2-h1", 3, "AVAILABLE");
    start_vm("db", "r1-h1", 1024, make_definition("<disk><source dev='/dev/a'/></disk>"));
    start_vm("web", "r1-h1", 1024, make_definition(nfs_disk_));
    ASSERT_TRUE(report("r1-h1", 3, "instance { vm: 1 epoch: 1 disks: '/dev/a' }"));
  }

  void hang_guest(const std::string& health = "LOST") {
    report_health("r1-h1", 3, health);
    advance_time(25'000);
    run_planner();
    ASSERT_TRUE(submit_for_host("report_instance", "r1-h1",
                                fmt::format("vm: 1 epoch: 1 phase: {} detail: 'no exit'",
                                            static_cast<int>(InstancePhase::kOverdue)))
                    .status);
  }

  void report_preemption(const std::string& fields = "") {
    ASSERT_TRUE(report("r2-h1", 3, "fence_result { host: 1 incarnation: 1 " + fields + " }"));
    run_planner();
  }
};

TEST_F(LiveHostFenceTest, HungGuestMovesOnlyAfterTheConfirmation) {
  hang_guest();
  report_preemption("error: 'timed out'");
  advance_time(600'000);
  run_planner();
  EXPECT_EQ(get_vm("db").state, VmState::kStopping);
  report_preemption();
  advance_time(9'999);
  run_planner();
  EXPECT_EQ(get_vm("db").epoch, Epoch(1));
  advance_time(1);
  run_planner();
  EXPECT_EQ(get_vm("db").epoch, Epoch(2));
  settle();
  EXPECT_EQ(locate_vm("db"), "r2-h1");
  EXPECT_EQ(locate_vm("web"), "r1-h1");
}

TEST_F(LiveHostFenceTest, DrainTimeOfARevokedHostCountsFromThePreemption) {
  revoke_host("r1-h1");
  report_preemption();
  advance_time(4'000);
  fence_host("r1-h1");
  EXPECT_EQ(get_remaining_io_drain_ms(), 6'000);
}

struct AbortCase {
  bool trust_abort;
  bool is_abort_acknowledged;
  const char* unit_id;
  std::int64_t expected_io_drain_ms;
};

class TrustedAbortTest : public LiveHostFenceTest, public testing::WithParamInterface<AbortCase> {
 protected:
  void SetUp() override {
    LiveHostFenceTest::SetUp();
    if (GetParam().trust_abort) {
      execute("set_datastore { datastore { name: 'san' trust_abort: true } }");
    }
    ASSERT_TRUE(
        report("r2-h2", 3,
               fmt::format("health {{ attachment {{ health: AVAILABLE }} claim_token: '{}' }}",
                           GetParam().unit_id)));
  }

  void report_abort() {
    report_preemption(fmt::format("is_abort_acknowledged: {}", GetParam().is_abort_acknowledged));
  }
};

TEST_P(TrustedAbortTest, DecidesTheDrainTimeOfARevokedHost) {
  revoke_host("r1-h1");
  report_abort();
  fence_host("r1-h1");
  EXPECT_EQ(get_remaining_io_drain_ms(), GetParam().expected_io_drain_ms);
}

TEST_P(TrustedAbortTest, DecidesTheDrainTimeOfAHungGuest) {
  hang_guest();
  report_abort();
  EXPECT_NE(get_vm("db").state, VmState::kStopping);
  EXPECT_EQ(get_remaining_io_drain_ms(), GetParam().expected_io_drain_ms);
}

INSTANTIATE_TEST_SUITE_P(Units, TrustedAbortTest,
                         testing::Values(AbortCase{true, true, "naa.6abcdef1", 0},
                                         AbortCase{false, true, "naa.6abcdef1", 10'000},
                                         AbortCase{true, false, "naa.6abcdef1", 10'000},
                                         AbortCase{true, true, "naa.60014051", 10'000},
                                         AbortCase{true, true, "t10.LIO-ORG a", 10'000}));

TEST_F(LiveHostFenceTest, HostThatMayStillRegisterIsNotFenced) {
  hang_guest("LOST is_registering: true");
  EXPECT_TRUE(get_vm("db").is_overdue());
  EXPECT_FALSE(has_storage_fences(get_state()));
}

TEST_F(LiveHostFenceTest, OnlyANewIncarnationRegainsTheUnitAndTheMemory) {
  const auto capacity = get_host("r1-h1").capacity;
  hang_guest();
  report_preemption();
  EXPECT_EQ(get_host("r1-h1").capacity.memory_mib, capacity.memory_mib - 1024);
  EXPECT_FALSE(report("r1-h1", 3, "health { attachment { is_registering: true version: 2 } }"));
  EXPECT_FALSE(submit("set_datastore { datastore { name: 'san' fencing: false } }").status);
  EXPECT_FALSE(submit("set_datastore { datastore { name: 'san' hosts: 'r2' } }").status);
  fence_host("r1-h1");
  join_host("r1-h1");
  report_health("r1-h1", 3, "AVAILABLE");
  EXPECT_EQ(get_host("r1-h1").capacity.memory_mib, capacity.memory_mib);
}

class UnfencedWriterTest : public DatastoreTest, public testing::WithParamInterface<const char*> {};

TEST_P(UnfencedWriterTest, KeepsTheDrainTime) {
  start_vm("db", "r1-h1", 1024, make_definition(rbd_disk_ + GetParam()));
  ASSERT_TRUE(inspect_guest());
  fence_host("r1-h1");
  report_fence();
  EXPECT_EQ(get_remaining_io_drain_ms(), 10'000);
}

INSTANTIATE_TEST_SUITE_P(
    Devices, UnfencedWriterTest,
    testing::Values("<disk><source file='/srv/uninspected.img'/></disk>",
                    "<disk><source file='/srv2/undeclared.img'/></disk>",
                    "<disk><source protocol='rbd' name='vms/quorum'/><shareable/></disk>",
                    "<tpm><backend type='external'><source path='/run/tpm'/></backend></tpm>",
                    "<pstore><path>/srv2/pstore.raw</path></pstore>",
                    "<tpm><backend type='emulator' persistent_state='yes'/></tpm>"));

}  // namespace
}  // namespace qfence

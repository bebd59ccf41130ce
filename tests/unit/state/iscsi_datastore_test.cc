#include "core/state/datastores/datastore_spec.h"
#include "core/state/datastores/iscsi_fence.h"
#include "core/state/datastores/slot_volume.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/short_lease.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class IscsiDatastoreTest : public ClusterFixture {
 protected:
  void SetUp() override {
    add_datastore();
    report_health("r1-h1");
    report_health("r2-h1");
    start_vm("db", "r1-h1", 1024, make_definition("/dev/my-vg/db"));
    report("r1-h1", "instance { vm: 1 epoch: 1 disks: '/dev/my-vg/db' }");
  }

  void add_datastore() {
    execute(
        "set_datastore { create_only: true datastore { name: 'san' type: SCSI path: '/dev/a' "
        "volume_group: 'my-vg' slot_volume: '/dev/my-vg/ha-slots' } }");
  }

  static std::string make_definition(const std::string& disk) {
    return fmt::format(
        "libvirt_xml: \"<domain><devices><disk><source dev='{}'/></disk></devices></domain>\"",
        disk);
  }

  const Datastore& get_datastore() const {
    return *get_datastores(get_state()).find_datastore("san");
  }

  void report(const std::string& host, const std::string& fields) {
    const Status status =
        submit_for_host("report_datastore", host,
                        fmt::format("datastore: {} {}", get_datastore().id, fields))
            .status;
    ASSERT_TRUE(status) << status.error().message;
  }

  void report_health(const std::string& host, int extent_count = 100, int isid = 1) {
    report(host,
           fmt::format("health {{ claim_token: 'naa.6001405a' attachment {{ health: AVAILABLE "
                       "version: {} iscsi_sessions {{ initiator: '{}' isid: {} role: PATH }} "
                       "slot_volume {{ location: 'a+0' extent_count: {} is_ready: true }} }} }}",
                       get_datastore().get_attachment(get_host(host).id).version(), host, isid,
                       extent_count));
  }

  void disable_generations(std::uint64_t generation) {
    ASSERT_TRUE(
        submit_for_host("disable_short_lease", "r1-h1", fmt::format("generation: {}", generation))
            .status);
  }

  SlotExtentIndexes list_extents(const std::string& name) const {
    SlotExtentIndexes indexes;
    for (const cluster_pb::SlotExtent& extent :
         list_slot_extents(*get_datastores(get_state()).slot_volumes.find(1), get_host(name).id,
                           get_host(name).incarnation)) {
      indexes[extent.range()] = extent.index();
    }
    return indexes;
  }

  std::int64_t fence_and_get_drain_ms(const std::string& result) {
    revoke_host("r1-h1");
    report("r2-h1", "fence_result { host: 1 incarnation: 1 " + result + " }");
    fence_host("r1-h1");
    return std::max<std::int64_t>(0, get_vm("db").io_drain_end_ms - get_time_ms());
  }
};

TEST_F(IscsiDatastoreTest, ReinstatementReplacesTheDrainTime) {
  EXPECT_EQ(fence_and_get_drain_ms("are_sessions_reinstated: true"), 0);
}

TEST_F(IscsiDatastoreTest, FailedReinstatementKeepsTheDrainTime) {
  EXPECT_EQ(fence_and_get_drain_ms("reinstatement_error: 'refused'"), 10'000);
}

TEST_F(IscsiDatastoreTest, DisabledFastFenceKeepsTheDrainTimeAlsoAfterAnInventory) {
  execute("set_datastore { datastore { name: 'san' fast_fence: false } }");
  execute(
      "apply_vms { datastores { name: 'san' type: SCSI path: '/dev/a' volume_group: 'my-vg' } }");
  EXPECT_TRUE(has_drain_after_fence(get_state(), get_vm("db")));
  EXPECT_EQ(fence_and_get_drain_ms("are_sessions_reinstated: true"), 10'000);
}

TEST_F(IscsiDatastoreTest, SessionsAccumulateUntilTheirListMayBeIncomplete) {
  const HostId host = get_host("r1-h1").id;
  for (int isid = 2; isid <= kMaxIscsiSessionCount; ++isid) {
    EXPECT_TRUE(check_fast_fence(get_datastore(), host));
    report_health("r1-h1", 100, isid);
    EXPECT_EQ(get_datastore().get_attachment(host).iscsi_sessions_size(), isid);
  }
  EXPECT_FALSE(check_fast_fence(get_datastore(), host));
}

TEST_F(IscsiDatastoreTest, HostGetsItsNextExtentEarlyAndKeepsTwo) {
  EXPECT_EQ(list_extents("r1-h1"), (SlotExtentIndexes{{0, 0}}));
  EXPECT_EQ(list_extents("r2-h1"), (SlotExtentIndexes{{0, 1}}));
  disable_generations(kSlotRangeSize - 2);
  report_health("r1-h1");
  EXPECT_EQ(list_extents("r1-h1"), (SlotExtentIndexes{{0, 0}, {1, 2}}));
  disable_generations(2 * kSlotRangeSize - 2);
  report_health("r1-h1");
  EXPECT_EQ(list_extents("r1-h1"), (SlotExtentIndexes{{1, 2}, {2, 3}}));
}

TEST_F(IscsiDatastoreTest, VmStaysForAnOutageOf25SecondsAndTheLoginAfterIt) {
  advance_time(60'000 + kStorageDetectionMs);
  report("r1-h1", fmt::format("health {{ attachment {{ health: LOST version: {} iscsi_sessions "
                              "{{ initiator: 'r1-h1' isid: 1 role: PATH }} }} }}",
                              get_datastore().get_attachment(HostId(1)).version()));
  EXPECT_EQ(get_storage_failure_ms(get_state(), get_vm("db"), get_host("r1-h1")),
            get_time_ms() - kStorageDetectionMs + 40'000);
}

TEST_F(IscsiDatastoreTest, FullVolumeKeepsTheHostOnTheLongLeaseUntilItGrows) {
  const auto find_cause = [&] {
    return find_long_lease_cause(get_state(), get_host("r1-h1"), get_vm("db"));
  };
  disable_generations(kSlotRangeSize);
  report_health("r1-h1", 2);
  EXPECT_THAT(find_cause().detail(), HasSubstr("is full; name a larger one"));
  report_health("r1-h1", 3);
  EXPECT_EQ(find_cause().kind(), cluster_pb::LongLeaseCause::NONE);
  execute("set_datastore { datastore { name: 'san' slot_volume: '' } }");
  EXPECT_THAT(find_cause().detail(), HasSubstr("`qfence datastore set san --slot-volume DEVICE`"));
}

TEST_F(IscsiDatastoreTest, ExtentsAreNotAssignedAgainAfterTheVolumeWasUnnamed) {
  execute("set_datastore { datastore { name: 'san' slot_volume: '' } }");
  execute("set_datastore { datastore { name: 'san' slot_volume: '/dev/alias' } }");
  report_health("r2-h2");
  EXPECT_EQ(list_extents("r2-h2"), (SlotExtentIndexes{{0, 2}}));
}

TEST_F(IscsiDatastoreTest, SlotVolumeIsNeverADiskOrADatastore) {
  for (const char* disk : {"/dev/my-vg/db", "/dev/mapper/my--vg-db", "/dev//my-vg/./db"}) {
    EXPECT_THAT(get_refusal(fmt::format(
                    "set_datastore {{ datastore {{ name: 'san' slot_volume: '{}' }} }}", disk)),
                HasSubstr("is a disk of VM db"));
  }
  for (const char* disk : {"/dev/my-vg/ha-slots", "/dev/mapper/my--vg-ha--slots"}) {
    EXPECT_THAT(
        get_refusal(fmt::format("apply_vms {{ vms {{ name: 'web' memory_mib: 1 vcpus: 1 {} }} }}",
                                make_definition(disk))),
        HasSubstr("is the slot_volume of datastore san"));
  }
  EXPECT_THAT(get_refusal("set_datastore { datastore { name: 'san' slot_volume: '/dev/a' } }"),
              HasSubstr("the datastore's own path"));
  EXPECT_THAT(get_refusal("set_datastore { create_only: true datastore { name: 'other' type: SCSI "
                          "path: '/dev/b' slot_volume: '/dev/a' } }"),
              HasSubstr("is the path of the other"));
  EXPECT_THAT(get_refusal("set_datastore { create_only: true datastore { name: 'other' type: NFS "
                          "path: '/srv' slot_volume: '/dev/b' } }"),
              HasSubstr("only type scsi"));
}

TEST(IscsiSessionTest, EachRegistrationNeedsASessionAndEachPathARegistration) {
  IscsiSessions sessions;
  for (const auto role : {cluster_pb::IscsiSession::SPARE, cluster_pb::IscsiSession::SLOT,
                          cluster_pb::IscsiSession::PATH}) {
    cluster_pb::IscsiSession& session = *sessions.Add();
    session.set_initiator("h1");
    session.set_isid(role);
    session.set_role(role);
  }
  const auto is_equal = [&](const std::vector<ScsiRegistration>& registrations) {
    return compare_iscsi_sessions(sessions, registrations).has_value();
  };
  EXPECT_TRUE(is_equal({{0, "h1", 2}}));
  EXPECT_TRUE(is_equal({{0, "h1", 0}, {0, "h1", 1}, {0, "h1", 2}}));
  EXPECT_FALSE(is_equal({}));
  EXPECT_FALSE(is_equal({{0, "h1", 0}, {0, "h1", 1}}));
  EXPECT_FALSE(is_equal({{0, "h1", 2}, {0, "h1", 2}}));  // In another portal group.
  EXPECT_FALSE(is_equal({{0, "h1", 2}, {0, "h1", 3}}));
  EXPECT_FALSE(is_equal({{0, "h1", 2}, {0, "h2", 1}}));
  EXPECT_FALSE(is_equal({{0, "h1", 2}, {0, "h1", std::nullopt}}));
}

}  // namespace
}  // namespace qfence

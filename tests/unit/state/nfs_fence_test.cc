#include "core/state/datastores/nfs_fence.h"

#include <regex>

#include "core/state/datastores/storage_fence.h"
#include "core/state/fence_coverage.h"
#include "unit/state/short_lease_fixture.h"

namespace qfence {
namespace {

// "db" runs on r1-h1, which the server of datastore 3 knows as "h1".
class NfsFenceTest : public ShortLeaseFixture {
 protected:
  NfsFenceTest() {
    report_client("r1-h1", "owner: 'h1'");
    start_inspected_vm("db", "/srv/db");
  }

  void report_client(std::string_view host, std::string_view fields, int id = 3) {
    const Datastore& datastore = *get_datastores(get_state()).find_datastore(DatastoreId(id));
    ASSERT_TRUE(
        is_accepted("report_datastore",
                    fmt::format("datastore: {} health {{ attachment {{ health: AVAILABLE version: "
                                "{} nfs_client {{ {} }} }} }}",
                                id, datastore.get_attachment(get_host(host).id).version(), fields),
                    host));
  }

  static std::string make_file_domain(std::string_view path, std::string_view other_content = "") {
    return make_domain(
        fmt::format("{}<devices><disk><source file='{}'/></disk></devices>", other_content, path));
  }

  void start_inspected_vm(const std::string& name, std::string_view path, int id = 3,
                          std::string_view other_content = "") {
    start_vm(name, "r1-h1", 512, make_file_domain(path, other_content));
    ASSERT_TRUE(is_accepted(
        "report_datastore",
        fmt::format(
            "datastore: {} instance {{ vm: {} epoch: {} disks: '{}' }}", id, get_vm(name).id,
            get_vm(name).epoch,
            list_inspected_disks(get_state(), get_vm(name),
                                 *get_datastores(get_state()).find_datastore(DatastoreId(id)))
                .at(0))));
  }

  void fence_early() {
    ASSERT_TRUE(is_accepted("enable_short_lease",
                            "generation: 1 length_ms: 11500 stores { datastore: 3 }"));
    ASSERT_TRUE(is_accepted("revoke", "marked_generation: 1"));
    ASSERT_TRUE(is_accepted("fenced", "is_early: true"));
  }

  bool report_step(std::string_view fields) {
    return is_accepted(
        "report_datastore",
        fmt::format("datastore: 3 fence_result {{ host: 1 incarnation: 1 {} }}", fields), "r2-h1");
  }

  const std::vector<cluster_pb::StorageFence>& get_fences(int id = 3) const {
    return get_datastores(get_state()).find_datastore(DatastoreId(id))->fences;
  }

  bool is_on_failed_host(const std::string& vm) const { return get_vm(vm).host == HostId(1); }
};

TEST_F(NfsFenceTest, OnlyTheConfirmationOfTheCommittedReplacementReleasesAVmEarly) {
  start_inspected_vm("uefi", "/srv/uefi", 3, "<os><nvram>/mnt/uefi.fd</nvram></os>");
  start_vm("unlocked", "r1-h1", 512, make_file_domain("/srv/unlocked"));
  fence_early();
  EXPECT_FALSE(report_step(""));
  EXPECT_FALSE(report_step("spent_replacement { client_id: 7 }"));
  EXPECT_TRUE(report_step("added_replacement { client_id: 7 }"));
  EXPECT_FALSE(report_step("added_replacement { client_id: 8 }"));
  EXPECT_FALSE(report_step("spent_replacement { client_id: 8 }"));
  EXPECT_TRUE(report_step("spent_replacement { client_id: 7 } error: 'stale'"));
  EXPECT_TRUE(report_step("added_replacement { client_id: 9 }"));
  EXPECT_EQ(find_fence_gap(get_state(), get_host("r1-h1"), get_vm("db")),
            FenceGap::kUnconfirmedFence);

  EXPECT_TRUE(report_step("spent_replacement { client_id: 9 }"));
  EXPECT_FALSE(is_on_failed_host("db"));
  EXPECT_TRUE(is_on_failed_host("uefi"));
  EXPECT_TRUE(is_on_failed_host("unlocked"));
  EXPECT_TRUE(get_fences().empty());
}

TEST_F(NfsFenceTest, FenceThatKeepsFailingEndsAndAddsNoDrainTime) {
  fence_early();
  int attempt_count = 0;
  while (!get_fences().empty() && ++attempt_count < 100) {
    ASSERT_TRUE(report_step("added_replacement { client_id: 7 }"));
    ASSERT_TRUE(report_step("spent_replacement { client_id: 7 } error: 'refused'"));
  }
  EXPECT_EQ(attempt_count, 20);
  EXPECT_TRUE(is_on_failed_host("db"));
  EXPECT_EQ(get_fence_io_drain_ms(get_state(), get_vm("db")), 0);
}

TEST_F(NfsFenceTest, NoReplacementIsCommittedAfterTheNextJoin) {
  fence_host("r1-h1");
  join_host("r1-h1");
  ASSERT_EQ(get_fences().size(), 1U);
  report_step("added_replacement { client_id: 7 }");
  EXPECT_TRUE(get_fences().empty());
}

TEST_F(NfsFenceTest, OwnerOfAnOnlineHostIsNotReplaced) {
  report_client("r2-h2", "owner: 'h1'");
  fence_early();
  report_step("added_replacement { client_id: 7 }");
  EXPECT_TRUE(get_fences().empty());
  EXPECT_TRUE(is_on_failed_host("db"));
}

TEST_F(NfsFenceTest, UnspentReplacementDefersTheFileGuestsOfEachLaterIncarnation) {
  const auto rejoin_host = [&] {
    fence_host("r1-h1");
    join_host("r1-h1");
    set_health("r1-h1", 1, "AVAILABLE");
    report_client("r1-h1", "owner: 'h1'");
  };
  ASSERT_TRUE(is_accepted("revoke", ""));
  ASSERT_TRUE(report_step("added_replacement { client_id: 7 }"));
  ASSERT_TRUE(is_accepted("fenced", ""));
  join_host("r1-h1");
  report_client("r1-h1", "owner: 'h1'");
  start_vm("earlier", "r1-h1", 512, make_file_domain("/srv/earlier"));
  rejoin_host();
  start_vm("declared", "r1-h1", 512, make_file_domain("/srv/a"));
  start_vm("undeclared", "r1-h1", 512, make_file_domain("/mnt/a"));
  start_vm("ceph", "r1-h1", 512, make_domain(make_rbd_disk("fast/a")));
  ASSERT_TRUE(report_step("error: 'timed out'"));
  const std::set<VmId> ids = list_vms_behind_nfs_fence(get_state(), get_host("r1-h1"));
  EXPECT_TRUE(ids.contains(get_vm("declared").id));
  EXPECT_TRUE(ids.contains(get_vm("undeclared").id));
  EXPECT_FALSE(ids.contains(get_vm("ceph").id));

  ASSERT_TRUE(report_step("spent_replacement { client_id: 7 } error: 'stale'"));
  EXPECT_TRUE(list_vms_behind_nfs_fence(get_state(), get_host("r1-h1")).empty());
}

TEST_F(NfsFenceTest, CoversUefiVariablesBesideADiskOnceTheirLockIsInspected) {
  start_vm("uefi", "r1-h1", 512, make_file_domain("/srv/a", "<os><nvram>/srv/a.fd</nvram></os>"));
  const auto report_inspection = [&](std::string_view disks) {
    return is_accepted("report_datastore",
                       fmt::format("datastore: 3 instance {{ vm: {} epoch: {} disks: [{}] }}",
                                   get_vm("uefi").id, get_vm("uefi").epoch, disks));
  };
  EXPECT_FALSE(report_inspection("'/srv/a'"));
  EXPECT_EQ(find_fence_gap(get_state(), get_host("r1-h1"), get_vm("uefi")), FenceGap::kUninspected);
  ASSERT_TRUE(report_inspection("'/srv/a', '/srv/a.fd'"));
  fence_early();
  EXPECT_EQ(get_vm("uefi").host, get_host("r1-h1").id);
  ASSERT_TRUE(report_step("added_replacement { client_id: 7 }"));
  ASSERT_TRUE(report_step("spent_replacement { client_id: 7 }"));
  EXPECT_EQ(get_host("r1-h1").state, HostState::kFenced);
}

TEST_F(NfsFenceTest, CoversUefiVariablesOfACephGuestOnceBothFencesAreConfirmed) {
  execute("disable_vm { vm: 'db' }");
  settle();
  start_vm("uefi", "r1-h1", 512,
           make_domain("<os><nvram>/srv/a.fd</nvram></os>" + make_rbd_disk("fast/a")));
  const auto report_inspection = [&](int datastore, std::string_view fields) {
    return is_accepted("report_datastore",
                       fmt::format("datastore: {} instance {{ vm: {} epoch: {} {} }}", datastore,
                                   get_vm("uefi").id, get_vm("uefi").epoch, fields));
  };
  ASSERT_TRUE(report_inspection(1, "disks: 'rbd:fast/a' images { id: 'a' clients: 'c' }"));
  EXPECT_EQ(find_fence_gap(get_state(), get_host("r1-h1"), get_vm("uefi")), FenceGap::kUninspected);
  ASSERT_TRUE(report_inspection(3, "disks: '/srv/a.fd'"));
  set_health("r1-h2", 3, "LOST");
  EXPECT_FALSE(has_lost_storage(get_state(), get_vm("uefi"), get_host("r1-h2")));
  fence_early();
  ASSERT_TRUE(is_accepted("report_datastore",
                          "datastore: 1 fence_result { host: 1 incarnation: 1 }", "r2-h1"));
  EXPECT_TRUE(is_on_failed_host("uefi"));
  ASSERT_TRUE(report_step("added_replacement { client_id: 7 }"));
  ASSERT_TRUE(report_step("spent_replacement { client_id: 7 }"));
  EXPECT_FALSE(is_on_failed_host("uefi"));
}

// swtpm locks a file in its directory, which would delay the successor by the server's lease.
TEST_F(NfsFenceTest, FreesTheLocksOfACephGuestWithATpm) {
  execute("disable_vm { vm: 'db' }");
  settle();
  start_vm("windows", "r1-h1", 512,
           make_domain("<devices><tpm><backend type='emulator'/></tpm></devices>" +
                       make_rbd_disk("fast/a")));
  fence_early();
  ASSERT_TRUE(report_step("added_replacement { client_id: 7 }"));
  ASSERT_TRUE(report_step("spent_replacement { client_id: 7 }"));
  EXPECT_TRUE(is_on_failed_host("windows"));
}

TEST_F(NfsFenceTest, CoversOnlyTheFurtherImagesThatALockOrCephProtects) {
  const auto make_overlay = [](std::string_view source) {
    return fmt::format(
        "<devices><disk><source file='/srv/NAME.qcow2'/><backingStore>{}</backingStore></disk>"
        "</devices>",
        source);
  };
  const std::string nvram = "<os><nvram>/srv/NAME.fd</nvram></os>";
  const std::pair<std::string, FenceGap> cases[] = {
      {"<os firmware='efi'><loader secure='yes'/><nvram>/srv/NAME.fd</nvram></os>",
       FenceGap::kNone},
      {nvram + "<devices><tpm><backend type='emulator' persistent_state='no'/></tpm></devices>",
       FenceGap::kNone},
      {nvram + "<devices><tpm><backend type='emulator'/></tpm></devices>",
       FenceGap::kStateOutsideDisks},
      {nvram + "<devices><filesystem/></devices>", FenceGap::kStateOutsideDisks},
      {"<os><loader type='pflash'>/srv/code.fd</loader><nvram>/srv/NAME.fd</nvram></os>",
       FenceGap::kStateOutsideDisks},
      {"<os><nvram template='/vars.fd'/></os>", FenceGap::kStateOutsideDisks},
      {"<os><nvram>/srv/../mnt/NAME.fd</nvram></os>", FenceGap::kUnfencedNvram},
      {"<os><nvram><source protocol='rbd' name='fast/NAME'/></nvram></os>",
       FenceGap::kUnfencedNvram},
      {make_overlay("<source file='/srv/template'/>"), FenceGap::kNone},
      {make_overlay("<source file='/mnt/template'/>"), FenceGap::kUnfencedBackingImage},
      {make_overlay("<source protocol='rbd' name='fast/a'><snapshot name='s'/></source>"),
       FenceGap::kNone},
      {make_overlay("<source protocol='rbd' name='fast/a'/>"), FenceGap::kUnfencedBackingImage}};
  execute("set_host { host: 'r1-h1' vcpus: 16 }");
  int index = 0;
  for (const auto& [content, expected_gap] : cases) {
    const std::string name = fmt::format("vm{}", ++index);
    start_vm(
        name, "r1-h1", 512,
        make_file_domain("/srv/" + name, std::regex_replace(content, std::regex("NAME"), name)));
    EXPECT_EQ(find_definition_gap(get_state(), get_vm(name)), expected_gap) << content;
  }
}

TEST_F(NfsFenceTest, DatastoresOfOneClientShareAFence) {
  execute("set_datastore { create_only: true datastore { name: 'data' type: NFS path: '/data' } }");
  report_client("r1-h1", "owner: 'h1'", 4);
  start_inspected_vm("web", "/data/web", 4);
  fence_early();
  EXPECT_TRUE(get_fences(4).empty());
  ASSERT_TRUE(report_step("added_replacement { client_id: 7 }"));
  ASSERT_TRUE(report_step("spent_replacement { client_id: 7 }"));
  EXPECT_EQ(get_host("r1-h1").state, HostState::kFenced);
}

TEST_F(NfsFenceTest, HostWithoutAVerifiedOwnerKeepsTheLongLeaseAndGetsNoFence) {
  EXPECT_EQ(find_long_lease_cause(get_state(), get_host("r1-h1")).kind(),
            cluster_pb::LongLeaseCause::NONE);
  report_client("r1-h1", "error: 'vers=4.0'");
  EXPECT_EQ(find_long_lease_cause(get_state(), get_host("r1-h1")).detail(),
            "datastore filer: vers=4.0");
  fence_host("r1-h1");
  EXPECT_TRUE(get_fences().empty());
}

}  // namespace
}  // namespace qfence

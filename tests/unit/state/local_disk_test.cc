#include "unit/state/cluster_fixture.h"
#include "unit/state/restored_state.h"

namespace qfence {
namespace {

// Each host is a machine of its own, with a local copy of db's image. The current one is on r2-h1.
class LocalDiskTest : public ClusterFixture {
 protected:
  LocalDiskTest() {
    start_vm("db", "r2-h1", 1024,
             "libvirt_xml: \"<domain><devices><disk type='file'><source "
             "file='/images/db'/></disk></devices></domain>\"");
    for (const char* host : {"r1-h1", "r1-h2", "r2-h1", "r2-h2"}) {
      report_local_directory(*this, host);
    }
  }

  static void report_local_directory(ClusterModel& cluster, const std::string& host) {
    cluster.submit_for_host(
        "report_hypervisor", host,
        fmt::format("is_responsive: true offers: ['local directory /images', 'boot-id {}']", host));
    cluster.advance_time(60'000);
    cluster.settle();
  }

  void expect_queued_vm() {
    advance_time(60'000);
    settle();
    EXPECT_EQ(locate_vm("db"), "queued");
  }
};

TEST_F(LocalDiskTest, HostReturnsWithoutItsFileSystem) {
  fence_host("r2-h1");
  join_host("r2-h1");
  submit_for_host("report_hypervisor", "r2-h1",
                  "is_responsive: true offers: ['no directory /images', 'boot-id new']");
  expect_queued_vm();
  report_local_directory(*this, "r2-h1");
  EXPECT_EQ(locate_vm("db"), "r2-h1");
}

TEST_F(LocalDiskTest, ListingsFail) {
  for (const char* host : {"r1-h1", "r2-h1"}) {
    submit_for_host("report_hypervisor", host, "is_responsive: true");
  }
  fence_host("r2-h1");
  expect_queued_vm();
}

TEST_F(LocalDiskTest, HostIsRemoved) {
  fence_host("r2-h1");
  execute("remove_host { host: 'r2-h1' }");
  expect_queued_vm();
}

TEST_F(LocalDiskTest, ClusterIsRestored) {
  const ClusterState founded = restore_on_same_hosts(encode_backup(get_state())).value();
  ClusterModel restored(ClusterState::decode_snapshot(founded.encode_snapshot()).value());
  restored.fence_host("r2-h1");
  report_local_directory(restored, "r1-h1");  // The other hosts have listed nothing yet.
  EXPECT_EQ(restored.locate_vm("db"), "queued");
  restored.join_host("r2-h1");
  report_local_directory(restored, "r2-h1");
  EXPECT_EQ(restored.locate_vm("db"), "r2-h1");
}

TEST_F(LocalDiskTest, HostThatMountsTheDirectoryRemotelyMayStartTheVm) {
  submit_for_host("report_hypervisor", "r1-h2", "is_responsive: true offers: 'boot-id r1-h2'");
  execute("relocate_vm { vm: 'db' }");
  settle();
  EXPECT_EQ(locate_vm("db"), "r1-h2");
}

}  // namespace
}  // namespace qfence

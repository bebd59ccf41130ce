#include "images/pool_volumes.h"

#include "libvirt/disks/alias_checker.h"
#include "unit/known_issues/known_issue.h"
#include "unit/libvirt/image_fixture.h"

namespace qfence {
namespace {

class PoolVolumesTest : public ImageFixture {
 protected:
  std::string derive_path(const std::string& type, const std::string& volume) const {
    std::ofstream(create_image("storage/vms.xml")) << fmt::format(
        "<poolstate><pool type='{}'><source><device path='iqn.2020-01.san:vms'/></source>"
        "<target><path>{}/</path></target></pool></poolstate>",
        type, directory_.string());
    return derive_volume_path(directory_ / "qemu/", "volume:vms/" + volume);
  }
};

TEST_F(PoolVolumesTest, DerivesPathOnlyIfPoolTypeDeterminesIt) {
  EXPECT_EQ(derive_path("logical", "db"), directory_ / "db");
  EXPECT_EQ(derive_path("scsi", "unit:0:0:1"), "");
  EXPECT_EQ(derive_volume_path(directory_ / "qemu", "volume:undefined-pool/db"), "");
}

TEST_F(PoolVolumesTest, FindsLinkOfIscsiUnit) {
  const std::string link = create_image("ip-192.0.2.1:3260-iscsi-iqn.2020-01.san:vms-lun-1");
  create_image("ip-192.0.2.1:3260-iscsi-iqn.2020-01.san:other-lun-2");
  EXPECT_EQ(derive_path("iscsi", "unit:0:0:1"), link);
  EXPECT_EQ(derive_path("iscsi", "unit:0:0:2"), "");
}

using PoolVolumesKnownIssueTest = PoolVolumesTest;

TEST_F(PoolVolumesKnownIssueTest, RefusesThePathOfAnUnlistedVolumeOfADiskPool) {
  const std::string partition = create_image("sdb1");
  const auto is_refused = [&](const std::string& pool_type) {
    derive_path(pool_type, "sdb1");  // Defines the pool, which the test driver does not list.
    const AliasChecker checker(
        {{"web", {"volume:vms/sdb1"}}},
        make_image_resolver({.uri = "test:///default", .pid_directory = directory_ / "qemu"}));
    return !checker.check_domain(make_xml(partition));
  };
  ASSERT_TRUE(is_refused("logical"));
  CHECK_KNOWN_ISSUE(is_refused("disk"),
                    "an unlisted volume of a scsi, mpath or disk pool is compared with no path");
}

}  // namespace
}  // namespace qfence

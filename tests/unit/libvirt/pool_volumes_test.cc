#include "images/pool_volumes.h"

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

}  // namespace
}  // namespace qfence

#include "images/pool_volumes.h"

#include "unit/libvirt/image_fixture.h"

namespace qfence {
namespace {

class PoolVolumesTest : public ImageFixture {
 protected:
  std::string derive_path(const std::string& type, const std::string& volume,
                          const std::string& adapter = "") const {
    std::ofstream(create_image("storage/vms.xml")) << fmt::format(
        "<poolstate><pool type='{}'><source><device path='iqn.2020-01.san:vms'/>{}</source>"
        "<target><path>{}/</path></target></pool></poolstate>",
        type, adapter, directory_.string());
    return derive_volume_path(directory_ / "qemu/", "volume:vms/" + volume, directory_ / "sys");
  }
};

TEST_F(PoolVolumesTest, DerivesPathOnlyIfPoolTypeDeterminesIt) {
  EXPECT_EQ(derive_path("logical", "db"), directory_ / "db");
  EXPECT_EQ(derive_path("disk", "sdb1"), "/dev/sdb1");
  EXPECT_EQ(derive_path("mpath", "dm-3"), "/dev/dm-3");
  EXPECT_EQ(derive_path("gluster", "db"), "");
  EXPECT_EQ(derive_volume_path(directory_ / "qemu", "volume:undefined-pool/db"), "");
}

TEST_F(PoolVolumesTest, FindsUnitOfEachKindOfScsiAdapter) {
  const std::string host = "sys/devices/pci0000:00/0000:00:1f.2/host5/";
  std::ofstream(create_image(host + "scsi_host/host5/unique_id")) << "2\n";
  std::ofstream(create_image(host + "fc_host/host5/port_name")) << "0x10000000c9831b4b\n";
  create_image("sys/bus/scsi/devices/5:0:1:2/block/sdq/size");
  std::filesystem::create_directories(directory_ / "sys/class/scsi_host");
  std::filesystem::create_symlink(directory_ / host / "scsi_host/host5",
                                  directory_ / "sys/class/scsi_host/host5");
  for (const char* adapter :
       {"<adapter name='scsi_host5'/>", "<adapter type='fc_host' wwpn='10000000C9831B4B'/>",
        "<adapter><parentaddr unique_id='2'><address domain='0x0000' bus='0x00' slot='0x1f' "
        "function='0x2'/></parentaddr></adapter>"}) {
    EXPECT_EQ(derive_path("scsi", "unit:0:1:2", adapter), "/dev/sdq") << adapter;
  }
  EXPECT_EQ(derive_path("scsi", "unit:0:1:2", "<adapter name='host6'/>"), "");
}

TEST_F(PoolVolumesTest, FindsLinkOfIscsiUnit) {
  const std::string link = create_image("ip-192.0.2.1:3260-iscsi-iqn.2020-01.san:vms-lun-1");
  create_image("ip-192.0.2.1:3260-iscsi-iqn.2020-01.san:other-lun-2");
  EXPECT_EQ(derive_path("iscsi", "unit:0:0:1"), link);
  EXPECT_EQ(derive_path("iscsi", "unit:0:0:2"), "");
}

}  // namespace
}  // namespace qfence

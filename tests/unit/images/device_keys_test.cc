#include "images/device_keys.h"

#include <gmock/gmock.h>

#include "core/storage/image_labels.h"
#include "unit/libvirt/image_fixture.h"

namespace qfence {
namespace {

// The directory imitates /sys/devices.
class DeviceKeysTest : public ImageFixture {
 protected:
  static constexpr const char* kFirstPath = "platform/host3/session1/block/sdb";
  static constexpr const char* kSecondPath = "platform/host4/session2/block/sdc";
  static constexpr const char* kSataDisk = "pci0000:00/ata1/host0/block/sda";

  DeviceKeysTest() {
    for (const std::string path : {kFirstPath, kSecondPath}) {
      write_attribute(path + "/device/wwid", "naa.600a");
      add_member("dm-0", path);
    }
    write_attribute("dm-0/dm/uuid", "mpath-3600a");
    write_attribute(std::string(kFirstPath) + "/sdb1/partition", "1");
    write_attribute(std::string(kSataDisk) + "/device/wwid", "naa.5000");
    add_volume("dm-1", "LVM-first", "dm-0");
    add_volume("dm-2", "LVM-second", "dm-0");
    add_volume("dm-3", "part1-mpath-3600a", "dm-0");
    add_volume("dm-4", "LVM-local", kSataDisk);
  }

  void write_attribute(const std::string& name, const std::string& value) const {
    std::ofstream(create_image(name)) << value << '\n';
  }

  void add_member(const std::string& device, const std::filesystem::path& member) const {
    std::filesystem::create_directories(directory_ / device / "slaves");
    std::filesystem::create_symlink(directory_ / member,
                                    directory_ / device / "slaves" / member.filename());
  }

  void add_volume(const std::string& device, const std::string& uuid,
                  const std::string& member) const {
    write_attribute(device + "/dm/uuid", uuid);
    add_member(device, member);
  }

  storage_pb::ImageFacts resolve_device(const std::string& name) const {
    storage_pb::ImageFacts facts;
    facts.mutable_image()->set_source(name);
    set_device_keys(directory_ / name, facts);
    return facts;
  }

  bool are_overlapping(const std::string& first, const std::string& second) const {
    return have_overlap(resolve_device(first).image(), resolve_device(second).image());
  }
};

TEST_F(DeviceKeysTest, UnitHasOneKeyOnEachPathAndWithMultipath) {
  for (const char* name : {kFirstPath, kSecondPath, "dm-0"}) {
    const cluster_pb::ResolvedImage image = resolve_device(name).image();
    EXPECT_EQ(image.storage_key(), "wwid:naa.600a");
    EXPECT_TRUE(image.is_stable_key() && image.container_keys().empty());
  }
  EXPECT_TRUE(are_overlapping("dm-3", std::string(kFirstPath) + "/sdb1"));
}

TEST_F(DeviceKeysTest, VolumeOverlapsItsDiskButNotItsSibling) {
  EXPECT_TRUE(are_overlapping("dm-1", kSecondPath));
  EXPECT_TRUE(are_overlapping("dm-0", "dm-1"));
  EXPECT_FALSE(are_overlapping("dm-1", "dm-2"));
  EXPECT_FALSE(are_overlapping("dm-4", "dm-0"));
}

TEST_F(DeviceKeysTest, VolumeIsLocalIfADiskBelowItIs) {
  EXPECT_TRUE(resolve_device("dm-4").image().is_local());
  EXPECT_FALSE(resolve_device("dm-4").is_san_device());
  EXPECT_FALSE(resolve_device("dm-1").image().is_local());
  EXPECT_TRUE(resolve_device("dm-1").is_san_device());
}

TEST_F(DeviceKeysTest, DiskWithoutAnIdentifierIsLocalUnlessItIsReplicated) {
  write_attribute("vdb/size", "1");
  add_member("drbd0", "vdb");
  EXPECT_TRUE(resolve_device("vdb").image().is_local());
  EXPECT_THAT(resolve_device("vdb").image().storage_key(), testing::HasSubstr(get_boot_id()));
  EXPECT_FALSE(resolve_device("drbd0").image().is_local());
}

}  // namespace
}  // namespace qfence

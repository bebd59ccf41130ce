#include "libvirt/disks/image_locks.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <future>

#include "base/os/files.h"
#include "images/image_access.h"
#include "libvirt/launch/start_failure.h"

namespace qfence {
namespace {

TEST(ImageLocksTest, ListsOnlyFilesThatNoOtherDomainUses) {
  EXPECT_THAT(list_image_files(R"(<domain><os><nvram>/variables</nvram></os><devices>
      <disk><source file='/own'/><backingStore><source file='/base'/></backingStore></disk>
      <disk><source file='/iso'/><readonly/></disk><disk><source file='/quorum'/><shareable/></disk>
      <disk><source dev='/dev/sdb'/></disk></devices></domain>)"),
              testing::UnorderedElementsAre("/own", "/variables"));
}

TEST(ImageLocksTest, OnlyEarlierEpochSeesSuccessor) {
  std::string path = testing::TempDir() + "imageXXXXXX";
  const FileDescriptor qemu_image(::mkstemp(path.data()));
  struct flock lock{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = 101, .l_len = 1};
  ASSERT_EQ(::fcntl(qemu_image.get(), F_OFD_SETLK, &lock), 0);
  const FileDescriptor image = open_image(path, O_RDONLY);
  auto eviction = std::async(std::launch::async, evict_predecessor,
                             "<domain><os><nvram>" + path + "</nvram></os></domain>", Epoch(5));
  bool was_seen = false;
  while (eviction.wait_for(1ms) != std::future_status::ready) {
    was_seen |= has_successor(image, Epoch(4));
    ASSERT_FALSE(has_successor(image, Epoch(5)));
  }
  EXPECT_TRUE(was_seen);
  const auto status = eviction.get();
  ASSERT_FALSE(status);
  EXPECT_EQ(StartFailure(status.error()).kind, supervisor_pb::Failure::DISK_LOCKED);
  EXPECT_FALSE(has_successor(image, Epoch(4)));
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace qfence

#include <sched.h>
#include <sys/mount.h>

#include "unit/raft_store/state_store_fixture.h"

namespace qfence {
namespace {

class SpaceReserveTest : public StateStoreTest {
 protected:
  // Mounts 16 MiB over `directory`, for this process only.
  bool mount_small_file_system() const {
    const std::string user_map = fmt::format("0 {} 1", ::getuid());
    const std::string group_map = fmt::format("0 {} 1", ::getgid());
    if (::unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) {
      return false;
    }
    std::ofstream("/proc/self/setgroups") << "deny";
    std::ofstream("/proc/self/uid_map") << user_map;
    std::ofstream("/proc/self/gid_map") << group_map;
    return ::mount("none", directory.c_str(), "tmpfs", 0, "size=16m") == 0;
  }

  void fill_file_system() const {
    std::ofstream(directory / "filler", std::ios::app) << std::string(std::size_t{17} << 20, 'x');
  }
};

TEST_F(SpaceReserveTest, FullFileSystemIsReportedAndBlocksNoRecovery) {
  store.reset();
  if (!mount_small_file_system()) {
    GTEST_SKIP() << "this user cannot mount a tmpfs in a namespace";
  }
  SetUp();
  write_batch(make_batch(2, 1));
  EXPECT_TRUE(store->renew_reserve().value()());

  fill_file_system();
  EXPECT_THAT(store->renew_reserve().error().message, testing::HasSubstr("is full"));
  write_batch(make_batch(3, 4, 60'000));
  fill_file_system();
  write_batch(make_snapshot_batch(5, 7));
  store.reset();
  ::umount(directory.c_str());
}

}  // namespace
}  // namespace qfence

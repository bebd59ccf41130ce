#include "libvirt/devices/job_targets.h"

#include <gmock/gmock.h>

#include <future>

#include "base/os/clock.h"

namespace qfence {
namespace {

// Paths with one file name lead to one file.
std::optional<StorageObject> resolve_by_file_name(const std::filesystem::path& path) {
  return StorageObject{.device = 1, .inode = std::hash<std::string>()(path.filename())};
}

TEST(JobTargetsTest, FindsAliasOfStoppedVmWhileThirdVmsPathHangs) {
  std::promise<void> release;
  const auto resolve_path = [hang =
                                 release.get_future().share()](const std::filesystem::path& path) {
    if (path == "/hung/mail") {
      hang.wait();
    }
    return resolve_by_file_name(path);
  };
  const MonotonicTime start_time = read_monotonic_time();
  const Status status = check_job_targets(
      {{{"/link/db"}}}, {{"db", {"/srv/db"}, false}, {"mail", {"/hung/mail"}}}, resolve_path);
  EXPECT_LT(read_monotonic_time() - start_time, 3 * kJobTargetTimeout);
  release.set_value();
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("VM db writes"));
}

TEST(JobTargetsTest, ComparesNetworkTargetsByName) {
  const std::vector<ActiveDisk> disks{{"db", {"rbd:pool/db"}, false}};
  EXPECT_FALSE(check_job_targets({{{"rbd:pool/db"}}}, disks, resolve_by_file_name));
  EXPECT_TRUE(check_job_targets({{{"rbd:other/db"}}}, disks, resolve_by_file_name));
}

TEST(JobTargetsTest, CommitAvoidsTemplatesButNotStoppedAliasOfItsOwnBase) {
  const auto check_commit = [](const WritableDisk& foreign) {
    return check_job_targets({{{"/srv/base"}, true}}, {{"web", foreign, false}},
                             resolve_by_file_name);
  };
  EXPECT_FALSE(check_commit({"/srv/base"}));
  EXPECT_FALSE(check_commit({"/link/base", false, ImageRole::kBacking}));
  EXPECT_TRUE(check_commit({"/link/base"}));
}

TEST(JobTargetsTest, TargetMayHaveDiskOfStoppedVmAsBackingImage) {
  const std::vector<JobTarget> targets{{{"/srv/base", true, ImageRole::kBacking}}};
  EXPECT_TRUE(check_job_targets(targets, {{"web", {"/srv/base"}, false}}, resolve_by_file_name));
  EXPECT_FALSE(check_job_targets(targets, {{"web", {"/srv/base"}}}, resolve_by_file_name));
}

TEST(JobTargetsTest, ListKeepsEveryFlag) {
  const std::vector<ActiveDisk> disks{{"db", {"rbd:pool/db", true, ImageRole::kBacking}, false},
                                      {"web", {"/srv/web"}, false}};
  EXPECT_EQ(decode_active_disks(encode_active_disks(disks)).value(), disks);
}

}  // namespace
}  // namespace qfence

#include "libvirt/disks/alias_checker.h"

#include <gmock/gmock.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <future>
#include <map>

#include "unit/known_issues/known_issue.h"

namespace qfence {
namespace {

std::optional<StorageObject> find_example_object(const std::filesystem::path& path) {
  const std::map<std::string, StorageObject> objects{
      {"/dev/sdb", {.device = 1}},
      {"/dev/vg/a", {.device = 2, .lower_devices = {1}}},
      {"/dev/mapper/vg-a", {.device = 2, .lower_devices = {1}}},
      {"/dev/vg/b", {.device = 3, .lower_devices = {1}}},
      {"/link/../a", {.device = 4, .inode = 1}}};
  return objects.contains(path) ? std::optional(objects.at(path)) : std::nullopt;
}

// Returns the error message, or "".
std::string check_disk_path(const AliasChecker& checker, const std::string& path,
                            const std::string& elements = "") {
  const Status status = checker.check_domain(fmt::format(
      "<domain><devices><disk><source dev='{}'/>{}</disk></devices></domain>", path, elements));
  return status ? "" : status.error().message;
}

TEST(AliasCheckerTest, RefusesSameOrOverlappingDeviceButNotSiblingVolume) {
  const AliasChecker checker({{"db", {"/dev/vg/a"}}}, find_example_object);
  EXPECT_THAT(check_disk_path(checker, "/dev/mapper/vg-a"), testing::StartsWith("VM db writes"));
  EXPECT_NE(check_disk_path(checker, "/dev/sdb"), "");
  EXPECT_EQ(check_disk_path(checker, "/dev/vg/b"), "");
  EXPECT_NE(check_disk_path(AliasChecker({{"db", {"/dev/sdb"}}}, find_example_object), "/dev/vg/b"),
            "");
}

TEST(AliasCheckerTest, AcceptsAliasThatIsReadOnlyOrShareableInBothVms) {
  const AliasChecker checker({{"db", {"/dev/vg/a", true}}, {"web", {"/dev/vg/b"}}},
                             find_example_object);
  EXPECT_EQ(check_disk_path(checker, "/dev/mapper/vg-a", "<shareable/>"), "");
  EXPECT_NE(check_disk_path(checker, "/dev/mapper/vg-a"), "");
  EXPECT_NE(check_disk_path(checker, "/dev/sdb", "<shareable/>"), "");
  EXPECT_EQ(check_disk_path(checker, "/dev/sdb", "<readonly/>"), "");
}

TEST(AliasCheckerTest, RefusesBackingStoreThatAnotherVmWrites) {
  EXPECT_NE(
      check_disk_path(
          AliasChecker({{"db", {"/dev/vg/a"}}}, find_example_object), "/dev/vg/b",
          "<backingStore><backingStore><source dev='/dev/vg/a'/></backingStore></backingStore>"),
      "");
}

TEST(AliasCheckerTest, RefusesPathThatNormalizationRedirects) {
  EXPECT_THAT(check_disk_path(AliasChecker({}, find_example_object), "/link/../a"),
              testing::HasSubstr("without '..'"));
}

TEST(AliasCheckerTest, ChecksDevicesWhileAnotherFileSystemHangs) {
  std::promise<void> recovery;
  const AliasChecker checker(
      {{"web", {"/hung/a"}}, {"db", {"/dev/vg/a"}}},
      [future = recovery.get_future().share()](const std::filesystem::path& path) {
        if (path == "/hung/a") {
          future.wait();
        }
        return find_example_object(path);
      });
  EXPECT_NE(check_disk_path(checker, "/dev/mapper/vg-a"), "");
  EXPECT_EQ(check_disk_path(checker, "/dev/vg/b"), "");
}

TEST(StorageObjectTest, FindsPartitionAndDiskBelowLogicalVolume) {
  const std::filesystem::path root = testing::TempDir() + fmt::format("sysfs-{}", ::getpid());
  std::filesystem::create_directories(root / "sdb/sdb1");
  std::filesystem::create_directories(root / "dm-0/slaves");
  std::filesystem::create_symlink("../../sdb/sdb1", root / "dm-0/slaves/sdb1");
  std::ofstream(root / "sdb/dev") << "8:16\n";
  std::ofstream(root / "sdb/sdb1/dev") << "8:17\n";
  std::ofstream(root / "sdb/sdb1/partition") << "1\n";
  EXPECT_THAT(list_lower_devices(root / "dm-0"),
              testing::ElementsAre(makedev(8, 16), makedev(8, 17)));
  EXPECT_THAT(list_lower_devices(root / "sdb"), testing::IsEmpty());
  std::filesystem::remove_all(root);
}

TEST(ActiveDisksTest, DecodesAnyPathAndRefusesTruncatedRecord) {
  const std::vector<ActiveDisk> disks{{"db", {"/a \"b\"\n\\", true}}, {"web", {"/c"}}};
  EXPECT_EQ(decode_active_disks(encode_active_disks(disks)).value(), disks);
  EXPECT_FALSE(decode_active_disks("0db/a"));
}

TEST(AliasCheckerKnownIssueTest, RefusesTheAliasOfAPathThatHangs) {
  std::promise<void> recovery;
  const AliasChecker checker({{"db", {"/hung/link"}}}, [future = recovery.get_future().share()](
                                                           const std::filesystem::path& path) {
    if (path == "/hung/link") {
      future.wait();
    }
    return find_example_object("/dev/vg/a");
  });
  CHECK_KNOWN_ISSUE(!check_disk_path(checker, "/dev/vg/a").empty(),
                    "a path that hangs on the starting host is compared with no disk");
}

}  // namespace
}  // namespace qfence

#include "libvirt/migration/tpm_state_guard.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/os/files.h"
#include "unit/known_issues/known_issue.h"

namespace qfence {
namespace {

TEST(TpmStateGuardTest, RestoresLatestStateAfterItsDirectoryIsDeleted) {
  const std::filesystem::path root = testing::TempDir() + fmt::format("tpm-{}", ::getpid());
  const std::filesystem::path path = root / "uuid/tpm2/tpm2-00.permall";
  std::filesystem::create_directories(path.parent_path());
  TpmStateGuard guard(TpmLocation{path.parent_path()});
  for (const char* state : {"first", "second"}) {
    ASSERT_TRUE(write_file_atomically(path, state));
    guard.check_state();
  }
  std::filesystem::remove_all(root / "uuid");
  guard.check_state();
  EXPECT_EQ(read_file(path, 100).value_or(""), "second");
  std::filesystem::remove_all(root);
}

TEST(TpmStateGuardTest, StartRestoresOnlyAMissingStateFromItsSavedCopy) {
  const std::filesystem::path root = testing::TempDir() + fmt::format("tpm-{}", ::getpid());
  const std::filesystem::path path = root / "uuid/tpm1.2/tpm-00.permall";
  std::filesystem::create_directories(path.parent_path());
  ASSERT_TRUE(write_file_atomically(path, "saved"));
  TpmStateGuard({path.parent_path()}).check_state();
  ASSERT_TRUE(write_file_atomically(path, "newer"));
  EXPECT_TRUE(restore_saved_tpm_state(root, "uuid"));
  EXPECT_EQ(read_file(path, 100).value_or(""), "newer");
  std::filesystem::remove_all(root / "uuid");
  EXPECT_TRUE(restore_saved_tpm_state(root, "uuid"));
  EXPECT_EQ(read_file(path, 100).value_or(""), "saved");
  EXPECT_TRUE(restore_saved_tpm_state(root, "new"));
  EXPECT_FALSE(exists(root / "new"));
  std::filesystem::remove_all(root);
}

TEST(TpmStateGuardTest, KeepsTheStatesOfTwoSourceDirectoriesApart) {
  const std::filesystem::path root = testing::TempDir() + fmt::format("tpm-{}", ::getpid());
  for (const char* name : {"a", "b"}) {
    std::filesystem::create_directories(root / name);
    ASSERT_TRUE(write_file_atomically(root / name / "tpm2-00.permall", name));
    TpmStateGuard({root / name, TpmLocation::Kind::kDirectory}).check_state();
    std::filesystem::remove_all(root / name);
  }
  for (const char* name : {"a", "b"}) {
    EXPECT_TRUE(restore_saved_tpm_state({root / name, TpmLocation::Kind::kDirectory}));
    EXPECT_EQ(read_file(root / name / "tpm2-00.permall", 100).value_or(""), name);
  }
  std::filesystem::remove_all(root);
}

TEST(TpmStateGuardTest, RestoresASourceFileWithTheWritesThatFollowedItsDeletion) {
  const std::filesystem::path root = testing::TempDir() + fmt::format("tpm-{}", ::getpid());
  const TpmLocation location = find_tpm_source(
      fmt::format("<domain><devices><tpm><backend type='emulator'><source type='file' "
                  "path='{}/db.tpm'/></backend></tpm></devices></domain>",
                  root.string()));
  std::filesystem::create_directories(root);
  EXPECT_TRUE(restore_saved_tpm_state(location));
  EXPECT_FALSE(exists(location.path));
  std::ofstream state(location.path);
  TpmStateGuard{location}.check_state();
  std::filesystem::remove(location.path);
  state << "later" << std::flush;
  EXPECT_TRUE(restore_saved_tpm_state(location));
  EXPECT_EQ(read_file(root / "db.tpm", 100).value_or(""), "later");
  std::filesystem::remove_all(root);
}

TEST(TpmStateGuardTest, NoticesEachChangeAtOnceAlsoAfterARestoration) {
  const std::filesystem::path root = testing::TempDir() + fmt::format("tpm-{}", ::getpid());
  const std::filesystem::path path = root / "uuid/tpm2/tpm2-00.permall";
  std::filesystem::create_directories(path.parent_path());
  TpmStateGuard guard(TpmLocation{path.parent_path()});
  const auto handle_changes = [&] {
    for (int count = 0; guard.wait_for_change(0s); ++count) {
      ASSERT_LT(count, 3);
      guard.check_state();
    }
    guard.check_state();
  };
  guard.check_state();
  for (const std::string state : {"first", "second"}) {
    ASSERT_TRUE(write_file_atomically(path, state));
    EXPECT_TRUE(guard.wait_for_change(0s));
    handle_changes();
    std::filesystem::remove_all(root / "uuid");
    EXPECT_TRUE(guard.wait_for_change(0s));
    handle_changes();
    EXPECT_EQ(read_file(path, 100).value_or(""), state);
  }
  std::filesystem::remove_all(root);
}

TEST(TpmStateGuardTest, SystemDaemonHasAFixedRoot) {
  EXPECT_EQ(find_tpm_root("/run/libvirt/qemu"), "/var/lib/libvirt/swtpm");
}

TEST(TpmStateGuardKnownIssueTest, RestoresAChangeThatFollowedTheLastCheck) {
  const std::filesystem::path root = testing::TempDir() + fmt::format("tpm-{}", ::getpid());
  const std::filesystem::path path = root / "uuid/tpm2/tpm2-00.permall";
  std::filesystem::create_directories(path.parent_path());
  TpmStateGuard guard(TpmLocation{path.parent_path()});
  ASSERT_TRUE(write_file_atomically(path, "first"));
  guard.check_state();
  ASSERT_TRUE(write_file_atomically(path, "second"));
  std::filesystem::remove_all(root / "uuid");
  guard.check_state();
  const Result<std::string> state = read_file(path, 100);
  std::filesystem::remove_all(root);
  ASSERT_TRUE(state);
  CHECK_KNOWN_ISSUE(*state == "second", "a deletion can precede the guard's read of a change");
}

}  // namespace
}  // namespace qfence

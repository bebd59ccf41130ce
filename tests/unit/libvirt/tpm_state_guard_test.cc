#include "libvirt/tpm_state_guard.h"

#include <gtest/gtest.h>

#include "base/os/files.h"

namespace qfence {
namespace {

TEST(TpmStateGuardTest, RestoresLatestStateAfterItsDirectoryIsDeleted) {
  const std::filesystem::path root = testing::TempDir() + fmt::format("tpm-{}", ::getpid());
  const std::filesystem::path path = root / "tpm2/tpm2-00.permall";
  std::filesystem::create_directories(path.parent_path());
  TpmStateGuard guard(path.parent_path());
  for (const char* state : {"first", "second"}) {
    ASSERT_TRUE(write_file_atomically(path, state));
    guard.check_state();
  }
  std::filesystem::remove_all(root);
  guard.check_state();
  EXPECT_EQ(read_file(path, 100).value_or(""), "second");
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace qfence

// What a supervisor does to the files of a running guest.

#include "images/image_access.h"
#include "libvirt/disks/image_locks.h"
#include "libvirt/supervisor/file_owner_restorer.h"
#include "libvirt/supervisor/firmware_writeback.h"
#include "unit/libvirt/image_fixture.h"

namespace qfence {
namespace {

using ImageUpkeepTest = ImageFixture;

TEST_F(ImageUpkeepTest, TakesBackOnlyTheImagesThatQemuCanNoLongerUse) {
  constexpr uid_t kQemuUser = 65534;
  const std::string top = create_image("top");
  const std::string base = create_image("base");
  if (::geteuid() != 0 || ::chown(directory_.c_str(), kQemuUser, kQemuUser) != 0 ||
      !call_as_user(kQemuUser, kQemuUser, [&] { return std::ifstream(base).is_open(); })) {
    GTEST_SKIP() << "needs root, and a temporary directory that other users can read";
  }
  const auto get_owner = [](const std::string& path) {
    struct stat status{};
    ::stat(path.c_str(), &status);
    return status.st_uid;
  };
  ASSERT_TRUE(restore_image_owners(
      make_xml(top, "<backingStore><source file='" + base + "'/></backingStore>"), kQemuUser,
      kQemuUser));
  EXPECT_EQ(get_owner(top), kQemuUser);
  EXPECT_EQ(get_owner(base), 0U);
}

TEST_F(ImageUpkeepTest, ReportsAndRepeatsAFailedFlushOfFirmwareState) {
  FirmwareFlusher flusher;
  EXPECT_THAT(get_message(flusher.flush_variables(directory_ / "variables")),
              testing::HasSubstr("cannot flush"));
  EXPECT_TRUE(flusher.flush_variables(create_image("variables")));

  const std::filesystem::path tpm_state = directory_ / "tpm2-00.permall";
  std::filesystem::create_symlink("/dev/null", tpm_state);  // Its fsync fails.
  EXPECT_FALSE(flusher.flush_tpm_state(directory_));
  std::filesystem::rename(create_image("TMP2-00.permall"), tpm_state);
  EXPECT_TRUE(flusher.flush_tpm_state(directory_));
}

TEST_F(ImageUpkeepTest, FlushesVariablesAsTheirOwnerWhereRootIsSquashed) {
  constexpr uid_t kQemuUser = 65533;
  constexpr uid_t kSquashedUser = 65534;
  const std::filesystem::path path = create_image("private/variables");
  if (::geteuid() != 0 || ::chown(path.c_str(), kQemuUser, kQemuUser) != 0 ||
      ::chown(path.parent_path().c_str(), kQemuUser, kQemuUser) != 0 ||
      !call_as_user(kQemuUser, kQemuUser, [&] { return std::ifstream(path).is_open(); })) {
    GTEST_SKIP() << "needs root, and a temporary directory that other users can read";
  }
  std::filesystem::permissions(path.parent_path(), std::filesystem::perms::owner_all);
  EXPECT_TRUE(call_as_user(kSquashedUser, kSquashedUser,
                           [&] { return FirmwareFlusher().flush_variables(path).has_value(); }));
}

TEST_F(ImageUpkeepTest, SuccessorAndFrozenGuestMeetOnTheOverlayOfATransientDisk) {
  for (const char* source : {"/base", "/base.TRANSIENT-db"}) {
    EXPECT_THAT(list_image_files(make_xml(source, "<transient/>")),
                testing::ElementsAre("/base.TRANSIENT-db"));
  }
}

}  // namespace
}  // namespace qfence

#include "storage_helper/kernel/scsi/scsi_path.h"

#include <endian.h>
#include <gtest/gtest.h>
#include <scsi/sg.h>

#include <functional>
#include <span>

namespace qfence {
namespace {

std::function<void(std::span<std::uint64_t>)> handle_scsi_command;

// The linker substitutes it for ioctl.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __wrap_ioctl(int /*descriptor*/, unsigned long /*request*/, sg_io_hdr_t* header) {
  handle_scsi_command({static_cast<std::uint64_t*>(header->dxferp), header->dxfer_len / 8});
  return 0;
}

// A target with the keys 1 to key_count. Older LIO targets report the length that fits.
Result<std::vector<std::uint64_t>> read_target_keys(std::size_t key_count, bool truncates_length) {
  handle_scsi_command = [=](std::span<std::uint64_t> words) {
    const std::size_t returned_count = std::min(key_count, words.size() - 1);
    words[0] = htobe64(8 * (truncates_length ? returned_count : key_count));
    for (std::size_t key = 1; key <= returned_count; ++key) {
      words[key] = htobe64(key);
    }
  };
  return ScsiPath{"null"}.read_keys();
}

TEST(ScsiPathTest, KeyListIsCompleteOrAnError) {
  for (const bool truncates_length : {false, true}) {
    for (const std::size_t key_count : {1, 510, 511, 512, 2000, 8189}) {
      const auto keys = read_target_keys(key_count, truncates_length);
      ASSERT_TRUE(keys) << key_count;
      EXPECT_EQ(keys->size(), key_count);
      EXPECT_EQ(keys->back(), key_count);
    }
    EXPECT_FALSE(read_target_keys(8191, truncates_length));
  }
}

TEST(ScsiPathTest, RegistrationIsPendingExactlyWhileTheKernelHasItsCommand) {
  std::string file_path = testing::TempDir() + "scsi-path-XXXXXX";
  ::close(::mkstemp(file_path.data()));
  const ScsiPath path{".." + file_path};
  bool was_pending = false;
  handle_scsi_command = [&](auto /*words*/) { was_pending = path.has_pending_registration(); };
  EXPECT_TRUE(path.send_action(ReservationAction::kRegisterAndIgnoreKey, 0, 1));
  EXPECT_TRUE(was_pending);
  EXPECT_FALSE(path.has_pending_registration());
  std::filesystem::remove(file_path);
}

}  // namespace
}  // namespace qfence

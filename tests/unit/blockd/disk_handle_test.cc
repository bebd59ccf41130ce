#include "blockd/disk_handle.h"

#include <gtest/gtest.h>

#include <cstdlib>

#include "formats/nbd/protocol.h"

namespace qfence::blockd {
namespace {

// A commit completes only inside run_completions, so each test controls its order of events.
class DiskHandleTest : public testing::Test {
 protected:
  static std::filesystem::path create_directory() {
    std::string path = testing::TempDir() + "blockd-XXXXXX";
    return ::mkdtemp(path.data());
  }
  void SetUp() override { ASSERT_TRUE(store.open_directory()); }
  void TearDown() override { std::filesystem::remove_all(directory); }

  template <typename Value>
  void run_until_set(const std::optional<Value>& value) {
    while (!value) {
      ASSERT_TRUE(store.run_completions());
    }
  }

  void open_handle(DiskHandle& handle, std::string_view name) {
    std::optional<bool> is_open;
    handle.open_export(*nbd::parse_export_name(name),
                       [&](const auto& size) { is_open = size.has_value(); });
    run_until_set(is_open);
    ASSERT_TRUE(*is_open);
  }

  std::optional<char> read_first_byte(DiskHandle& handle) {
    std::optional<char> byte;
    handle.read_range(0, 1, [&](std::uint32_t error, std::string_view data) {
      EXPECT_EQ(error, nbd::kSuccess);
      byte = data.front();
    });
    run_until_set(byte);
    return byte;
  }

  std::filesystem::path directory = create_directory();
  DiskStore store{directory, 4096};
  WriterLog log;
  DiskHandle first{store, log, Mode::kEnforce};
  DiskHandle second{store, log, Mode::kEnforce};
};

TEST_F(DiskHandleTest, FencesAtOnceButRepliesOnlyAfterTheCommit) {
  open_handle(first, "db/epoch=1/host=a");
  std::optional<bool> is_open;
  second.open_export({"db", 2, "b"}, [&](const auto& size) { is_open = size.has_value(); });
  std::optional<std::uint32_t> write_error;
  first.write_range(0, "x", [&](std::uint32_t error) { write_error = error; });

  EXPECT_EQ(write_error, nbd::kErrorPermission);
  EXPECT_EQ(is_open, std::nullopt);
  run_until_set(is_open);
  EXPECT_EQ(is_open, true);
}

TEST_F(DiskHandleTest, RejectsStandbyWriteThatIsSupersededDuringItsCommit) {
  open_handle(first, "db/epoch=2/host=a/standby=1");
  std::optional<std::uint32_t> write_error;
  first.write_range(0, "x", [&](std::uint32_t error) { write_error = error; });
  EXPECT_EQ(write_error, std::nullopt);

  open_handle(second, "db/epoch=3/host=b");

  EXPECT_EQ(write_error, nbd::kErrorPermission);
  EXPECT_EQ(read_first_byte(second), 0);
}

TEST_F(DiskHandleTest, DropsWaitingWriteOfClosedClient) {
  {
    DiskHandle standby(store, log, Mode::kEnforce);
    open_handle(standby, "db/epoch=2/host=a/standby=1");
    standby.write_range(
        0, "x", [](std::uint32_t) { ADD_FAILURE() << "the completion ran after the close"; });
  }
  open_handle(first, "db/epoch=2/host=a");
  EXPECT_EQ(read_first_byte(first), 0);
}

}  // namespace
}  // namespace qfence::blockd

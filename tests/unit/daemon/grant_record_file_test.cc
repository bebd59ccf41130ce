#include "daemon/grant_record_file.h"

#include <gtest/gtest.h>

#include <fstream>

namespace qfence {
namespace {

class GrantRecordFileTest : public testing::Test {
 protected:
  GrantRecordFileTest() {
    GrantRecord record{.scalars = {.is_complete = true},
                       .committed = {3, Term(2), {HostId(1), HostId(4)}, 8s}};
    const std::unique_ptr<GrantRecordFile> file = GrantRecordFile::open_file(path, "a/1").value();
    file->write_record(record);
    record.hosts[HostId(500)].grant_expiry = MonotonicTime(7s);
    record.handover.total = 9s;
    record.grant_times.unrecorded_until = MonotonicTime(1s);
    record.grant_times.hosts[HostId(1)] = MonotonicTime(2s);
    file->write_record(record);
  }
  ~GrantRecordFileTest() override { std::filesystem::remove(path); }

  GrantRecord read_record(const std::string& owner) const {
    return GrantRecordFile::open_file(path, owner).value()->read_record();
  }

  void remove_grant_times() const {
    constexpr std::size_t kSectionBytes = 64;
    std::filesystem::resize_file(path, std::filesystem::file_size(path) - kSectionBytes);
  }

  const std::filesystem::path path =
      std::filesystem::temp_directory_path() / fmt::format("grant-record-test-{}", ::getpid());
};

TEST_F(GrantRecordFileTest, ReturnsTheLastRecordToItsOwnerOnly) {
  const GrantRecord record = read_record("a/1");
  EXPECT_TRUE(record.scalars.is_complete);
  EXPECT_EQ(record.committed, LeaseConfiguration(3, Term(2), {HostId(1), HostId(4)}, 8s));
  EXPECT_EQ(record.hosts.get_value(HostId(500)).grant_expiry, MonotonicTime(7s));
  EXPECT_FALSE(read_record("b/1").scalars.is_complete);
}

// Version 0.6.0 writes no grant times.
TEST_F(GrantRecordFileTest, KeepsTheRestIfTheGrantTimesAreDamagedOrMissing) {
  EXPECT_EQ(read_record("a/1").grant_times.unrecorded_until, MonotonicTime(1s));
  EXPECT_EQ(read_record("a/1").grant_times.hosts.get_value(HostId(1)), MonotonicTime(2s));
  std::fstream(path, std::ios::in | std::ios::out).seekp(-16, std::ios::end) << "partial";
  EXPECT_EQ(read_record("a/1").grant_times.unrecorded_until, std::nullopt);
  remove_grant_times();
  EXPECT_EQ(read_record("a/1").grant_times.unrecorded_until, std::nullopt);
  EXPECT_EQ(read_record("a/1").handover.total, 9s);
}

TEST_F(GrantRecordFileTest, KeepsTheGrantsIfTheTrailerIsDamagedOrMissing) {
  remove_grant_times();
  std::fstream(path, std::ios::in | std::ios::out).seekp(-7, std::ios::end) << "partial";
  EXPECT_EQ(read_record("a/1").handover.total, 0s);
  EXPECT_TRUE(read_record("a/1").scalars.is_complete);
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 40);
  EXPECT_EQ(read_record("a/1").hosts.get_value(HostId(500)).grant_expiry, MonotonicTime(7s));
}

TEST_F(GrantRecordFileTest, IgnoresAPartlyWrittenOrTruncatedRecord) {
  std::fstream(path, std::ios::in | std::ios::out).seekp(9000) << "partial";
  EXPECT_FALSE(read_record("a/1").scalars.is_complete);
  std::filesystem::resize_file(path, 4096);
  EXPECT_FALSE(read_record("a/1").scalars.is_complete);
}

}  // namespace
}  // namespace qfence

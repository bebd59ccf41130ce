#include <condition_variable>
#include <random>
#include <set>

#include "unit/raft_store/state_store_fixture.h"

namespace qfence {
namespace {

class BatchLogTest : public StateStoreTest {
 protected:
  void SetUp() override {
    StateStoreTest::SetUp();
    write_batch(make_batch(2, 4));  // The first write is a checkpoint.
  }

  WriteBatch make_random_batch(std::mt19937& random) const {
    const std::uint64_t snapshot_index = expected.snapshot->position.index.get_value();
    const std::size_t kept_count =
        random() % 4 == 0 ? random() % (expected.entries.size() + 1) : expected.entries.size();
    const std::uint64_t first_index = snapshot_index + kept_count + 1;
    if (random() % 8 != 0) {
      return make_batch(first_index, random() % 4, random() % 3000);
    }
    const std::uint64_t new_snapshot_index = snapshot_index + 1 + random() % (kept_count + 2);
    return make_snapshot_batch(new_snapshot_index, std::max(first_index, new_snapshot_index + 1));
  }
};

TEST_F(BatchLogTest, BatchSynchronizesTheLogAndItsEndAtOnceWithoutGrowth) {
  write_batch(make_batch(6, 1));
  const auto size_before = fs::file_size(directory / "raft.log");
  std::set<fs::path> synchronized_names;
  std::condition_variable_any condition;
  handle_synchronization = [&](const fs::path& path) {
    synchronized_names.insert(path.filename());
    condition.notify_all();
    EXPECT_TRUE(condition.wait_for(synchronization_mutex, std::chrono::minutes(1),
                                   [&] { return synchronized_names.size() == 2; }));
    return 0;
  };
  write_batch(make_batch(7, 20));
  EXPECT_THAT(synchronized_names, testing::ElementsAre("raft.end", "raft.log"));
  EXPECT_EQ(fs::file_size(directory / "raft.log"), size_before);
}

TEST_F(BatchLogTest, AppendFailsIfEitherSynchronizationFails) {
  store.reset();
  for (const char* failing_name : {"raft.log", "raft.end"}) {
    BatchLogWriter writer = BatchLogWriter::open_file(directory / "raft.log").value();
    handle_synchronization = [&](const fs::path& path) {
      errno = EIO;
      return path.filename() == failing_name ? -1 : 0;
    };
    EXPECT_FALSE(writer.append_batch(make_batch(6, 1))) << failing_name;
    handle_synchronization = nullptr;
  }
}

TEST_F(BatchLogTest, LargeBatchSynchronizesTheLogBeforeItsEnd) {
  std::vector<fs::path> synchronized_names;
  handle_synchronization = [&](const fs::path& path) {
    synchronized_names.push_back(path.filename());
    return 0;
  };
  write_batch(make_batch(6, 1, LogEndFile::kMaxRecordBytes));
  EXPECT_THAT(synchronized_names, testing::ElementsAre("raft.log", "raft.end"));
  FileContents files = read_files();
  files["raft.log"].resize(LogEndFile::kMaxRecordBytes);
  replace_files(files);
  EXPECT_THAT(StateStore::open_directory(directory, identity).value().corruption,
              testing::HasSubstr("is damaged"));
}

TEST_F(BatchLogTest, SizeIsBoundedWithoutSnapshots) {
  for (std::uint64_t index = 6; index < 26; ++index) {
    write_batch(make_batch(index, 1, 500'000));
  }
  EXPECT_LT(fs::file_size(directory / "raft.log"), 8'500'000U);
  crash_and_compare();
}

TEST_F(BatchLogTest, CleanShutdownLeavesFormatVersion1) {
  write_batch(make_batch(6, 1));
  store.reset();
  EXPECT_THAT(read_files(),
              testing::ElementsAre(testing::Key("raft.checkpoint-9"), testing::Key("raft.db"),
                                   testing::Key("raft.end"), testing::Key("raft.lock")));
  EXPECT_EQ(Database::open_file(directory / "raft.db")
                .value()
                ->query_integer("SELECT CAST(data AS TEXT) = '1' FROM records WHERE key = 0")
                .value(),
            1);
  reopen_and_compare();
}

TEST_F(BatchLogTest, CleanShutdownWithoutWritesRemovesTheLogOfACrash) {
  for (const std::uint64_t batch_count : {0, 3}) {
    for (std::uint64_t index = 6; index < 6 + batch_count; ++index) {
      write_batch(make_batch(index, 1));
    }
    crash_and_compare();
    reopen_and_compare();
    EXPECT_FALSE(fs::exists(directory / "raft.log"));
  }
}

TEST_F(BatchLogTest, TornRecordOverOldRecordYieldsPreviousState) {
  write_batch(make_batch(6, 1));
  write_batch(make_snapshot_batch(4, 5));
  FileContents files = read_files();
  const std::string before = files["raft.log"];
  ASSERT_TRUE(store->write_batch(make_batch(6, 2)));
  const std::string after = read_files()["raft.log"];
  for (std::size_t offset = 0; offset < 100; ++offset) {
    for (const std::string& torn : {after.substr(0, offset) + before.substr(offset),
                                    before.substr(0, offset) + after.substr(offset)}) {
      if (torn != after) {
        files["raft.log"] = torn;
        replace_files(files);
        reopen_and_compare();
      }
    }
  }
}

TEST_F(BatchLogTest, DamageBeforeLastRecordIsCorruption) {
  write_batch(make_batch(6, 2));
  write_batch(make_batch(8, 2));
  const FileContents original = read_files();
  const std::string& log = original.at("raft.log");
  const std::size_t last_record_offset = log.rfind(log.substr(0, 8));
  ASSERT_GT(last_record_offset, 0U);
  for (std::size_t offset = 0; offset < last_record_offset; ++offset) {
    FileContents files = original;
    files["raft.log"][offset] ^= 0x10;
    replace_files(files);
    const OpenedStateStore opened = StateStore::open_directory(directory, identity).value();
    EXPECT_THAT(opened.corruption, testing::HasSubstr("record at offset 0")) << offset;
    EXPECT_TRUE(are_equal(opened.state, {}));
    EXPECT_EQ(read_files()["raft.log.corrupt"], files["raft.log"]);
  }
}

TEST_F(BatchLogTest, TruncatedOrZeroedEndIsRestoredOrIsCorruption) {
  write_batch(make_batch(6, 2));
  write_batch(make_batch(8, 1));
  const FileContents original = read_files();
  const std::string& log = original.at("raft.log");
  const std::size_t last_record_offset = log.rfind(log.substr(0, 8));
  for (std::size_t offset = 0; offset <= log.find_last_not_of('\0'); ++offset) {
    for (const std::size_t size : {offset, log.size()}) {
      FileContents files = original;
      files["raft.log"] = log.substr(0, offset) + std::string(size - offset, '\0');
      replace_files(files);
      SCOPED_TRACE(fmt::format("offset={}, size={}", offset, size));
      if (offset >= last_record_offset) {
        reopen_and_compare();
      } else {
        ASSERT_THAT(StateStore::open_directory(directory, identity).value().corruption,
                    testing::HasSubstr("is damaged"));
      }
    }
  }
}

// The power fails during a write, and the previous record, which was acknowledged, is damaged.
TEST_F(BatchLogTest, TornWriteLeavesTheCopyOfThePreviousRecord) {
  write_batch(make_batch(6, 2));
  const FileContents before = read_files();
  ASSERT_TRUE(store->write_batch(make_batch(8, 1)));
  FileContents files = read_files();
  std::string& end = files["raft.end"];
  for (std::size_t offset = 0; offset < end.size(); ++offset) {
    const bool is_written =
        offset >= before.at("raft.end").size() || end[offset] != before.at("raft.end")[offset];
    end[offset] = is_written ? '\xff' : end[offset];
  }
  files["raft.log"] = "";
  replace_files(files);
  reopen_and_compare();
}

TEST_F(BatchLogTest, TruncationOfBothLogAndEndFileIsCorruption) {
  write_batch(make_batch(6, 2));
  FileContents files = read_files();
  files["raft.log"] = files["raft.end"] = "";
  replace_files(files);
  EXPECT_THAT(StateStore::open_directory(directory, identity).value().corruption,
              testing::HasSubstr("raft.end"));
}

TEST_F(BatchLogTest, TornEndFileLosesNothingAndIsRepaired) {
  write_batch(make_batch(6, 2));
  const FileContents original = read_files();
  ASSERT_TRUE(original.contains("raft.end"));
  for (const std::size_t slot_offset : {0, 4096}) {
    FileContents files = original;
    files["raft.end"].at(slot_offset) ^= 0x10;
    replace_files(files);
    reopen_and_compare();
    files = read_files();
    files["raft.log"] = "";
    replace_files(files);
    EXPECT_NE(StateStore::open_directory(directory, identity).value().corruption, "");
  }
}

// SQLite ignores a damaged frame of its write-ahead log, and all later ones, without an error.
TEST_F(BatchLogTest, DamagedWriteAheadLogLosesNoBatch) {
  write_batch(make_snapshot_batch(4, 5));
  write_batch(make_batch(6, 2));
  const FileContents original = read_files();
  ASSERT_GT(original.at("raft.db-wal").size(), 4096U);
  for (std::size_t offset = 0; offset < original.at("raft.db-wal").size(); offset += 499) {
    FileContents files = original;
    files["raft.db-wal"][offset] ^= 0x10;
    replace_files(files);
    reopen_and_compare();
  }
}

TEST_F(BatchLogTest, MissingFileIsCorruption) {
  FileContents files = read_files();
  files.erase("raft.log");
  replace_files(files);
  EXPECT_THAT(StateStore::open_directory(directory, identity).value().corruption,
              testing::HasSubstr("raft.log is missing"));
}

TEST_F(BatchLogTest, RandomBatchesSurviveFailedSynchronizationsAndPowerLoss) {
  std::mt19937 random(1);
  FileContents durable_files = read_files();
  std::vector<FileContents> crash_points;
  const auto synchronize_or_fail = [&](const fs::path& path) {
    if (!fs::is_regular_file(path)) {
      return 0;
    }
    crash_points.push_back(durable_files);
    const bool has_failed = random() % 8 == 0;
    if (!has_failed || random() % 2 == 0) {
      durable_files[path.filename()] = read_file(path, SIZE_MAX).value();
    }
    errno = EIO;
    return has_failed ? -1 : 0;
  };
  for (int step = 0; step < 600 && !HasFailure(); ++step) {
    const WriteBatch batch = make_random_batch(random);
    const StoredState previous = expected;
    crash_points.clear();
    handle_synchronization = synchronize_or_fail;
    while (!store->write_batch(batch)) {
    }
    handle_synchronization = nullptr;
    apply_write_batch(expected, batch);
    if (random() % 5 != 0) {
      continue;
    }
    const bool is_acknowledged = random() % 2 == 0;
    replace_files(is_acknowledged ? durable_files : crash_points[random() % crash_points.size()]);
    OpenedStateStore opened = StateStore::open_directory(directory, identity).value();
    ASSERT_TRUE(are_equal(opened.state, expected) ||
                (!is_acknowledged && are_equal(opened.state, previous)))
        << "step " << step;
    expected = opened.state;
    store = std::move(opened.store);
    durable_files = read_files();
  }
}

}  // namespace
}  // namespace qfence

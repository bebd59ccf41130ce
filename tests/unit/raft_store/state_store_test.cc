#include "daemon/raft_store/state_tables.h"
#include "unit/raft_store/state_store_fixture.h"

namespace qfence {
namespace {

TEST_F(StateStoreTest, StoresAppendsTruncationsAndSnapshots) {
  write_batch(make_batch(2, 10));
  reopen_and_compare();
  write_batch(make_batch(6, 2));
  reopen_and_compare();
  WriteBatch batch = make_batch(8, 1);
  batch.snapshot = std::make_shared<const Snapshot>(
      Snapshot{{Term(2), LogIndex(5)}, {{Term(2), LogIndex(4)}, configuration}, ""});
  write_batch(batch);
  write_batch(batch);
  reopen_and_compare();
  ASSERT_EQ(expected.entries.size(), 3U);
  EXPECT_EQ(expected.entries.front()->index, LogIndex(6));
}

TEST_F(StateStoreTest, KeepsWrittenBatchesWhenUnsynchronizedDataIsLost) {
  for (const std::uint64_t batch_count : {1, 30}) {  // The second case includes checkpoints.
    std::map<fs::path, std::string> durable_files;
    handle_synchronization = [&](const fs::path& path) {
      if (fs::is_regular_file(path)) {
        durable_files[path] = read_file(path, SIZE_MAX).value();
      }
      return 0;
    };
    handle_synchronization(directory / "raft.db");
    for (std::uint64_t index = 2; index < 2 + batch_count; ++index) {
      write_batch(make_batch(index, 1, 100'000));
    }
    handle_synchronization = nullptr;
    store.reset();
    for (const auto& [path, content] : durable_files) {
      std::ofstream(path) << content;
    }
    reopen_and_compare();
  }
}

TEST_F(StateStoreTest, FailsWhileFsyncFailsAndThenAcceptsRetry) {
  const WriteBatch batch = make_batch(2, 3);
  handle_synchronization = [](const fs::path&) {
    errno = EIO;
    return -1;
  };
  EXPECT_EQ(store->write_batch(batch).error().code, ErrorCode::kSystem);
  EXPECT_EQ(store->write_batch(batch).error().code, ErrorCode::kSystem);
  handle_synchronization = nullptr;
  write_batch(batch);
  reopen_and_compare();
}

TEST_F(StateStoreTest, FailsWhileFilesCannotGrowAndThenAcceptsRetry) {
  const WriteBatch batch = make_batch(2, 3, 100'000);
  std::optional<FileSizeLimit> limit(50'000);
  const bool is_written = store->write_batch(batch) || store->write_batch(batch);
  limit.reset();
  EXPECT_FALSE(is_written);
  write_batch(batch);
  reopen_and_compare();
}

TEST_F(StateStoreTest, OpensFullDiskAndWritesOnceSpaceIsFree) {
  write_batch(make_batch(2, 3));
  write_batch(make_batch(5, 3));
  const FileContents after_crash = read_files();
  store.reset();
  for (const auto& [files, state] :
       {std::pair{after_crash, expected}, {read_files(), expected}, {}}) {
    replace_files(files);
    expected = state;
    const WriteBatch batch = make_snapshot_batch(7, 8);
    std::optional<FileSizeLimit> limit(0);
    reopen_and_compare();
    const Status status = store->write_batch(batch);
    limit.reset();
    EXPECT_EQ(status.error().code, ErrorCode::kSystem);
    write_batch(batch);
    crash_and_compare();
  }
}

TEST_F(StateStoreTest, RefusesSecondUserAndSecondInitialization) {
  EXPECT_THAT(StateStore::open_directory(directory, identity).error().message,
              testing::HasSubstr("another process"));
  store.reset();
  EXPECT_FALSE(StateStore::initialize_directory(directory, identity, expected));
  reopen_and_compare();
}

TEST_F(StateStoreTest, RefusesOtherIdentityAndNewerFormat) {
  store.reset();
  for (const StoreIdentity& other : {StoreIdentity{"beta", HostId(1)}, {"alpha", HostId(2)}}) {
    EXPECT_THAT(StateStore::open_directory(directory, other).error().message,
                testing::HasSubstr("belongs to host 1 of cluster alpha"));
  }
  reopen_and_compare();
  modify_database("UPDATE records SET data = '5', checksum = 0x84b12bae WHERE key = 0");
  EXPECT_THAT(StateStore::open_directory(directory, identity).error().message,
              testing::HasSubstr("format version 5"));
}

TEST_F(StateStoreTest, WriteOfAFeatureVersionRaisesTheFormatForGood) {
  const auto read_format = [&] {
    crash_and_compare();
    store.reset();
    const std::int64_t format =
        Database::open_file(directory / "raft.db")
            .value()
            ->query_integer("SELECT CAST(data AS TEXT) + 0 FROM records WHERE key = 0")
            .value();
    reopen_and_compare();
    return format;
  };
  write_batch(make_batch(2, 3));
  EXPECT_EQ(read_format(), 1);
  write_batch(make_batch(5, 1));
  WriteBatch batch = make_batch(6, 0);
  batch.entries.push_back(std::make_shared<const LogEntry>(
      LogEntry{LogIndex(6), batch.hard_state.term, "",
               Configuration{.voters = {HostId(1)}, .feature_version = 1}}));
  write_batch(batch);
  EXPECT_EQ(read_format(), 2);
  write_batch(make_batch(6, 1));
  EXPECT_EQ(read_format(), 2);
  for (const auto& [feature_version, format] : {std::pair{2U, 3}, {1U, 3}, {3U, 4}, {2U, 4}}) {
    batch = make_batch(6, 0);
    batch.entries.push_back(std::make_shared<const LogEntry>(
        LogEntry{LogIndex(6), batch.hard_state.term, "",
                 Configuration{.voters = {HostId(1)}, .feature_version = feature_version}}));
    write_batch(batch);
    EXPECT_EQ(read_format(), format);
  }
}

TEST_F(StateStoreTest, KeepsTheSnapshotWhenTheFormatBecomesChunked) {
  WriteBatch batch = make_batch(2, 0);
  batch.entries.push_back(std::make_shared<const LogEntry>(
      LogEntry{LogIndex(2), batch.hard_state.term, "",
               Configuration{.voters = {HostId(1)}, .feature_version = 3}}));
  write_batch(batch);
  crash_and_compare();
}

TEST_F(StateStoreTest, StoresASnapshotInChunksAndDetectsAMissingOne) {
  std::uint64_t snapshot_index = 7;
  const auto write_snapshot = [&](std::size_t payload_bytes) {
    WriteBatch batch = make_snapshot_batch(snapshot_index, snapshot_index + 1);
    Snapshot snapshot = *batch.snapshot;
    snapshot.payload.assign(payload_bytes, static_cast<char>(++snapshot_index));
    snapshot.payload.back() = 'z';
    batch.snapshot = std::make_shared<const Snapshot>(std::move(snapshot));
    write_batch(batch);
    reopen_and_compare();
  };
  write_snapshot(2 * kSnapshotChunkBytes + 1);
  write_snapshot(kSnapshotChunkBytes);
  write_snapshot(kSnapshotChunkBytes + 1);

  modify_database("DELETE FROM records WHERE key = 1001");
  EXPECT_THAT(StateStore::open_directory(directory, identity).value().corruption,
              testing::HasSubstr("record 1001 is missing"));
}

TEST_F(StateStoreTest, ReportsACopyUntilAVerifiedWrite) {
  const auto is_copy = [&] {
    store.reset();
    OpenedStateStore opened = StateStore::open_directory(directory, identity).value();
    store = std::move(opened.store);
    return opened.state.is_copy;
  };
  const auto copy_database = [&] {
    store.reset();
    fs::copy(directory / "raft.db", directory / "copy");
    fs::rename(directory / "copy", directory / "raft.db");
  };
  copy_database();
  EXPECT_FALSE(is_copy()) << "a founding state";
  write_batch(make_batch(2, 1));
  EXPECT_FALSE(is_copy());
  copy_database();
  EXPECT_TRUE(is_copy());
  WriteBatch batch = make_batch(3, 1);
  batch.hard_state.trust = DiskTrust::kUnverified;
  write_batch(batch);
  EXPECT_TRUE(is_copy());
  write_batch(make_batch(4, 1));
  EXPECT_FALSE(is_copy());
}

TEST_F(StateStoreTest, ReportsAnOlderCopyOverTheExistingFiles) {
  write_batch(make_batch(2, 1));
  const FileContents old_files = read_files();
  WriteBatch batch = make_batch(3, 1);
  ++batch.hard_state.write_sequence;
  write_batch(batch);
  store.reset();
  EXPECT_FALSE(StateStore::open_directory(directory, identity).value().state.is_copy);
  for (const auto& [name, content] : old_files) {
    std::ofstream(directory / name) << content;
  }
  OpenedStateStore opened = StateStore::open_directory(directory, identity).value();
  EXPECT_TRUE(opened.state.is_copy);
  ASSERT_TRUE(opened.store->write_batch(make_batch(3, 1)));
  opened.store.reset();
  EXPECT_FALSE(StateStore::open_directory(directory, identity).value().state.is_copy);
}

TEST_F(StateStoreTest, ZeroedVersionRecordIsCorruption) {
  modify_database("UPDATE records SET data = NULL, checksum = NULL WHERE key = 0");
  const Result<OpenedStateStore> opened = StateStore::open_directory(directory, identity);
  ASSERT_TRUE(opened) << opened.error().message;
  EXPECT_THAT(opened->corruption, testing::HasSubstr("format version"));
}

TEST_F(StateStoreTest, FailedSynchronizationOfTheDirectoryFailsTheWrite) {
  write_batch(make_batch(2, 1));
  write_batch(make_batch(3, 1));
  crash_and_compare();
  handle_synchronization = [](const fs::path& path) {
    const bool is_directory = fs::is_directory(path);
    errno = EIO;
    return is_directory ? -1 : 0;
  };
  EXPECT_FALSE(store->write_batch(make_batch(4, 1)));
}

TEST_F(StateStoreTest, FilesAreReadableByOwnerOnly) {
  write_batch(make_batch(2, 1));
  for (const fs::directory_entry& file : fs::directory_iterator(directory)) {
    EXPECT_EQ(file.status().permissions(), fs::perms(0600)) << file;
  }
}

TEST_F(StateStoreTest, RenamesDatabaseThatLacksLastEntry) {
  write_batch(make_batch(2, 3));
  modify_database("DELETE FROM entries WHERE log_index = 4");
  EXPECT_THAT(StateStore::open_directory(directory, identity).value().corruption,
              testing::HasSubstr("ends at index 3"));
  EXPECT_TRUE(fs::exists(directory / "raft.db.corrupt"));
  expected = {};
  reopen_and_compare();
}

TEST_F(StateStoreTest, DamagedFileYieldsOriginalOrEmptyState) {
  write_batch(make_batch(2, 40, 200));
  store.reset();
  const std::string original = read_file(directory / "raft.db", SIZE_MAX).value();
  for (std::size_t offset = 0; offset < original.size(); offset += offset < 120 ? 1 : 29) {
    std::string flipped = original;
    flipped[offset] ^= 0x10;
    for (const std::string& content : {flipped, original.substr(0, offset)}) {
      std::ofstream(directory / "raft.db") << content;
      const Result<OpenedStateStore> opened = StateStore::open_directory(directory, identity);
      ASSERT_TRUE(opened) << "offset " << offset << ": " << opened.error().message;
      EXPECT_TRUE(are_equal(opened->state, expected) || are_equal(opened->state, {})) << offset;
      EXPECT_TRUE(opened->store->write_batch(make_batch(2, 1))) << offset;
    }
  }
}

}  // namespace
}  // namespace qfence

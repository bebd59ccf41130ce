#include "storage/state_store.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "storage/database.h"
#include "system/files.h"

namespace {

// While set, receives the path of each file that SQLite synchronizes, and returns the result.
std::function<int(const std::filesystem::path&)> handle_synchronization;

}  // namespace

extern "C" int fdatasync(int descriptor) {
  return handle_synchronization ? handle_synchronization(std::filesystem::read_symlink(
                                      fmt::format("/proc/self/fd/{}", descriptor)))
                                : 0;
}

namespace qfence {
namespace {

namespace fs = std::filesystem;

bool are_equal(const StoredState& left, const StoredState& right) {
  const auto have_equal_targets = [](const auto& first, const auto& second) {
    return first && second ? *first == *second : first == second;
  };
  return left.hard_state == right.hard_state && have_equal_targets(left.snapshot, right.snapshot) &&
         std::ranges::equal(left.entries, right.entries, have_equal_targets);
}

class StateStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(StateStore::initialize_directory(directory, identity, expected));
    reopen_and_compare();
  }

  void TearDown() override {
    handle_synchronization = nullptr;
    store.reset();
    fs::remove_all(directory);
  }

  void reopen_and_compare() {
    store.reset();
    OpenedStateStore opened = StateStore::open_directory(directory, identity).value();
    EXPECT_EQ(opened.corruption, "");
    EXPECT_TRUE(are_equal(opened.state, expected));
    store = std::move(opened.store);
  }

  WriteBatch make_batch(std::uint64_t first_index, std::uint64_t entry_count,
                        std::size_t payload_bytes = 10) const {
    const Term term = expected.hard_state.term.get_next();
    WriteBatch batch{.hard_state = {term, HostId(2), LogIndex(1), ~0ULL, 9, DiskTrust::kVerified},
                     .first_index = LogIndex(first_index)};
    for (std::uint64_t index = first_index; index < first_index + entry_count; ++index) {
      batch.entries.push_back(std::make_shared<const LogEntry>(
          LogEntry{LogIndex(index), term, std::string(payload_bytes, static_cast<char>(index % 3)),
                   index % 4 == 0 ? std::optional(configuration) : std::nullopt}));
    }
    return batch;
  }

  void write_batch(const WriteBatch& batch) {
    ASSERT_TRUE(store->write_batch(batch));
    apply_write_batch(expected, batch);
  }

  void modify_database(std::string_view sql) {
    store.reset();
    ASSERT_TRUE(Database::open_file(directory / "raft.db").value()->execute_statement(sql));
  }

  const fs::path directory = fs::path(testing::TempDir()) / fmt::format("state-{}", ::getpid());
  const StoreIdentity identity{"alpha", HostId(1)};
  const Configuration configuration{{HostId(1), HostId(2)}, 8000, 3};
  StoredState expected = make_founding_state(configuration, "founding");
  std::unique_ptr<StateStore> store;
};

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
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit original_limit{};
  ::getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit small_limit{50'000, original_limit.rlim_max};
  ::setrlimit(RLIMIT_FSIZE, &small_limit);
  const bool is_written = store->write_batch(batch) || store->write_batch(batch);
  ::setrlimit(RLIMIT_FSIZE, &original_limit);
  EXPECT_FALSE(is_written);
  write_batch(batch);
  reopen_and_compare();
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
  modify_database("UPDATE records SET data = '2', checksum = 0x1ad5be0d WHERE key = 0");
  EXPECT_THAT(StateStore::open_directory(directory, identity).error().message,
              testing::HasSubstr("format version 2"));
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

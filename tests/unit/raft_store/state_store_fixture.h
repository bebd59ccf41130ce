#pragma once

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <mutex>

#include "base/os/files.h"
#include "daemon/raft_store/database.h"
#include "daemon/raft_store/state_store.h"

namespace qfence {

namespace fs = std::filesystem;

using FileContents = std::map<std::string, std::string>;

// While set, receives the path of each file that is passed to fdatasync, and returns the result.
inline std::function<int(const fs::path&)> handle_synchronization;
inline std::mutex synchronization_mutex;  // Locked during each call of handle_synchronization.

// During its lifetime, writes at or beyond the offset `limit_bytes` fail.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t limit_bytes) {
    std::signal(SIGXFSZ, SIG_IGN);
    ::getrlimit(RLIMIT_FSIZE, &original_limit_);
    const rlimit limit{limit_bytes, original_limit_.rlim_max};
    ::setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~FileSizeLimit() { ::setrlimit(RLIMIT_FSIZE, &original_limit_); }

 private:
  rlimit original_limit_{};
};

inline bool are_equal(const StoredState& left, const StoredState& right) {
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

  // What a crash would leave now.
  FileContents read_files() const {
    FileContents files;
    for (const fs::directory_entry& file : fs::directory_iterator(directory)) {
      files[file.path().filename()] = read_file(file, SIZE_MAX).value();
    }
    return files;
  }

  void replace_files(const FileContents& files) {
    store.reset();
    fs::remove_all(directory);
    fs::create_directory(directory);
    for (const auto& [name, content] : files) {
      std::ofstream(directory / name) << content;
    }
  }

  void crash_and_compare() {
    replace_files(read_files());
    reopen_and_compare();
  }

  WriteBatch make_snapshot_batch(std::uint64_t snapshot_index, std::uint64_t first_index) const {
    WriteBatch batch = make_batch(first_index, 1);
    batch.snapshot = std::make_shared<const Snapshot>(Snapshot{
        {Term(2), LogIndex(snapshot_index)}, {{Term(2), LogIndex(4)}, configuration}, "snapshot"});
    return batch;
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

}  // namespace qfence

#include "storage/state_store.h"

#include <fcntl.h>
#include <sys/file.h>

#include "storage/state_tables.h"
#include "system/files.h"

namespace qfence {
namespace {

// The state holds credentials, so only the owner may read the file. SQLite gives the write-ahead
// log the database's mode.
Result<FileDescriptor> create_private_file(const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    return make_errno_error("open " + path.string());
  }
  return file;
}

Result<FileDescriptor> lock_directory(const std::filesystem::path& directory) {
  // SQLite synchronizes the directory of the database, but not that directory's own entry.
  QFENCE_RETURN_IF_ERROR(create_durable_directory(directory));
  Result<FileDescriptor> lock = create_private_file(directory / "raft.lock");
  if (lock && ::flock(lock->get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kConflict,
                      "cannot lock state directory {}: another process is using it",
                      directory.string());
  }
  return lock;
}

// The write-ahead log goes last: without it the database would look intact but stale, whereas
// SQLite discards a write-ahead log that has no database.
Status rename_corrupt_database(const std::filesystem::path& database_path) {
  for (const char* suffix : {"", "-wal"}) {
    const std::string source = database_path.string() + suffix;
    const std::string target = database_path.string() + ".corrupt" + suffix;
    if (::rename(source.c_str(), target.c_str()) != 0 && errno != ENOENT) {
      return make_errno_error("rename " + source);
    }
  }
  return {};
}

}  // namespace

StateStore::StateStore(std::filesystem::path database_path, StoreIdentity identity,
                       FileDescriptor lock)
    : database_path_(std::move(database_path)),
      identity_(std::move(identity)),
      lock_(std::move(lock)) {}

StateStore::~StateStore() = default;

Result<OpenedStateStore> StateStore::open_directory(const std::filesystem::path& directory,
                                                    const StoreIdentity& identity) {
  Result<FileDescriptor> lock = lock_directory(directory);
  QFENCE_RETURN_IF_ERROR(lock);
  OpenedStateStore opened{std::unique_ptr<StateStore>(
      new StateStore(directory / "raft.db", identity, std::move(*lock)))};
  StateStore& store = *opened.store;
  Result<StoredState> state = store.read_state();
  if (!state && state.error().code == ErrorCode::kCorruptData) {
    opened.corruption = state.error().message;
    store.database_.reset();
    QFENCE_RETURN_IF_ERROR(rename_corrupt_database(store.database_path_));
    state = store.read_state();
  }
  if (!state) {
    return make_error(state.error().code, "cannot open state directory {}: {}", directory.string(),
                      state.error().message);
  }
  opened.state = std::move(*state);
  return opened;
}

Status StateStore::initialize_directory(const std::filesystem::path& directory,
                                        const StoreIdentity& identity, const StoredState& state) {
  const Result<OpenedStateStore> opened = open_directory(directory, identity);
  QFENCE_RETURN_IF_ERROR(opened);
  if (opened->state.snapshot) {
    return make_error(ErrorCode::kConflict,
                      "cannot initialize state directory {}: it already holds a cluster's state",
                      directory.string());
  }
  return opened->store->write_batch({.hard_state = state.hard_state,
                                     .snapshot = state.snapshot,
                                     .first_index = state.snapshot->position.index.get_next(),
                                     .entries = state.entries});
}

Status StateStore::write_batch(const WriteBatch& batch) {
  Status status =
      connect_database().and_then([&] { return write_state_tables(*database_, batch); });
  if (!status) {
    database_.reset();
  }
  return status;
}

Status StateStore::connect_database() {
  if (database_) {
    return {};
  }
  Result<std::unique_ptr<Database>> database = Database::open_file(database_path_);
  QFENCE_RETURN_IF_ERROR(database);
  // Exclusive locking avoids the shared-memory file. A short write-ahead log is soon overwritten in
  // place, which synchronizes no file metadata. The checkpoint makes durable what a killed process
  // or a failed fsync left in the page cache only.
  for (const char* sql :
       {"PRAGMA locking_mode = EXCLUSIVE", "PRAGMA journal_mode = WAL", "PRAGMA synchronous = FULL",
        "PRAGMA secure_delete = OFF", "PRAGMA wal_autocheckpoint = 250",
        "PRAGMA journal_size_limit = 4194304", "PRAGMA wal_checkpoint(TRUNCATE)"}) {
    QFENCE_RETURN_IF_ERROR((*database)->execute_statement(sql));
  }
  database_ = std::move(*database);
  return {};
}

Result<StoredState> StateStore::read_state() {
  QFENCE_RETURN_IF_ERROR(create_private_file(database_path_));
  QFENCE_RETURN_IF_ERROR(connect_database());
  QFENCE_RETURN_IF_ERROR(prepare_state_tables(
      *database_, fmt::format("host {} of cluster {}", identity_.host, identity_.cluster_id)));
  return read_state_tables(*database_);
}

}  // namespace qfence

#include "daemon/raft_store/state_store.h"

#include "base/os/files.h"
#include "daemon/raft_store/checkpoint_marker.h"
#include "daemon/raft_store/state_files.h"
#include "daemon/raft_store/state_tables.h"

namespace qfence {
namespace {

// Exclusive locking avoids the shared-memory file. No page is read twice, so the cache is small.
Result<std::unique_ptr<Database>> open_database(const std::filesystem::path& path) {
  Result<std::unique_ptr<Database>> database = Database::open_file(path);
  QFENCE_RETURN_IF_ERROR(database);
  for (const char* sql :
       {"PRAGMA locking_mode = EXCLUSIVE", "PRAGMA synchronous = FULL", "PRAGMA cache_size = 16"}) {
    QFENCE_RETURN_IF_ERROR((*database)->execute_statement(sql));
  }
  return database;
}

}  // namespace

StateStore::StateStore(const std::filesystem::path& directory, const StoreIdentity& identity,
                       FileDescriptor lock)
    : database_path_(directory / "raft.db"),
      log_path_(directory / "raft.log"),
      reserve_path_(directory / "raft.reserve"),
      owner_(fmt::format("host {} of cluster {}", identity.host, identity.cluster_id)),
      lock_(std::move(lock)) {}

StateStore::~StateStore() {
  if ((log_ || has_replayed_log_) && write_checkpoint(BatchLogId())) {
    ::unlink(log_path_.c_str());
  }
}

Result<OpenedStateStore> StateStore::open_directory(const std::filesystem::path& directory,
                                                    const StoreIdentity& identity) {
  Result<FileDescriptor> lock = lock_state_directory(directory);
  QFENCE_RETURN_IF_ERROR(lock);
  OpenedStateStore opened{
      std::unique_ptr<StateStore>(new StateStore(directory, identity, std::move(*lock)))};
  StateStore& store = *opened.store;
  Result<StoredState> state = store.read_state();
  if (!state && state.error().code == ErrorCode::kCorruptData) {
    opened.corruption = state.error().message;
    store.changes_ = {};
    QFENCE_RETURN_IF_ERROR(rename_corrupt_files(directory));
    state = store.read_state();
  }
  if (!state) {
    return make_error(state.error().code, "cannot open state directory {}: {}", directory.string(),
                      state.error().message);
  }
  store.snapshot_bytes_ = state->snapshot ? state->snapshot->payload.size() : 0;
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
  opened->store->record_batch({.hard_state = state.hard_state,
                               .snapshot = state.snapshot,
                               .first_index = state.snapshot->position.index.get_next(),
                               .entries = state.entries});
  return opened->store->write_checkpoint(BatchLogId());
}

// A retry is a checkpoint from memory, so it does not rely on data whose fsync has failed.
Status StateStore::write_batch(const WriteBatch& batch) {
  record_batch(batch);
  has_replayed_log_ = false;
  const bool ends_copy = is_copy_ && batch.hard_state.trust == DiskTrust::kVerified;
  is_copy_ &= !ends_copy;
  Status status =
      log_ && log_->can_append(batch) && !ends_copy ? log_->append_batch(batch) : restart_log();
  if (!status) {
    log_.reset();
    database_.reset();
    // Retries at once, before the program that fills the file system takes the released space.
    if (::unlink(reserve_path_.c_str()) == 0) {
      return write_batch(batch);
    }
  }
  return status;
}

// A checkpoint writes its changes to SQLite's write-ahead log, and then to the database.
Result<DiskTest> StateStore::renew_reserve() {
  constexpr std::size_t kMinReserveBytes = std::size_t{1} << 20;
  std::size_t changed_bytes = snapshot_bytes_;
  for (const LogEntryPointer& entry : changes_.entries) {
    changed_bytes += entry->payload.size();
  }
  return renew_space_reserve(reserve_path_, kMinReserveBytes + 2 * changed_bytes);
}

Result<StoredState> StateStore::read_state() {
  // SQLite gives its write-ahead log the database's mode.
  QFENCE_RETURN_IF_ERROR(open_private_file(database_path_));
  for (const std::string& path :
       {database_path_.string(), database_path_.string() + "-wal", log_path_.string()}) {
    QFENCE_RETURN_IF_ERROR(flush_and_evict_file(path));
  }
  const Result<std::string> file_identity = read_file_identity(database_path_);
  QFENCE_RETURN_IF_ERROR(file_identity);
  file_identity_ = *file_identity;
  is_copy_ = false;
  const Result<std::unique_ptr<Database>> database = open_database(database_path_);
  QFENCE_RETURN_IF_ERROR(database);
  const Result<bool> has_tables = has_state_tables(**database);
  QFENCE_RETURN_IF_ERROR(has_tables);
  if (!*has_tables) {
    return StoredState();
  }
  QFENCE_RETURN_IF_ERROR(prepare_state_tables(**database, owner_));
  Result<StoredState> state = read_state_tables(**database);
  QFENCE_RETURN_IF_ERROR(state);
  const Result<BatchLogId> log_id = read_batch_log_id(**database);
  QFENCE_RETURN_IF_ERROR(log_id);
  if (log_id->is_set()) {
    QFENCE_RETURN_IF_ERROR(replay_log(*log_id, has_log_end_file(**database, *log_id), *state));
  }
  const std::string stored_identity = read_stored_file_identity(**database);
  state->is_copy = is_copy_ =
      (!stored_identity.empty() && stored_identity != file_identity_) ||
      read_checkpoint_marker(database_path_.parent_path()) > state->hard_state.write_sequence;
  return state;
}

Status StateStore::replay_log(BatchLogId log_id, bool has_end_file, StoredState& state) {
  const Result<std::vector<WriteBatch>> batches = read_batch_log(log_path_, log_id, has_end_file);
  QFENCE_RETURN_IF_ERROR(batches);
  const LogIndex snapshot_index = state.snapshot ? state.snapshot->position.index : LogIndex();
  for (const WriteBatch& batch : *batches) {
    const LogIndex last_index(snapshot_index.get_value() + state.entries.size());
    if (batch.first_index <= snapshot_index || batch.first_index > last_index.get_next()) {
      return make_error(
          ErrorCode::kCorruptData,
          "a batch with first_index={} does not continue snapshot_index={}, last_index={}",
          batch.first_index, snapshot_index, last_index);
    }
    apply_write_batch(state, batch);
    record_batch(batch);
  }
  // A checkpoint needs both, even if the log has no batch.
  changes_.hard_state = state.hard_state;
  end_index_ = LogIndex(snapshot_index.get_value() + state.entries.size() + 1);
  has_replayed_log_ = true;
  return {};
}

void StateStore::record_batch(const WriteBatch& batch) {
  apply_write_batch(changes_, batch);
  snapshot_bytes_ = batch.snapshot ? batch.snapshot->payload.size() : snapshot_bytes_;
  end_index_ = LogIndex(batch.first_index.get_value() + batch.entries.size());
}

// The old records are overwritten only after the checkpoint, which names the new id, is durable.
Status StateStore::restart_log() {
  Result<BatchLogWriter> log = BatchLogWriter::open_file(log_path_);
  QFENCE_RETURN_IF_ERROR(log);
  QFENCE_RETURN_IF_ERROR(write_checkpoint(log->get_id()));
  log_ = std::move(*log);
  return {};
}

Status StateStore::write_checkpoint(BatchLogId next_log_id) {
  QFENCE_RETURN_IF_ERROR(connect_database());
  const WriteBatch batch{.hard_state = changes_.hard_state,
                         .snapshot = changes_.snapshot,
                         .first_index = LogIndex(end_index_.get_value() - changes_.entries.size()),
                         .entries = changes_.entries};
  // A founding state, to which no daemon has written, is meant to be copied to its host.
  const bool stores_identity = !is_copy_ && batch.hard_state.write_sequence != 0;
  QFENCE_RETURN_IF_ERROR(
      write_state_tables(*database_, batch, next_log_id, stores_identity ? file_identity_ : ""));
  if (stores_identity) {
    update_checkpoint_marker(database_path_.parent_path(), batch.hard_state.write_sequence);
  }
  changes_ = {.hard_state = batch.hard_state};
  return {};
}

Status StateStore::connect_database() {
  if (database_) {
    return {};
  }
  Result<std::unique_ptr<Database>> database = open_database(database_path_);
  QFENCE_RETURN_IF_ERROR(database);
  // wal_checkpoint makes durable what a failed fsync left in the page cache only. SQLite ignores
  // a damaged frame of its write-ahead log, so wal_autocheckpoint copies each commit out of it.
  for (const char* sql :
       {"PRAGMA journal_mode = WAL", "PRAGMA secure_delete = OFF", "PRAGMA wal_autocheckpoint = 1",
        "PRAGMA journal_size_limit = 4194304", "PRAGMA wal_checkpoint(TRUNCATE)"}) {
    QFENCE_RETURN_IF_ERROR((*database)->execute_statement(sql));
  }
  QFENCE_RETURN_IF_ERROR(prepare_state_tables(**database, owner_));
  // SQLite ignores a failure to synchronize the entry of its write-ahead log.
  QFENCE_RETURN_IF_ERROR(synchronize_path(database_path_.parent_path()));
  database_ = std::move(*database);
  return {};
}

}  // namespace qfence

#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/os/file_descriptor.h"
#include "base/result.h"
#include "core/raft/stored_state.h"
#include "daemon/raft_store/batch_log.h"
#include "daemon/raft_store/space_reserve.h"

namespace qfence {

class Database;
struct OpenedStateStore;

// The owner of a state directory.
struct StoreIdentity {
  std::string cluster_id;
  HostId host;
};

// The durable Raft state of one host: a checkpoint in raft.db (SQLite), and the batches since then
// in raft.log. Calls block on the disk. One thread at a time may use it.
class StateStore {
 public:
  // Creates `directory` if necessary, locks it and reads it. A corrupt database is renamed to
  // raft.db.corrupt and treated as empty. Fails, and changes nothing, if another process holds the
  // lock or the database has another identity or a newer format (kConflict), or if the disk
  // fails (kSystem). Writes no data, so it succeeds on a full disk.
  static Result<OpenedStateStore> open_directory(const std::filesystem::path& directory,
                                                 const StoreIdentity& identity);
  // Stores the result of make_founding_state. Fails with kConflict if `directory` holds state.
  static Status initialize_directory(const std::filesystem::path& directory,
                                     const StoreIdentity& identity, const StoredState& state);
  // Attempts a checkpoint, after which raft.db alone holds the state.
  ~StateStore();

  // Applies `batch` atomically; it is durable on success. After a failure (a full or failing disk),
  // call it again with the same batch, after a delay.
  Status write_batch(const WriteBatch& batch);
  // Tests that the disk has space. Reserves the space for one checkpoint, which a failed
  // write_batch releases.
  Result<DiskTest> renew_reserve();

 private:
  StateStore(const std::filesystem::path& directory, const StoreIdentity& identity,
             FileDescriptor lock);
  Result<StoredState> read_state();
  Status replay_log(BatchLogId log_id, bool has_end_file, StoredState& state);
  void record_batch(const WriteBatch& batch);
  Status restart_log();
  Status write_checkpoint(BatchLogId next_log_id);
  Status connect_database();

  std::filesystem::path database_path_;
  std::filesystem::path log_path_;
  std::filesystem::path reserve_path_;
  std::size_t snapshot_bytes_ = 0;
  std::string owner_;
  FileDescriptor lock_;
  std::string file_identity_;
  bool is_copy_ = false;  // The stored identity differs. It is kept until the voter is verified.
  // Both are unset before the first write and after a failure. The next write is then a checkpoint.
  std::unique_ptr<Database> database_;
  std::optional<BatchLogWriter> log_;
  StoredState changes_;  // The latest hard state, and the snapshot and entries that raft.db lacks.
  LogIndex end_index_;   // The index after the last entry.
  bool has_replayed_log_ = false;  // Until the first write.
};

struct OpenedStateStore {
  std::unique_ptr<StateStore> store;
  StoredState state;
  std::string corruption;  // If not empty, why the previous database was set aside. Log it.
};

}  // namespace qfence

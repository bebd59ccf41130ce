#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/result.h"
#include "raft/stored_state.h"
#include "system/file_descriptor.h"

namespace qfence {

class Database;
struct OpenedStateStore;

// The owner of a state directory.
struct StoreIdentity {
  std::string cluster_id;
  HostId host;
};

// The durable Raft state of one host: raft.db (SQLite) and raft.lock in its state directory.
// Calls block on the disk. One thread at a time may use it.
class StateStore {
 public:
  // Creates `directory` if necessary, locks it and reads it. A corrupt database is renamed to
  // raft.db.corrupt and treated as empty. Fails, and changes nothing, if another process holds the
  // lock or the database has another identity or a newer format (kConflict), or if the disk
  // fails (kSystem).
  static Result<OpenedStateStore> open_directory(const std::filesystem::path& directory,
                                                 const StoreIdentity& identity);
  // Stores the result of make_founding_state. Fails with kConflict if `directory` holds state.
  static Status initialize_directory(const std::filesystem::path& directory,
                                     const StoreIdentity& identity, const StoredState& state);
  ~StateStore();

  // Applies `batch` atomically; it is durable on success. After a failure (a full or failing disk),
  // call it again with the same batch, after a delay.
  Status write_batch(const WriteBatch& batch);

 private:
  StateStore(std::filesystem::path database_path, StoreIdentity identity, FileDescriptor lock);
  Status connect_database();
  Result<StoredState> read_state();

  std::filesystem::path database_path_;
  StoreIdentity identity_;
  FileDescriptor lock_;
  std::unique_ptr<Database> database_;  // Null after a failure.
};

struct OpenedStateStore {
  std::unique_ptr<StateStore> store;
  StoredState state;
  std::string corruption;  // If not empty, why the previous database was set aside. Log it.
};

}  // namespace qfence

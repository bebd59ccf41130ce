#pragma once

// The tables of raft.db. docs/internals/replication.md describes the files.

#include "core/raft/stored_state.h"
#include "daemon/raft_store/batch_log.h"
#include "daemon/raft_store/database.h"

namespace qfence {

// A snapshot is stored in rows of this size, because an SQLite value holds at most 10^9 bytes.
inline constexpr std::size_t kSnapshotChunkBytes = std::size_t{64} << 20;

Result<bool> has_state_tables(Database& database);
// Creates the tables of an empty database for `owner`. Otherwise fails with kConflict if the
// database has another owner or a newer format.
Status prepare_state_tables(Database& database, std::string_view owner);
// Fails with kCorruptData if a checksum is wrong or a row is missing.
Result<StoredState> read_state_tables(Database& database);
// The id of the records of raft.log that continue the tables. Unset if the tables are complete.
Result<BatchLogId> read_batch_log_id(Database& database);
// Whether the writer of log_id also wrote raft.end.
bool has_log_end_file(Database& database, BatchLogId log_id);
// Empty if none was stored.
std::string read_stored_file_identity(Database& database);
// Stores file_identity too, unless it is empty. One transaction, which a failure may leave open.
Status write_state_tables(Database& database, const WriteBatch& batch, BatchLogId log_id,
                          std::string_view file_identity);

}  // namespace qfence

#pragma once

// The tables of raft.db. docs/replication.md specifies the format.

#include "raft/stored_state.h"
#include "storage/database.h"

namespace qfence {

// Creates the tables of an empty database for `owner`. Otherwise fails with kConflict if the
// database has another owner or a newer format.
Status prepare_state_tables(Database& database, std::string_view owner);
// Fails with kCorruptData if a checksum is wrong or a row is missing.
Result<StoredState> read_state_tables(Database& database);
// One transaction, which a failure may leave open.
Status write_state_tables(Database& database, const WriteBatch& batch);

}  // namespace qfence

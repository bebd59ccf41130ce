#include "daemon/raft_store/state_tables.h"

#include "base/integer_parser.h"
#include "core/raft/raft_codec.h"
#include "daemon/raft_store/record_encoding.h"

namespace qfence {
namespace {

constexpr std::string_view kSelfContainedVersion = "1";
// raft.log continues the database. A program that would ignore that file refuses this version.
constexpr std::string_view kContinuedVersion = "1.1";
// The log has held feature version 1. Release 0.4.0 refuses this format, which is never lowered.
constexpr std::string_view kFeatureVersion1 = "2";
// Likewise for feature version 2, and release 0.5.0.
constexpr std::string_view kFeatureVersion2 = "3";
// Likewise for feature version 3, and release 0.6.0.
constexpr std::string_view kFeatureVersion3 = "4";

// The keys of the table `records`.
enum class RecordKey : std::uint64_t {
  kVersion = 0,
  kOwner = 1,
  kHardState = 2,
  kLastIndex = 3,
  kSnapshotMetadata = 4,  // Empty if there is no snapshot.
  kSnapshotPayload = 5,
  kBatchLogId = 6,    // 0 if the tables are complete. Optional in kSelfContainedVersion.
  kFileIdentity = 7,  // Absent until a daemon of 0.5.0 has written.
  kEndFileLogId = 8,  // Equals kBatchLogId unless a release without raft.end wrote that record.
};

// `row` has the columns data and checksum.
bool has_valid_checksum(std::uint64_t key, const DatabaseRow& row) {
  return static_cast<std::uint64_t>(row.get_integer(1)) == compute_checksum(key, row.get_blob(0));
}

Status write_record(Database& database, RecordKey record_key, std::string_view data) {
  const auto key = static_cast<std::uint64_t>(record_key);
  return database.execute_statement("REPLACE INTO records VALUES (?, ?, ?)",
                                    {key, compute_checksum(key, data), data});
}

Result<std::string> read_record(Database& database, RecordKey record_key) {
  const auto key = static_cast<std::uint64_t>(record_key);
  Result<std::string> data =
      make_error(ErrorCode::kCorruptData, "record {} is missing or has a wrong checksum", key);
  const auto read_row = [&](const DatabaseRow& row) {
    if (has_valid_checksum(key, row)) {
      data = std::string(row.get_blob(0));
    }
    return Status();
  };
  QFENCE_RETURN_IF_ERROR(database.execute_statement(
      "SELECT data, checksum FROM records WHERE key = ?", {key}, read_row));
  return data;
}

Status create_tables(Database& database, std::string_view owner) {
  for (const char* sql :
       {"BEGIN", "CREATE TABLE records (key INTEGER PRIMARY KEY, checksum INTEGER, data BLOB)",
        "CREATE TABLE entries (log_index INTEGER PRIMARY KEY, checksum INTEGER, data BLOB)"}) {
    QFENCE_RETURN_IF_ERROR(database.execute_statement(sql));
  }
  QFENCE_RETURN_IF_ERROR(write_record(database, RecordKey::kVersion, kSelfContainedVersion));
  QFENCE_RETURN_IF_ERROR(write_record(database, RecordKey::kOwner, owner));
  QFENCE_RETURN_IF_ERROR(write_record(database, RecordKey::kLastIndex, "0"));
  for (const RecordKey key :
       {RecordKey::kHardState, RecordKey::kSnapshotMetadata, RecordKey::kSnapshotPayload}) {
    QFENCE_RETURN_IF_ERROR(write_record(database, key, ""));
  }
  return database.execute_statement("COMMIT");
}

Status check_format(Database& database, std::string_view owner) {
  const Result<std::string> version = read_record(database, RecordKey::kVersion);
  QFENCE_RETURN_IF_ERROR(version);
  // A zeroed row has this record's key, and a valid checksum.
  if (version->empty()) {
    return make_error(ErrorCode::kCorruptData, "the record of the format version is empty");
  }
  if (*version != kSelfContainedVersion && *version != kContinuedVersion &&
      *version != kFeatureVersion1 && *version != kFeatureVersion2 &&
      *version != kFeatureVersion3) {
    return make_error(ErrorCode::kConflict,
                      "it has format version {}, but this program reads version {}; upgrade qfence",
                      *version, kFeatureVersion3);
  }
  const Result<std::string> stored_owner = read_record(database, RecordKey::kOwner);
  QFENCE_RETURN_IF_ERROR(stored_owner);
  if (*stored_owner != owner) {
    return make_error(ErrorCode::kConflict,
                      "it belongs to {}, not to {}; specify this host's directory or an empty one",
                      *stored_owner, owner);
  }
  return {};
}

std::string_view select_format(std::string_view stored_format, std::uint32_t feature_version,
                               BatchLogId log_id) {
  if (stored_format == kFeatureVersion3 || feature_version >= 3) {
    return kFeatureVersion3;
  }
  if (stored_format == kFeatureVersion2 || feature_version == 2) {
    return kFeatureVersion2;
  }
  if (stored_format == kFeatureVersion1 || feature_version == 1) {
    return kFeatureVersion1;
  }
  return log_id.is_set() ? kContinuedVersion : kSelfContainedVersion;
}

Result<SnapshotPointer> read_snapshot(Database& database) {
  const auto metadata = read_record(database, RecordKey::kSnapshotMetadata)
                            .and_then(parse_stored_message<raft_pb::SnapshotMetadata>);
  QFENCE_RETURN_IF_ERROR(metadata);
  if (!metadata->has_position()) {
    return nullptr;
  }
  Result<std::string> payload = read_record(database, RecordKey::kSnapshotPayload);
  QFENCE_RETURN_IF_ERROR(payload);
  return decode_snapshot(*metadata, std::move(*payload));
}

Result<std::vector<LogEntryPointer>> read_entries(Database& database, LogIndex snapshot_index) {
  std::vector<LogEntryPointer> entries;
  LogIndex index = snapshot_index;
  const auto read_row = [&](const DatabaseRow& row) -> Status {
    index = index.get_next();
    if (!has_valid_checksum(index.get_value(), row) || LogIndex(row.get_integer(2)) != index) {
      return make_error(ErrorCode::kCorruptData, "entry {} is missing or has a wrong checksum",
                        index);
    }
    const auto entry = parse_stored_message<raft_pb::Entry>(row.get_blob(0));
    QFENCE_RETURN_IF_ERROR(entry);
    entries.push_back(decode_entry(index, *entry));
    return {};
  };
  QFENCE_RETURN_IF_ERROR(database.execute_statement(
      "SELECT data, checksum, log_index FROM entries ORDER BY log_index", {}, read_row));
  const Result<std::string> last_index = read_record(database, RecordKey::kLastIndex);
  QFENCE_RETURN_IF_ERROR(last_index);
  if (*last_index != fmt::to_string(index.get_value())) {
    return make_error(ErrorCode::kCorruptData, "the log ends at index {} instead of {}", index,
                      *last_index);
  }
  return entries;
}

Status write_snapshot(Database& database, const Snapshot& snapshot) {
  QFENCE_RETURN_IF_ERROR(database.execute_statement("DELETE FROM entries WHERE log_index <= ?",
                                                    {snapshot.position.index.get_value()}));
  raft_pb::SnapshotMetadata metadata;
  encode_snapshot_metadata(snapshot, metadata);
  QFENCE_RETURN_IF_ERROR(
      write_record(database, RecordKey::kSnapshotMetadata, metadata.SerializeAsString()));
  return write_record(database, RecordKey::kSnapshotPayload, snapshot.payload);
}

Status write_entries(Database& database, const WriteBatch& batch) {
  std::uint64_t index = batch.first_index.get_value();
  QFENCE_RETURN_IF_ERROR(
      database.execute_statement("DELETE FROM entries WHERE log_index >= ?", {index}));
  for (const LogEntryPointer& entry : batch.entries) {
    raft_pb::Entry encoded;
    encode_entry(*entry, encoded);
    const std::string data = encoded.SerializeAsString();
    QFENCE_RETURN_IF_ERROR(database.execute_statement(
        "INSERT INTO entries VALUES (?, ?, ?)", {index, compute_checksum(index, data), data}));
    ++index;
  }
  return write_record(database, RecordKey::kLastIndex, fmt::to_string(index - 1));
}

}  // namespace

Result<bool> has_state_tables(Database& database) {
  return database.query_integer("SELECT count(*) FROM sqlite_schema")
      .map([](std::int64_t table_count) { return table_count != 0; });
}

Status prepare_state_tables(Database& database, std::string_view owner) {
  const Result<bool> has_tables = has_state_tables(database);
  QFENCE_RETURN_IF_ERROR(has_tables);
  return *has_tables ? check_format(database, owner) : create_tables(database, owner);
}

Result<StoredState> read_state_tables(Database& database) {
  // A write that changes nothing finds damage in the header, and quick_check finds damage in the
  // free list. Either would fail every later write.
  QFENCE_RETURN_IF_ERROR(database.execute_statement("DELETE FROM entries WHERE log_index = 0"));
  const auto problem_count =
      database.query_integer("SELECT count(*) FROM pragma_quick_check WHERE quick_check != 'ok'");
  QFENCE_RETURN_IF_ERROR(problem_count);
  if (*problem_count != 0) {
    return make_error(ErrorCode::kCorruptData, "PRAGMA quick_check failed");
  }
  const auto hard_state = read_record(database, RecordKey::kHardState)
                              .and_then(parse_stored_message<raft_pb::HardState>);
  QFENCE_RETURN_IF_ERROR(hard_state);
  const Result<SnapshotPointer> snapshot = read_snapshot(database);
  QFENCE_RETURN_IF_ERROR(snapshot);
  auto entries = read_entries(database, *snapshot ? (*snapshot)->position.index : LogIndex());
  QFENCE_RETURN_IF_ERROR(entries);
  return StoredState{decode_hard_state(*hard_state), *snapshot, std::move(*entries)};
}

Result<BatchLogId> read_batch_log_id(Database& database) {
  if (read_record(database, RecordKey::kVersion) == kSelfContainedVersion) {
    return BatchLogId();
  }
  const Result<std::string> text = read_record(database, RecordKey::kBatchLogId);
  QFENCE_RETURN_IF_ERROR(text);
  const auto id = parse_unsigned(*text);
  if (!id) {
    return make_error(ErrorCode::kCorruptData, "the id of raft.log is not a decimal number");
  }
  return BatchLogId(*id);
}

bool has_log_end_file(Database& database, BatchLogId log_id) {
  return read_record(database, RecordKey::kEndFileLogId) == fmt::to_string(log_id.get_value());
}

std::string read_stored_file_identity(Database& database) {
  return read_record(database, RecordKey::kFileIdentity).value_or("");
}

Status write_state_tables(Database& database, const WriteBatch& batch, BatchLogId log_id,
                          std::string_view file_identity) {
  QFENCE_RETURN_IF_ERROR(database.execute_statement("BEGIN"));
  if (!file_identity.empty()) {
    QFENCE_RETURN_IF_ERROR(write_record(database, RecordKey::kFileIdentity, file_identity));
  }
  const Result<std::string> version = read_record(database, RecordKey::kVersion);
  QFENCE_RETURN_IF_ERROR(version);
  QFENCE_RETURN_IF_ERROR(write_record(database, RecordKey::kVersion,
                                      select_format(*version, get_feature_version(batch), log_id)));
  for (const RecordKey key : {RecordKey::kBatchLogId, RecordKey::kEndFileLogId}) {
    QFENCE_RETURN_IF_ERROR(write_record(database, key, fmt::to_string(log_id.get_value())));
  }
  raft_pb::HardState hard_state;
  encode_hard_state(batch.hard_state, hard_state);
  QFENCE_RETURN_IF_ERROR(
      write_record(database, RecordKey::kHardState, hard_state.SerializeAsString()));
  if (batch.snapshot) {
    QFENCE_RETURN_IF_ERROR(write_snapshot(database, *batch.snapshot));
  }
  QFENCE_RETURN_IF_ERROR(write_entries(database, batch));
  return database.execute_statement("COMMIT");
}

}  // namespace qfence

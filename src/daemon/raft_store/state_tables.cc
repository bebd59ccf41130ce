#include "daemon/raft_store/state_tables.h"

#include <algorithm>
#include <array>

#include "base/integer_parser.h"
#include "core/raft/raft_codec.h"
#include "daemon/raft_store/record_encoding.h"

namespace qfence {
namespace {

constexpr std::string_view kSelfContainedFormat = "1";
// raft.log continues the database. A program that would ignore that file refuses this format.
constexpr std::string_view kContinuedFormat = "1.1";
// By the highest feature version that the log has held, so that a program without it refuses the
// directory. The format is never lowered.
constexpr std::array kFeatureFormats{kSelfContainedFormat, std::string_view("2"),
                                     std::string_view("3"), std::string_view("4")};
// The first whose programs read a snapshot of several chunks.
constexpr std::size_t kChunkedFeatureVersion = 3;

// The keys of the table `records`.
enum class RecordKey : std::uint64_t {
  kVersion = 0,
  kOwner = 1,
  kHardState = 2,
  kLastIndex = 3,
  kSnapshotMetadata = 4,  // Empty if there is no snapshot.
  kSnapshotPayload = 5,   // Its first chunk.
  kBatchLogId = 6,        // 0 if the tables are complete. Optional in kSelfContainedFormat.
  kFileIdentity = 7,      // Absent until a daemon of 0.5.0 has written.
  kEndFileLogId = 8,      // Equals kBatchLogId unless a release without raft.end wrote that record.
  kSnapshotBytes = 9,     // Ignored in earlier formats than kChunkedFeatureVersion's.
  kSnapshotChunkBase = 1000,  // Chunk N > 0 has this key + N.
};

RecordKey get_chunk_key(std::uint64_t chunk_index) {
  return chunk_index == 0
             ? RecordKey::kSnapshotPayload
             : RecordKey(static_cast<std::uint64_t>(RecordKey::kSnapshotChunkBase) + chunk_index);
}

// Empty for an unknown format.
std::optional<std::size_t> find_feature_version(std::string_view format) {
  const auto* found = std::ranges::find(kFeatureFormats,
                                        format == kContinuedFormat ? kSelfContainedFormat : format);
  return found == kFeatureFormats.end() ? std::nullopt
                                        : std::optional(found - kFeatureFormats.begin());
}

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
  QFENCE_RETURN_IF_ERROR(write_record(database, RecordKey::kVersion, kSelfContainedFormat));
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
  if (!find_feature_version(*version)) {
    return make_error(ErrorCode::kConflict,
                      "it has format version {}, but this program reads version {}; upgrade qfence",
                      *version, kFeatureFormats.back());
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

std::string_view select_format(std::string_view stored_format, const WriteBatch& batch,
                               BatchLogId log_id) {
  const bool is_chunked = batch.snapshot && batch.snapshot->payload.size() > kSnapshotChunkBytes;
  const auto feature_version =
      std::max<std::size_t>({find_feature_version(stored_format).value_or(0),
                             get_feature_version(batch), is_chunked ? kChunkedFeatureVersion : 0});
  return feature_version == 0 && log_id.is_set()
             ? kContinuedFormat
             : kFeatureFormats[std::min(feature_version, kFeatureFormats.size() - 1)];
}

Result<std::uint64_t> read_number(Database& database, RecordKey key) {
  const Result<std::string> text = read_record(database, key);
  QFENCE_RETURN_IF_ERROR(text);
  const auto number = parse_unsigned(*text);
  if (!number) {
    return make_error(ErrorCode::kCorruptData, "record {} is not a decimal number",
                      static_cast<std::uint64_t>(key));
  }
  return *number;
}

Result<bool> is_chunked_format(Database& database) {
  return read_record(database, RecordKey::kVersion).map([](const std::string& format) {
    return find_feature_version(format) >= kChunkedFeatureVersion;
  });
}

Result<std::string> read_snapshot_payload(Database& database) {
  const Result<bool> is_chunked = is_chunked_format(database);
  QFENCE_RETURN_IF_ERROR(is_chunked);
  Result<std::string> payload = read_record(database, get_chunk_key(0));
  if (!payload || !*is_chunked) {
    return payload;
  }
  const Result<std::uint64_t> total_bytes = read_number(database, RecordKey::kSnapshotBytes);
  QFENCE_RETURN_IF_ERROR(total_bytes);
  payload->reserve(*total_bytes);
  for (std::uint64_t chunk_index = 1; payload->size() < *total_bytes; ++chunk_index) {
    const Result<std::string> chunk = read_record(database, get_chunk_key(chunk_index));
    QFENCE_RETURN_IF_ERROR(chunk);
    *payload += *chunk;
  }
  return payload;
}

Result<SnapshotPointer> read_snapshot(Database& database) {
  const auto metadata = read_record(database, RecordKey::kSnapshotMetadata)
                            .and_then(parse_stored_message<raft_pb::SnapshotMetadata>);
  QFENCE_RETURN_IF_ERROR(metadata);
  if (!metadata->has_position()) {
    return nullptr;
  }
  Result<std::string> payload = read_snapshot_payload(database);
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
  QFENCE_RETURN_IF_ERROR(
      database.execute_statement("DELETE FROM records WHERE key > ?",
                                 {static_cast<std::uint64_t>(RecordKey::kSnapshotChunkBase)}));
  const std::string_view payload = snapshot.payload;
  for (std::size_t offset = 0; offset == 0 || offset < payload.size();
       offset += kSnapshotChunkBytes) {
    QFENCE_RETURN_IF_ERROR(write_record(database, get_chunk_key(offset / kSnapshotChunkBytes),
                                        payload.substr(offset, kSnapshotChunkBytes)));
  }
  return write_record(database, RecordKey::kSnapshotBytes, fmt::to_string(payload.size()));
}

Status write_format(Database& database, const WriteBatch& batch, BatchLogId log_id) {
  const Result<std::string> stored_format = read_record(database, RecordKey::kVersion);
  QFENCE_RETURN_IF_ERROR(stored_format);
  const std::string_view format = select_format(*stored_format, batch, log_id);
  if (find_feature_version(*stored_format) < kChunkedFeatureVersion &&
      find_feature_version(format) >= kChunkedFeatureVersion) {
    // The stored snapshot becomes one of a single chunk.
    const Result<std::int64_t> payload_bytes = database.query_integer(
        fmt::format("SELECT length(data) FROM records WHERE key = {}",
                    static_cast<std::uint64_t>(RecordKey::kSnapshotPayload)));
    QFENCE_RETURN_IF_ERROR(payload_bytes);
    QFENCE_RETURN_IF_ERROR(
        write_record(database, RecordKey::kSnapshotBytes, fmt::to_string(*payload_bytes)));
  }
  return write_record(database, RecordKey::kVersion, format);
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
  if (read_record(database, RecordKey::kVersion) == kSelfContainedFormat) {
    return BatchLogId();
  }
  return read_number(database, RecordKey::kBatchLogId).map([](std::uint64_t id) {
    return BatchLogId(id);
  });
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
  QFENCE_RETURN_IF_ERROR(write_format(database, batch, log_id));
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

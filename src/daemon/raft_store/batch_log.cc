#include "daemon/raft_store/batch_log.h"

#include <fcntl.h>

#include <future>

#include "base/os/binary_header.h"
#include "base/os/files.h"
#include "core/raft/raft_codec.h"
#include "daemon/raft_store/record_encoding.h"
#include "daemon/raft_store/state_files.h"
#include "daemon/raft_store/storage.pb.h"
#include "security/tokens.h"

namespace qfence {
namespace {

// The file grows by zero-filled extents, so that most appends allocate no block and need no commit
// of the file system's journal. Their boundaries depend on the log id, so that the voters do not
// all extend their files in the same round.
constexpr std::size_t kExtentBytes = std::size_t{32} << 10;
constexpr std::size_t kBlockBytes = 4096;
constexpr std::size_t kMaxLogBytes = std::size_t{8} << 20;
constexpr off_t kReservedLogBytes = 512 << 10;

struct RecordHeader {
  WireUint64 log_id;
  WireUint32 body_size;
  WireUint32 checksum;
};

// The checksum depends on `id`, since a torn write can put a new id before an old record.
RecordHeader make_header(BatchLogId id, std::size_t offset, std::string_view body) {
  return {id.get_value(), static_cast<std::uint32_t>(body.size()),
          static_cast<std::uint32_t>(compute_checksum(id.get_value() + offset, body))};
}

std::string encode_record(BatchLogId id, std::size_t offset, const WriteBatch& batch) {
  storage_pb::Batch encoded;
  encode_hard_state(batch.hard_state, *encoded.mutable_hard_state());
  encoded.set_first_index(batch.first_index.get_value());
  for (const LogEntryPointer& entry : batch.entries) {
    encode_entry(*entry, *encoded.add_entries());
  }
  std::string record = encoded.SerializeAsString();
  record.insert(0, encode_header(make_header(id, offset, record)));
  return record;
}

WriteBatch decode_batch(const storage_pb::Batch& encoded) {
  WriteBatch batch{.hard_state = decode_hard_state(encoded.hard_state()),
                   .first_index = LogIndex(encoded.first_index())};
  for (const raft_pb::Entry& entry : encoded.entries()) {
    batch.entries.push_back(
        decode_entry(LogIndex(encoded.first_index() + batch.entries.size()), entry));
  }
  return batch;
}

// Returns the body of the record with which `bytes` start, if that record is intact and belongs at
// `offset` of the log `id`.
std::optional<std::string_view> find_record_body(std::string_view bytes, BatchLogId id,
                                                 std::size_t offset) {
  const auto header = decode_header<RecordHeader>(bytes);
  if (!header) {
    return std::nullopt;
  }
  const std::string_view body = bytes.substr(sizeof(RecordHeader), header->body_size);
  if (encode_header(*header) != encode_header(make_header(id, offset, body))) {
    return std::nullopt;
  }
  return body;
}

// Writes the record that raft.end holds for `offset` to the log. Returns whether there is one.
Result<bool> restore_record(const std::filesystem::path& path, const LogEndFile& end_file,
                            BatchLogId id, std::size_t offset) {
  const Result<std::vector<std::string>> copies = end_file.read_record_copies();
  QFENCE_RETURN_IF_ERROR(copies);
  for (const std::string_view copy : *copies) {
    if (const std::optional<std::string_view> body = find_record_body(copy, id, offset)) {
      const Result<FileDescriptor> file = open_private_file(path);
      QFENCE_RETURN_IF_ERROR(file);
      QFENCE_RETURN_IF_ERROR(
          write_durably(*file, path, offset, copy.substr(0, sizeof(RecordHeader) + body->size())));
      return true;
    }
  }
  return false;
}

Status check_log_end(const std::filesystem::path& path, const LogEndFile& end_file,
                     LogEnd readable_end) {
  const std::optional<LogEnd>& end = end_file.get_end();
  if (!end) {
    return make_error(ErrorCode::kCorruptData, "raft.end is missing or damaged");
  }
  const std::size_t durable_offset = end->log_id == readable_end.log_id ? end->offset : 0;
  if (readable_end.offset < durable_offset) {
    return make_error(ErrorCode::kCorruptData,
                      "{} is damaged: its records end at offset {} instead of {}", path.string(),
                      readable_end.offset, durable_offset);
  }
  return {};
}

}  // namespace

Result<BatchLogWriter> BatchLogWriter::open_file(const std::filesystem::path& path) {
  Result<FileDescriptor> file = open_private_file(path);
  QFENCE_RETURN_IF_ERROR(file);
  const off_t file_size = ::lseek(file->get(), 0, SEEK_END);
  if (file_size < 0) {
    return make_errno_error("seek in " + path.string());
  }
  if (file_size == 0 && ::fdatasync(file->get()) != 0) {
    return make_errno_error("synchronize " + path.string());
  }
  Result<LogEndFile> end_file = LogEndFile::open_file(path);
  QFENCE_RETURN_IF_ERROR(end_file);
  // The previous log stays current until the checkpoint. A failed fsync may have lost its end.
  QFENCE_RETURN_IF_ERROR(end_file->write_end(end_file->get_end().value_or(LogEnd())));
  QFENCE_RETURN_IF_ERROR(synchronize_path(path.parent_path()));
  // Holds a recovery even if the file system is full. Without this space, only that is lost.
  ::fallocate(file->get(), FALLOC_FL_KEEP_SIZE, 0, kReservedLogBytes);
  BatchLogWriter writer;
  writer.path_ = path;
  writer.file_ = std::move(*file);
  writer.end_file_ = std::move(*end_file);
  writer.id_ = BatchLogId(generate_random_id());
  writer.file_size_ = file_size;
  return writer;
}

bool BatchLogWriter::can_append(const WriteBatch& batch) const {
  std::size_t end_offset = offset_;
  for (const LogEntryPointer& entry : batch.entries) {
    end_offset += entry->payload.size();
  }
  return !batch.snapshot && get_feature_version(batch) == 0 && end_offset <= kMaxLogBytes;
}

Status BatchLogWriter::append_batch(const WriteBatch& batch) {
  std::string record = encode_record(id_, offset_, batch);
  const std::size_t record_offset = std::exchange(offset_, offset_ + record.size());
  const std::size_t record_size = record.size();
  if (offset_ > file_size_) {
    const std::size_t phase = id_.get_value() * kBlockBytes % kExtentBytes;
    file_size_ = ((offset_ + phase) / kExtentBytes + 1) * kExtentBytes - phase;
    record.resize(file_size_ - record_offset);
  }
  if (record_size > LogEndFile::kMaxRecordBytes) {
    QFENCE_RETURN_IF_ERROR(write_durably(file_, path_, record_offset, record));
    return end_file_.write_end({id_.get_value(), offset_});
  }
  // An end beyond this record would make its torn write look like damage.
  const auto end_write = std::make_shared<std::packaged_task<Status()>>([&] {
    return end_file_.write_end({id_.get_value(), record_offset},
                               std::string_view(record).substr(0, record_size));
  });
  std::future<Status> end_result = end_write->get_future();
  end_thread_->post_task([end_write] { (*end_write)(); });
  const Status log_status = write_durably(file_, path_, record_offset, record);
  const Status end_status = end_result.get();
  return log_status ? end_status : log_status;
}

Result<std::vector<WriteBatch>> read_batch_log(const std::filesystem::path& path, BatchLogId id,
                                               bool has_end_file) {
  const Result<std::string> content = read_file(path, SIZE_MAX);
  if (!content && content.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kCorruptData, "{} is missing", path.string());
  }
  QFENCE_RETURN_IF_ERROR(content);
  std::vector<WriteBatch> batches;
  std::size_t offset = 0;
  while (const std::optional<std::string_view> body =
             find_record_body(std::string_view(*content).substr(offset), id, offset)) {
    const auto encoded = parse_stored_message<storage_pb::Batch>(*body);
    QFENCE_RETURN_IF_ERROR(encoded);
    batches.push_back(decode_batch(*encoded));
    offset += sizeof(RecordHeader) + body->size();
  }
  // A record is written only once its predecessor is durable, so none can follow a torn one.
  if (content->find(encode_header(make_header(id, 0, {}).log_id), offset + sizeof(RecordHeader)) !=
      std::string::npos) {
    return make_error(ErrorCode::kCorruptData, "the record at offset {} of {} is damaged", offset,
                      path.string());
  }
  if (!has_end_file) {
    return batches;
  }
  Result<LogEndFile> end_file = LogEndFile::open_file(path);
  QFENCE_RETURN_IF_ERROR(end_file);
  const LogEnd readable_end{id.get_value(), offset};
  QFENCE_RETURN_IF_ERROR(check_log_end(path, *end_file, readable_end));
  const Result<bool> is_restored = restore_record(path, *end_file, id, offset);
  QFENCE_RETURN_IF_ERROR(is_restored);
  if (*is_restored) {
    return read_batch_log(path, id, has_end_file);
  }
  // This daemon acknowledges the last record without writing it again. A full disk must still open.
  if (offset != 0 && end_file->get_end() != readable_end) {
    std::ignore = end_file->write_end(readable_end);
  }
  return batches;
}

}  // namespace qfence

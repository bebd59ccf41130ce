#include "daemon/raft_store/log_end_file.h"

#include <fcntl.h>

#include "base/os/binary_header.h"
#include "base/os/files.h"
#include "daemon/raft_store/record_encoding.h"
#include "daemon/raft_store/state_files.h"

namespace qfence {
namespace {

// Writes alternate between two slots and their records, which share no block.
constexpr std::size_t kSlotDistanceBytes = 4096;
constexpr std::size_t kSlotCount = 2;

constexpr std::size_t get_record_offset(std::size_t slot_index) {
  return kSlotCount * kSlotDistanceBytes + slot_index * LogEndFile::kMaxRecordBytes;
}

struct EndSlot {
  WireUint64 sequence;
  WireUint64 log_id;
  WireUint64 offset;
  WireUint64 checksum;
};

std::string encode_slot(std::uint64_t sequence, LogEnd end) {
  EndSlot slot{sequence, end.log_id, end.offset, 0};
  slot.checksum = compute_checksum(0, encode_header(slot));
  return std::string(encode_header(slot));
}

}  // namespace

Result<LogEndFile> LogEndFile::open_file(const std::filesystem::path& log_path) {
  LogEndFile opened;
  opened.path_ = log_path.parent_path() / "raft.end";
  Result<FileDescriptor> file = open_private_file(opened.path_);
  QFENCE_RETURN_IF_ERROR(file);
  opened.file_ = std::move(*file);
  const Result<std::string> content = read_file(opened.path_, SIZE_MAX);
  QFENCE_RETURN_IF_ERROR(content);
  // A full file system then refuses no record. Without fallocate, only that is lost.
  ::fallocate(opened.file_.get(), FALLOC_FL_KEEP_SIZE, 0, get_record_offset(kSlotCount));
  for (std::size_t offset = 0; offset < std::min(content->size(), get_record_offset(0));
       offset += kSlotDistanceBytes) {
    const std::string bytes = content->substr(offset, sizeof(EndSlot));
    const auto slot = decode_header<EndSlot>(bytes);
    if (slot && slot->sequence > opened.sequence_ &&
        bytes == encode_slot(slot->sequence, {slot->log_id, slot->offset})) {
      opened.sequence_ = slot->sequence;
      opened.end_ = {slot->log_id, slot->offset};
    }
  }
  return opened;
}

Status LogEndFile::write_end(LogEnd end, std::string_view next_record) {
  const std::size_t slot_index = ++sequence_ % kSlotCount;
  end_ = end;
  QFENCE_RETURN_IF_ERROR(write_at_offset(file_, path_, get_record_offset(slot_index), next_record));
  return write_durably(file_, path_, slot_index * kSlotDistanceBytes, encode_slot(sequence_, end));
}

Result<std::vector<std::string>> LogEndFile::read_record_copies() const {
  const Result<std::string> content = read_file(path_, SIZE_MAX);
  QFENCE_RETURN_IF_ERROR(content);
  std::vector<std::string> copies;
  for (std::size_t index = 0; index < kSlotCount && get_record_offset(index) < content->size();
       ++index) {
    copies.push_back(content->substr(get_record_offset(index), kMaxRecordBytes));
  }
  return copies;
}

}  // namespace qfence

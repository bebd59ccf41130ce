#include "daemon/raft_store/log_end_file.h"

#include "base/os/binary_header.h"
#include "base/os/files.h"
#include "daemon/raft_store/record_encoding.h"
#include "daemon/raft_store/state_files.h"

namespace qfence {
namespace {

// Writes alternate between two slots, which share no block.
constexpr std::size_t kSlotDistanceBytes = 4096;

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
  for (std::size_t offset = 0; offset < content->size(); offset += kSlotDistanceBytes) {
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

Status LogEndFile::write_end(LogEnd end) {
  ++sequence_;
  end_ = end;
  return write_durably(file_, path_, sequence_ % 2 * kSlotDistanceBytes,
                       encode_slot(sequence_, end));
}

}  // namespace qfence

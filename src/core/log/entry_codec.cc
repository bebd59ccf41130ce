#include "core/log/entry_codec.h"

#include <zstd.h>

#include <string_view>

#include "base/check.h"
#include "core/state/stored_message.h"

namespace qfence {
namespace {

constexpr std::size_t kMinCompressedBytes = 512;
constexpr std::size_t kMaxEntryBytes = std::size_t{1} << 30;
constexpr int kCompressionLevel = 1;

std::string decompress_frame(std::string_view frame, LogIndex index) {
  const std::size_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  QFENCE_CHECK(size <= kMaxEntryBytes, "log entry index={} has an invalid frame header", index);
  std::string bytes(size, '\0');
  const std::size_t result = ZSTD_decompress(bytes.data(), size, frame.data(), frame.size());
  QFENCE_CHECK(result == size, "log entry index={}: {}", index, ZSTD_getErrorName(result));
  return bytes;
}

}  // namespace

std::string encode_entry(const cluster_pb::Entry& entry) {
  std::string bytes = entry.SerializeAsString();
  if (bytes.size() < kMinCompressedBytes) {
    return bytes;
  }
  std::string payload(1 + ZSTD_compressBound(bytes.size()), '\0');
  const std::size_t size =
      ZSTD_compress(&payload[1], payload.size() - 1, bytes.data(), bytes.size(), kCompressionLevel);
  QFENCE_CHECK(ZSTD_isError(size) == 0, "cannot compress an entry: {}", ZSTD_getErrorName(size));
  return payload.substr(0, 1 + size);
}

cluster_pb::Entry decode_entry(const LogEntry& log_entry) {
  const std::string& payload = log_entry.payload;
  cluster_pb::Entry entry;
  const bool is_valid =
      payload.starts_with('\0')
          ? parse_without_utf8_check(
                decompress_frame(std::string_view(payload).substr(1), log_entry.index), entry)
          : parse_without_utf8_check(payload, entry);
  QFENCE_CHECK(is_valid, "log entry index={} cannot be decoded", log_entry.index);
  return entry;
}

}  // namespace qfence

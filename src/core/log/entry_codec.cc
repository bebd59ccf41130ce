#include "core/log/entry_codec.h"

#include <string_view>

#include "base/check.h"
#include "core/log/compression.h"
#include "core/state/stored_message.h"

namespace qfence {

std::string encode_entry(const cluster_pb::Entry& entry) {
  constexpr std::size_t kMinCompressedBytes = 512;
  std::string bytes = entry.SerializeAsString();
  if (bytes.size() < kMinCompressedBytes) {
    return bytes;
  }
  std::string payload;
  append_compressed_frame(bytes, payload);
  return payload;
}

cluster_pb::Entry decode_entry(const LogEntry& log_entry) {
  const std::string_view payload = log_entry.payload;
  std::string buffer;
  const Result<std::string_view> bytes =
      is_compressed(payload) ? decompress_frame(payload.substr(1), buffer) : payload;
  QFENCE_CHECK(bytes.has_value(), "log entry index={}: {}", log_entry.index, bytes.error().message);
  cluster_pb::Entry entry;
  const bool is_valid = parse_without_utf8_check(*bytes, entry);
  QFENCE_CHECK(is_valid, "log entry index={} cannot be decoded", log_entry.index);
  return entry;
}

}  // namespace qfence

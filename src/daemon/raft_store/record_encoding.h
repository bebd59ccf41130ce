#pragma once

// What the rows of raft.db and the records of raft.log have in common.

#include <zlib.h>

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace qfence {

// Covers the key too, so that data under another key is detected.
inline std::uint64_t compute_checksum(std::uint64_t key, std::string_view data) {
  const auto initial_value = static_cast<std::uint32_t>(key);
  return data.empty()
             ? initial_value
             : crc32_z(initial_value, reinterpret_cast<const Bytef*>(data.data()), data.size());
}

template <typename Message>
Result<Message> parse_stored_message(std::string_view data) {
  Message message;
  if (!message.ParseFromArray(data.data(), static_cast<int>(data.size()))) {
    return make_error(ErrorCode::kCorruptData, "cannot decode a stored {}", message.GetTypeName());
  }
  return message;
}

}  // namespace qfence

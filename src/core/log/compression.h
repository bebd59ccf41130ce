#pragma once

// A compressed payload is a zero byte, which starts no protobuf message, then Zstandard frames.

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace qfence {

inline bool is_compressed(std::string_view payload) { return payload.starts_with('\0'); }
// Precondition: `payload` is empty or compressed.
void append_compressed_frame(std::string_view bytes, std::string& payload);
// Precondition: is_compressed(payload).
Result<std::vector<std::string_view>> split_frames(std::string_view payload);
// Returns a view of `buffer`.
Result<std::string_view> decompress_frame(std::string_view frame, std::string& buffer);
// The size of `payload` without its compression. It reads only the headers, and trusts them.
std::size_t get_uncompressed_size(std::string_view payload);

}  // namespace qfence

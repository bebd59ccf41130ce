#pragma once

// Fixed-size headers. Their fields are unaligned and little-endian, so they have no padding.

#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <optional>
#include <string_view>

namespace qfence {

using WireUint32 = boost::endian::little_uint32_t;
using WireUint64 = boost::endian::little_uint64_t;

template <typename Header>
std::string_view encode_header(const Header& header) {
  static_assert(alignof(Header) == 1);
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

// Empty if `bytes` is shorter than the header.
template <typename Header>
std::optional<Header> decode_header(std::string_view bytes) {
  if (bytes.size() < sizeof(Header)) {
    return std::nullopt;
  }
  Header header;
  std::memcpy(static_cast<void*>(&header), bytes.data(), sizeof(header));
  return header;
}

}  // namespace qfence

#pragma once

#include <google/protobuf/message_lite.h>
#include <zlib.h>

#include <cstdint>
#include <string>

namespace qfence {

// The CRC-32 of the message's encoding. Precondition: it has no map field.
inline std::uint32_t compute_checksum(const google::protobuf::MessageLite& message) {
  const std::string bytes = message.SerializeAsString();
  return ::crc32_z(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
}

}  // namespace qfence

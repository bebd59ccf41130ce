#pragma once

#include <google/protobuf/message_lite.h>

#include <boost/crc.hpp>
#include <cstdint>
#include <string>

namespace qfence {

// The CRC-32 of the message's encoding. Precondition: it has no map field.
inline std::uint32_t compute_checksum(const google::protobuf::MessageLite& message) {
  const std::string bytes = message.SerializeAsString();
  boost::crc_32_type crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

}  // namespace qfence

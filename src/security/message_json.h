#pragma once

// Protobuf's JSON mapping, which can carry the bytes fields of credentials.

#include <google/protobuf/message.h>

#include "base/result.h"

namespace qfence {

std::string encode_message_json(const google::protobuf::Message& message);
Status parse_message_json(const std::string& text, google::protobuf::Message& message);

template <typename Message>
Result<Message> decode_message_json(const std::string& text) {
  Message message;
  QFENCE_RETURN_IF_ERROR(parse_message_json(text, message));
  return message;
}

}  // namespace qfence

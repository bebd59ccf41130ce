#pragma once

#include <google/protobuf/message.h>

#include <string_view>

namespace qfence {

// Like ParseFromArray, but also accepts a string field that is not UTF-8, and keeps its bytes.
// Protobuf writes such a field and then refuses to read it, and stored data must always load.
bool parse_without_utf8_check(std::string_view bytes, google::protobuf::Message& message);

}  // namespace qfence

#pragma once

// Reads the messages of QEMU's monitor protocol. No function throws for a malformed one.

#include <nlohmann/json.hpp>
#include <string>

namespace qfence {

using QmpValue = nlohmann::json;

// Returns null unless `object` is an object with that member.
const QmpValue& get_member(const QmpValue& object, const char* name);
// Returns an empty string unless the member is a string.
std::string get_text(const QmpValue& object, const char* name);
// Returns `message` as one line, without its terminator.
std::string format_message(const QmpValue& message);

}  // namespace qfence

#pragma once

// A source file that uses a Json value also includes <nlohmann/json.hpp>.

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "base/result.h"

namespace qfence {

using Json = nlohmann::ordered_json;

inline constexpr std::size_t kMaxJsonDepth = 16;
inline constexpr std::size_t kMaxJsonObjectFields = 256;
inline constexpr std::size_t kMaxJsonValues = 2'000'000;

// Refuses a duplicate key, and a document beyond the limits above.
Result<Json> parse_json(std::string_view text);
// Like parse_json(), but passes each element of the top-level field array_key, if that is an array,
// to `consume` and omits it from the result. A whole document takes several times its text's size.
Result<Json> parse_json_elements(std::string_view text, std::string_view array_key,
                                 const std::function<void(const Json&)>& consume);

// Replaces invalid UTF-8. A negative `indent` gives one line.
std::string dump_json(const Json& value, int indent = -1);
std::string quote_json_string(std::string_view text);

}  // namespace qfence

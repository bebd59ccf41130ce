#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace qfence {

using Query = std::map<std::string, std::string, std::less<>>;

struct RequestTarget {
  std::vector<std::string> segments;
  Query query;
};

// Splits and percent-decodes "/a/b?c=d". A parameter's name determines its type on every route, so
// this also validates the flags and integers.
Result<RequestTarget> parse_request_target(std::string_view target);

std::optional<std::string_view> find_text(const Query& query, std::string_view name);
std::optional<bool> find_flag(const Query& query, std::string_view name);
std::optional<std::uint64_t> find_integer(const Query& query, std::string_view name);

// Whether the parameter is absent or equals `value`.
bool matches_parameter(const Query& query, std::string_view name, std::string_view value);

}  // namespace qfence

#include "daemon/api/http/request_target.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/integer_parser.h"

namespace qfence {
namespace {

constexpr std::array<std::string_view, 7> kFlagParameters = {
    "all", "dry_run", "enabled", "host_failed", "follow", "silent", "stale"};
constexpr std::array<std::string_view, 4> kIntegerParameters = {"after", "cursor", "limit",
                                                                "since_ms"};

Result<std::string> decode_percent_escapes(std::string_view text) {
  std::string decoded;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index];
      continue;
    }
    const std::string_view digits = text.substr(index + 1, 2);
    const std::optional<std::uint64_t> byte = parse_unsigned(digits, 16);
    if (digits.size() != 2 || !byte) {
      return make_error(ErrorCode::kInvalidArgument, "invalid escape '%{}' in the URL", digits);
    }
    decoded += static_cast<char>(*byte);
    index += digits.size();
  }
  return decoded;
}

Status validate_parameter(const Query& query, std::string_view name, std::string_view value) {
  if (std::ranges::count(kFlagParameters, name) > 0 && value != "true" && value != "false") {
    return make_error(ErrorCode::kInvalidArgument,
                      "query parameter {}: expected true or false, found '{:.64}'", name, value);
  }
  const std::uint64_t minimum = name == "limit" ? 1 : 0;
  if (std::ranges::count(kIntegerParameters, name) > 0 && find_integer(query, name) < minimum) {
    return make_error(ErrorCode::kInvalidArgument,
                      "query parameter {}: expected an integer of at least {}, found '{:.64}'",
                      name, minimum, value);
  }
  return {};
}

Status add_parameter(std::string_view assignment, Query& query) {
  const std::size_t name_length = std::min(assignment.find('='), assignment.size());
  const auto name = decode_percent_escapes(assignment.substr(0, name_length));
  const auto value =
      decode_percent_escapes(assignment.substr(std::min(name_length + 1, assignment.size())));
  QFENCE_RETURN_IF_ERROR(name);
  QFENCE_RETURN_IF_ERROR(value);
  if (!query.emplace(*name, *value).second) {
    return make_error(ErrorCode::kInvalidArgument, "duplicate query parameter '{:.64}'", *name);
  }
  return validate_parameter(query, *name, *value);
}

}  // namespace

Result<RequestTarget> parse_request_target(std::string_view target) {
  if (!target.starts_with('/')) {
    return make_error(ErrorCode::kInvalidArgument, "the request target must start with '/'");
  }
  RequestTarget parsed;
  const std::string_view path = target.substr(0, target.find('?'));
  for (const auto part : std::views::split(path.substr(1), '/')) {
    const auto segment = decode_percent_escapes({part.begin(), part.end()});
    QFENCE_RETURN_IF_ERROR(segment);
    parsed.segments.push_back(*segment);
  }
  target.remove_prefix(std::min(path.size() + 1, target.size()));
  for (const auto part : std::views::split(target, '&')) {
    if (!part.empty()) {
      QFENCE_RETURN_IF_ERROR(add_parameter({part.begin(), part.end()}, parsed.query));
    }
  }
  return parsed;
}

std::optional<std::string_view> find_text(const Query& query, std::string_view name) {
  const auto parameter = query.find(name);
  return parameter == query.end() ? std::nullopt
                                  : std::optional<std::string_view>(parameter->second);
}

std::optional<bool> find_flag(const Query& query, std::string_view name) {
  const auto text = find_text(query, name);
  return text ? std::optional(*text == "true") : std::nullopt;
}

std::optional<std::uint64_t> find_integer(const Query& query, std::string_view name) {
  return parse_unsigned(find_text(query, name).value_or(""));
}

bool matches_parameter(const Query& query, std::string_view name, std::string_view value) {
  return find_text(query, name).value_or(value) == value;
}

}  // namespace qfence

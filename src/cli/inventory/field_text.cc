#include "cli/inventory/field_text.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "formats/json/proto_json.h"

namespace qfence {
namespace {

using google::protobuf::FieldDescriptor;
using namespace std::string_view_literals;

constexpr std::array kSpaces = {" "sv, "\t"sv, "\r"sv, "\n"sv, "\u00a0"sv, "\u202f"sv};
constexpr std::array kGroupSeparators = {" "sv, "'"sv, "_"sv, "\u00a0"sv, "\u202f"sv, "\u2019"sv};
constexpr std::string_view kDigits = "0123456789";

// Removes and returns the first `length` bytes of `text`, or all of them if it is shorter.
std::string_view take_prefix(std::string_view& text, std::size_t length) {
  const std::string_view prefix = text.substr(0, length);
  text.remove_prefix(prefix.size());
  return prefix;
}

bool is_integer(const FieldDescriptor& field) {
  return field.type() == FieldDescriptor::TYPE_UINT32 ||
         field.type() == FieldDescriptor::TYPE_UINT64;
}

// Text that does not match the field's type stays a string, which convert_from_json then reports.
Json convert_text(const FieldDescriptor& field, std::string_view text, bool has_comma_groups) {
  const auto convert_parsed = [&](const auto& value) { return value ? Json(*value) : Json(text); };
  if (is_integer(field) && field.is_repeated()) {
    Json values = Json::array();
    for (const std::string& item : split_list(text)) {
      values.push_back(convert_parsed(parse_whole_number(item, false)));
    }
    return values;
  }
  if (is_integer(field)) {
    return convert_parsed(parse_whole_number(text, has_comma_groups));
  }
  switch (field.type()) {
    case FieldDescriptor::TYPE_BOOL:
      return convert_parsed(parse_boolean(text));
    case FieldDescriptor::TYPE_ENUM: {
      std::string name = boost::to_lower_copy(std::string(text));
      std::ranges::replace(name, '-', '_');
      return name;
    }
    default:
      return field.is_repeated() ? Json(split_list(text)) : Json(text);
  }
}

// Refuses 1,500, and without has_comma_groups 1.500, which could also be groups of digits.
std::optional<double> parse_decimal(std::string_view text, bool has_comma_groups) {
  if (const auto whole = parse_whole_number(text)) {
    return static_cast<double>(*whole);
  }
  const std::string_view integer = take_prefix(text, text.find_first_not_of(kDigits));
  const std::string_view separator = take_prefix(text, 1);
  const bool is_ambiguous =
      text.size() == 3 && integer != "0" && (separator == "," || !has_comma_groups);
  if (integer.empty() || (separator != "." && separator != ",") || text.empty() ||
      text.find_first_not_of(kDigits) != std::string_view::npos || is_ambiguous) {
    return std::nullopt;
  }
  return std::strtod(fmt::format("{}.{}", integer, text).c_str(), nullptr);
}

}  // namespace

std::string_view trim_text(std::string_view text) {
  for (std::size_t previous_size = 0; previous_size != text.size();) {
    previous_size = text.size();
    for (const std::string_view space : kSpaces) {
      text.remove_prefix(text.starts_with(space) ? space.size() : 0);
      text.remove_suffix(text.ends_with(space) ? space.size() : 0);
    }
  }
  return text;
}

std::string_view take_line(std::string_view& text) {
  const std::size_t length = std::min(text.find_first_of("\r\n"), text.size());
  return take_prefix(text, length + (text.substr(length).starts_with("\r\n") ? 2 : 1));
}

std::vector<std::string> split_list(std::string_view text) {
  constexpr std::string_view kSeparators = ",; \t\r\n";
  std::vector<std::string> elements;
  while (!text.empty()) {
    if (const auto element = take_prefix(text, text.find_first_of(kSeparators)); !element.empty()) {
      elements.emplace_back(element);
    }
    take_prefix(text, 1);
  }
  return elements;
}

std::optional<bool> parse_boolean(std::string_view text) {
  const std::string word = boost::to_lower_copy(std::string(text));
  if (word == "true" || word == "yes" || word == "y" || word == "on" || word == "1") {
    return true;
  }
  if (word == "false" || word == "no" || word == "n" || word == "off" || word == "0") {
    return false;
  }
  return std::nullopt;
}

std::optional<std::uint64_t> parse_whole_number(std::string_view text, bool has_comma_groups) {
  std::string digits(take_prefix(text, text.find_first_not_of(kDigits)));
  const bool may_have_groups = !digits.empty() && digits.size() <= 3 && digits[0] != '0';
  while (!text.empty()) {
    const std::string_view separator = take_prefix(text, text.find_first_of(kDigits));
    const std::string_view group = take_prefix(text, text.find_first_not_of(kDigits));
    const bool is_group_separator = (separator == "," && has_comma_groups) ||
                                    std::ranges::count(kGroupSeparators, separator) > 0;
    const bool is_zero_fraction =
        (separator == "." || separator == ",") && (group == "0" || group == "00") && text.empty();
    if (may_have_groups && is_group_separator && group.size() == 3) {
      digits += group;
    } else if (!is_zero_fraction) {
      return std::nullopt;
    }
  }
  std::uint64_t value = 0;
  const std::errc error = std::from_chars(digits.data(), digits.data() + digits.size(), value).ec;
  return error == std::errc() ? std::optional(value) : std::nullopt;
}

Result<std::uint64_t> parse_memory_mib(std::string_view text, std::string_view default_unit,
                                       bool has_comma_groups) {
  static const std::map<std::string, int> kExponentsByUnit = {
      {"bytes", -20}, {"kb", -10}, {"kib", -10}, {"m", 0},   {"mb", 0},  {"mib", 0},
      {"g", 10},      {"gb", 10},  {"gib", 10},  {"tb", 20}, {"tib", 20}};
  const std::string_view number = text.substr(0, text.find_last_of(kDigits) + 1);
  const std::string suffix =
      boost::to_lower_copy(std::string(trim_text(text.substr(number.size()))));
  if (suffix.empty() && default_unit.empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "memory '{:.64}' has no unit; name it in the column's title, as in Memory (GiB)", text);
  }
  const auto unit = kExponentsByUnit.find(suffix.empty() ? std::string(default_unit) : suffix);
  std::optional<double> value;
  if (unit != kExponentsByUnit.end() && unit->second > 0) {
    value = parse_decimal(number, has_comma_groups);
  } else if (unit != kExponentsByUnit.end()) {
    value = parse_whole_number(number, has_comma_groups);
  }
  if (!value || std::ldexp(*value, unit->second) > UINT32_MAX) {
    return make_error(ErrorCode::kInvalidArgument,
                      "memory_mib '{:.64}': expected a size such as 8192 MiB or 1.5 GiB, without a "
                      "sign, exponent or ambiguous separator",
                      text);
  }
  return static_cast<std::uint64_t>(std::ceil(std::ldexp(*value, unit->second)));
}

Status set_field_from_text(google::protobuf::Message& message, const std::string& name,
                           std::string_view text, bool has_comma_groups) {
  Json object;
  Json& value = object[name];
  if (const FieldDescriptor* field = message.GetDescriptor()->FindFieldByName(name)) {
    message.GetReflection()->ClearField(&message, field);
    value = convert_text(*field, text, has_comma_groups);
    if (value.is_string() && is_integer(*field)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} '{:.64}': expected an integer in plain digits, "
                        "without a sign, separator, exponent or unit",
                        name, text);
    }
  }
  return convert_from_json(object, message);
}

}  // namespace qfence

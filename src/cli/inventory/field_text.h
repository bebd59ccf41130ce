#pragma once

// Field values as a person types them: in a spreadsheet's cell or on a command line.

#include <google/protobuf/message.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace qfence {

// Removes ASCII white space and no-break spaces from both ends.
std::string_view trim_text(std::string_view text);

// Removes and returns the first line, including its terminator: LF, CR or CRLF.
std::string_view take_line(std::string_view& text);

// Splits at commas, semicolons and white space.
std::vector<std::string> split_list(std::string_view text);

// Accepts true, yes, on, 1 and their opposites, in any letter case.
std::optional<bool> parse_boolean(std::string_view text);

// Accepts a fraction of one or two zeros, and groups of three digits after a space, an apostrophe
// or an underscore. A comma separates groups only if has_comma_groups, and a period never does,
// because either could be a decimal separator.
std::optional<std::uint64_t> parse_whole_number(std::string_view text,
                                                bool has_comma_groups = false);

// Converts a size such as "8", "1.5" or "512 MB" to MiB. default_unit is lowercase, and if it is
// empty, `text` needs a unit. Every unit is a power of 1,024, as is usual for memory.
Result<std::uint64_t> parse_memory_mib(std::string_view text, std::string_view default_unit,
                                       bool has_comma_groups);

// Replaces the value of the field `name`. The error names the field and the value.
Status set_field_from_text(google::protobuf::Message& message, const std::string& name,
                           std::string_view text, bool has_comma_groups = false);

}  // namespace qfence

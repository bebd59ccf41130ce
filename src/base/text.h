#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace qfence {

// Truncates `text` to max_length bytes and replaces each byte outside printable ASCII with '?'.
std::string sanitize_text(std::string_view text, std::size_t max_length = 512);

// False also for an overlong form, a surrogate, and a code point above U+10FFFF.
bool is_valid_utf8(std::string_view text);

// Lists the first max_count names: "a, b and 3 more".
std::string format_names(const std::vector<std::string>& names, std::size_t max_count = 5);

// The Levenshtein distance.
std::size_t compute_edit_distance(std::string_view left, std::string_view right);

}  // namespace qfence

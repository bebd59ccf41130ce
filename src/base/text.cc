#include "base/text.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

namespace qfence {

std::string sanitize_text(std::string_view text, std::size_t max_length) {
  std::string sanitized(text.substr(0, max_length));
  std::ranges::replace_if(
      sanitized, [](char character) { return character < ' ' || character > '~'; }, '?');
  return sanitized;
}

std::string format_names(const std::vector<std::string>& names, std::size_t max_count) {
  const auto listed = std::span(names).first(std::min(names.size(), max_count));
  return fmt::format(
      "{}{}", fmt::join(listed, ", "),
      names.size() > max_count ? fmt::format(" and {} more", names.size() - max_count) : "");
}

}  // namespace qfence

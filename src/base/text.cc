#include "base/text.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <numeric>
#include <span>

namespace qfence {

std::string sanitize_text(std::string_view text, std::size_t max_length) {
  std::string sanitized(text.substr(0, max_length));
  std::ranges::replace_if(
      sanitized, [](char character) { return character < ' ' || character > '~'; }, '?');
  return sanitized;
}

bool is_valid_utf8(std::string_view text) {
  constexpr std::array<char32_t, 5> kMinCodePointByLength{0, 0, 0x80, 0x800, 0x10000};
  constexpr std::uint64_t kNonAsciiBits = 0x8080'8080'8080'8080;
  while (!text.empty()) {
    if (std::uint64_t word = 0; text.size() >= sizeof word) {
      std::memcpy(&word, text.data(), sizeof word);
      if ((word & kNonAsciiBits) == 0) {
        text.remove_prefix(sizeof word);
        continue;
      }
    }
    const auto first_byte = static_cast<unsigned char>(text.front());
    const std::size_t length = std::countl_one(first_byte);
    if (length == 1 || length > 4 || length > text.size()) {
      return false;
    }
    char32_t code_point = first_byte & (0x7fU >> length);
    for (std::size_t index = 1; index < length; ++index) {
      const auto byte = static_cast<unsigned char>(text[index]);
      if (std::countl_one(byte) != 1) {
        return false;
      }
      code_point = code_point << 6U | (byte & 0x3fU);
    }
    if (code_point < kMinCodePointByLength[length] || code_point > 0x10ffff ||
        (code_point >= 0xd800 && code_point <= 0xdfff)) {
      return false;
    }
    text.remove_prefix(std::max<std::size_t>(length, 1));
  }
  return true;
}

std::string format_names(const std::vector<std::string>& names, std::size_t max_count) {
  const auto listed = std::span(names).first(std::min(names.size(), max_count));
  return fmt::format(
      "{}{}", fmt::join(listed, ", "),
      names.size() > max_count ? fmt::format(" and {} more", names.size() - max_count) : "");
}

std::size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<std::size_t> distances(right.size() + 1);
  std::iota(distances.begin(), distances.end(), 0);
  for (const char character : left) {
    std::size_t diagonal = distances[0]++;
    for (std::size_t index = 1; index < distances.size(); ++index) {
      const std::size_t substitution = diagonal + (character == right[index - 1] ? 0 : 1);
      diagonal = distances[index];
      distances[index] = std::min({substitution, distances[index] + 1, distances[index - 1] + 1});
    }
  }
  return distances.back();
}

}  // namespace qfence

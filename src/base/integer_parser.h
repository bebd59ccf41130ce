#pragma once

// Header-only and free of dependencies, so that the static qfence-simvm can use it.

#include <charconv>
#include <concepts>
#include <cstdint>
#include <optional>
#include <string_view>

namespace qfence {

// Returns std::nullopt unless `text` consists of digits whose value fits in Integer.
template <std::unsigned_integral Integer = std::uint64_t>
std::optional<Integer> parse_unsigned(std::string_view text, int base = 10) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

}  // namespace qfence

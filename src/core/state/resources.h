#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

namespace qfence {

// An amount of the two hard-limited resources.
struct Resources {
  std::int64_t memory_mib = 0;
  std::int64_t vcpus = 0;

  bool fits_in(const Resources& available) const {
    return memory_mib <= available.memory_mib && vcpus <= available.vcpus;
  }
  Resources& operator+=(const Resources& other) {
    memory_mib += other.memory_mib;
    vcpus += other.vcpus;
    return *this;
  }
  Resources& operator-=(const Resources& other) {
    memory_mib -= other.memory_mib;
    vcpus -= other.vcpus;
    return *this;
  }
  friend Resources operator+(Resources left, const Resources& right) { return left += right; }
  friend Resources operator-(Resources left, const Resources& right) { return left -= right; }
  // Lexicographic, for sorting. Use fits_in() to compare with a capacity.
  auto operator<=>(const Resources&) const = default;
};

inline Resources get_componentwise_minimum(const Resources& left, const Resources& right) {
  return {std::min(left.memory_mib, right.memory_mib), std::min(left.vcpus, right.vcpus)};
}

inline Resources get_componentwise_maximum(const Resources& left, const Resources& right) {
  return {std::max(left.memory_mib, right.memory_mib), std::max(left.vcpus, right.vcpus)};
}

}  // namespace qfence

#pragma once

#include <cstddef>
#include <cstdint>

namespace qfence {

// An index below `size`. Any run of consecutive steps samples the indexes evenly.
inline std::uint32_t get_sample_index(std::uint32_t step, std::size_t size) {
  constexpr std::uint32_t kGoldenRatioFraction = 0x9e3779b9;  // Of 2^32.
  const std::uint32_t fraction = step * kGoldenRatioFraction;
  return static_cast<std::uint32_t>((size * fraction) >> 32);
}

}  // namespace qfence

#pragma once

#include <cstddef>

namespace qfence {

// A host has one address on each of its redundant links.
inline constexpr std::size_t kMaxLinkCount = 4;

}  // namespace qfence

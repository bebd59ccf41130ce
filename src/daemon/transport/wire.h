#pragma once

// What the headers of streams and datagrams have in common.

#include <cstdint>

#include "base/os/binary_header.h"

namespace qfence {

inline constexpr std::uint8_t kTransportVersion = 1;

}  // namespace qfence
